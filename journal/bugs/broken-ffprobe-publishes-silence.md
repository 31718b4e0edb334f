# A failing ffprobe stored silence at a channel change

Found by an independent tester (a model) of suspected bugs. With ffprobe unloadable, 90 of 94 frames of a 5.1 passage in a stereo track
were silent, with status 200.

**Cause.** `tryInputs` took the failure of the channel analysis for a decoding failure, and went on with the unrepaired packets.

**Fix.** It returns every error of `repairAudio`, and [a broken program is the worker's
error](probe-ignores-broken-ffprobe.md).

**Cost.** None.

**Test.** `TestBrokenFFprobeFailsProbesEncodesAndReviews`.
