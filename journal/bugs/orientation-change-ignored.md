# A change of the orientation within a title was ignored

**Found by** the developers (models), as a limit of orientation-sei-refused.md.

**Symptom.** On a running cluster, an MPEG-TS whose second half states a rotation of 180 degrees showed that half upside down.

**Cause.** The filters took the orientation from the probe, which reads the first frame.

**Fix.** A job follows the messages if the first frame has one, or as soon as it meets one: Go sees the packets that it pipes, and `showinfo`
reports those of other inputs. ffprobe then lists the job's packets, Go parses the messages, and the job starts another process at each change.
A turned picture gets black bars. A GOP of an original with another orientation is replaced by an encode, and a small title has no original.
The review reads every packet of an indexed source up to 32 MB, and samples eight keyframes of others.

The side data of decoded frames was not enough. It is absent for a message that cancels another, and the `h264_metadata` filter of ffmpeg 5.1
writes its message after the slice, where a parser assigns it to the next packet.

**Cost.** One more ffprobe for each job of such a title, and a scan of the NAL unit headers of piped and copied packets. Not measured.
A message lasts until the next keyframe. After an IDR frame without one, the picture is upright. An open GOP without one has the orientation of the
first frame, although the standard would keep that of the last message: a seek does not read it.

**Tests.** TestOrientationFollowsEachMessage (eight inputs, with and without playhead-encoder), TestReplacementHasTheOrientationOfTheOriginal.
