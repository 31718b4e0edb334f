# Samples without a slice raised the frame rate

**Found by** an independent tester (a model).

**Symptom.** 600 frames at 25 fps with 12 samples that hold only an SEI message gave 648 frames at 27 fps.

**Cause.** The frame grid took every packet for a frame that it must show. A test had tolerated that, by removing repeated frames before its comparison.
A job also took such a packet for the successor of a B-frame, and so could omit that frame.

**Fix.** The probe reads each pair of packets that lie within half a frame, and drops the one without a slice. It stops at the first pair of two frames. It then derives
the nominal rate again, because ffprobe has counted those packets too. Above the read budget it reads four pairs, guesses the others, and has each job check the guess.

The first version ignored packets over 4 KiB, and failed on a test whose samples all carry filler data. A complete probe now reads them.

**Cost.** Other video costs at most the read of one such pair, and above the read budget only of packets up to 4 KiB.

**FLV** had a second fault. ffmpeg reads its packets itself, and reports each such tag as a decoding error, so the segment was `source_damaged`.
A job now discounts one error for each "no frame!" that no error in a slice header explains.

**MPEG-TS** had another cause, which a later tester (a model) met as 183 frames instead of 168. libav joins a PES packet without a slice to the next picture, and gives that the
earlier timestamp. The scan did the same. So no pair of packets existed, and with B-frames the timestamps were also out of order. The view that ffmpeg reads and the indexed excerpts now
erase such a packet, and the scan restarts its picture at the later timestamp. The first transport packet of an ordinary picture decides, so other video costs no read.
Removing only the timestamp would leave the picture without one, and copying the next one needs room for a DTS.
A packet with parameter sets, captions, a recovery point or an orientation stays, and still moves its picture.

**Tests.** `TestSamplesWithoutASliceKeepTheFrameRate`, `TestOnlyAPESPacketWithoutEffectIsDroppable`.
