# A broken ffprobe gave a title a wrong frame rate

Found by an independent tester (a model) of the encoder. While one library could not be loaded, two Matroska titles were stored with
24 and 1 fps instead of 30.

**Cause.** Every exit status became an `ExitError`, which several scans take for a failed seek and ignore. The self-test ran only
for errors that reached the caller.

**Fix.** The runner returns an `ExitError` only if the status is not 126 or 127, the process logged something, and the same
program then handles a generated picture. Anything else is the worker's error, which no caller ignores.

**Cost.** One more launch, about 0.1 s, after each process that fails on its input. Not measured on a cluster.

**Test.** `TestBrokenFFprobeFailsProbesEncodesAndReviews`.
