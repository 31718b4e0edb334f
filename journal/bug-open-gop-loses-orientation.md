# An open GOP lost the orientation of an earlier message

**Found by** the developers (models), as a limit of [an earlier fix](bug-orientation-change-ignored.md).

**Symptom.** After a message for a half turn, the next open GOP had the orientation of the first frame.

**Cause.** A persistent message lasts until the next IDR picture, but a seek starts at any keyframe.

**Fix.** A probe that reads every packet of MP4 or Matroska stores what each open GOP inherits. In a larger title, a job that reads both the message and
such a keyframe asks for a full probe.

**Cost.** That probe reads the packets a second time if one has a message. Other titles have no further read.

**Still open.** The scan of a container without an index has no timestamps for the table. A large title is wrong until such a job runs.

**Tests.** `TestOpenGOPKeepsTheOrientationOfAnEarlierMessage`. `TestUnindexedOpenGOPKeepsTheOrientationOfAnEarlierMessage` is expected to fail.
