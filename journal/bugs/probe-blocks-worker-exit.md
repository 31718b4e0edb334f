# A probe that waited for its publish delayed a worker's exit

Found by an independent tester (a model) of the core. Without the store's quorum, the worker exited 7 to 8 s after SIGTERM.

**Cause.** `Executor.Probe` ignored its context while it waited, and the server waits for its handlers.

**Fix.** It returns when the context ends.

**Cost.** None.

**Test.** `TestProbeCallEndsWithItsContext`.
