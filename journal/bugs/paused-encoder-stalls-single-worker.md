# A paused encoder blocked a must segment for 5 minutes

Found by an independent tester (a model) of the encoder. After SIGSTOP to `playhead-encoder`, the only worker kept its claim until the
timeout.

**Cause.** The worker signalled a child only when its own scheduling changed.

**Fix.** It repeats SIGCONT or SIGSTOP every 0.5 s. The segment then took 2.3 s. [Other hangs](hung-encoder-stalls-single-worker.md) were fixed later.

**Rejected.** Killing a child without CPU time: a starved or input-bound one looks the same.

**Cost.** Two signals a second for each process.

**Test.** `TestProcessThatAnotherHasStoppedIsContinued`.
