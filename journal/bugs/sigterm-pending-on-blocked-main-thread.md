# A worker with a hung mount missed SIGTERM

Found by repeating the script of [the blocked job](hung-job-blocks-worker-exit.md): in 3 of 10 runs the worker exited only after 10 to 13 s.

**Cause.** Linux delivers a signal to the main thread, on which Go also ran calls to the source. In a FUSE call, that thread
keeps the signal pending, and no other thread is woken. The goroutine dumps showed a worker that had not begun to drain.

**Fix.** The main goroutine is locked to the main thread, in every role. The worker then exited within 0.2 s in 10 of 10 runs.

**Regression.** The command still ran on that goroutine, and `playhead size` crashed: Go forbids resuming a locked goroutine's `iter.Pull` from
another one. `TestSizeReportsOriginalsReasonsAndBothModes` found it. Commands now run on their own goroutine.

**Cost.** One more thread.

**Test.** `TestOnlyTheMainGoroutineRunsOnTheMainThread`.
