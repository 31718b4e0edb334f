# A hung encoder blocked a must segment for 5 minutes

Left open by [the fix for a paused encoder](paused-encoder-stalls-single-worker.md). With all threads of `playhead-encoder` held by
`ptrace`, the only worker answered 503 for the 42 s of the trial.

**Cause.** Only another worker's hedge, or the timeout of the encode, replaced a process that SIGCONT does not wake.

**Fix.** The worker ends a process if, for 3 s, it has offered input and waited for output, and every thread has slept without using CPU time.
A process that lacks CPU time or memory has a runnable thread, or one that waits for a disk. The segment then took 5.3 s.

A process that reads its source itself, as for a container without an index, is checked while no read of that source is in progress.

**Still open.** A process that loops looks like a slow encode, or a decode from the start of a long title, so only a hedge or the timeout
ends it. A shorter timeout would fail those, so no fix was tried. The same holds for every hang on a system without procfs.

**Cost.** Two reads of procfs a second for each thread of a process that the worker waits for.

**Tests.** `TestHungProcessIsEnded`, `TestHungProcessThatReadsItsSourceIsEnded`, `TestProcessThatWaitsForTheWorkerIsNotHung`.
`TestLoopingProcessIsEnded` is expected to fail.
