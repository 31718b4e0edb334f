# An open GOP lost the orientation of an earlier message

**Found by** the developers (models), as a limit of [an earlier fix](orientation-change-ignored.md).

**Symptom.** After a message for a half turn, the next open GOP had the orientation of the first frame.

**Cause.** A persistent message lasts until the next IDR picture, but a seek starts at any keyframe.

**Fix.** A probe that reads every packet of MP4 or Matroska stores what each open GOP inherits. In a larger title, a job that reads both the message and
such a keyframe asks for a full probe.

Without an index, the scan for parameter sets follows the messages by the ordinal of each keyframe. If an open GOP inherits a change, ffprobe then lists the
timestamps of the keyframes. The review supersedes a stored title that lacks such a table.

**Cost.** The probe reads the packets a second time if one has a message or, without an index, if an open GOP inherits a change. Other titles have no further read.

**Still open.** A large title is wrong until such a job runs. As for [parameter sets](inherited-parameter-sets-second-attempt.md), only a read of every earlier
packet proves a seek right. MP4 with several edits and MPEG-TS that is read in sections get no table; that was not tried.

**Tests.** `TestOpenGOPKeepsTheOrientationOfAnEarlierMessage`, `TestUnindexedOpenGOPKeepsTheOrientationOfAnEarlierMessage`,
`TestOpenGOPsWithTheirOwnMessagesNeedNoFullProbe`. `TestLargeTitleWithoutAFullProbeKeepsTheOrientationOfAnEarlierMessage` is expected to fail.
