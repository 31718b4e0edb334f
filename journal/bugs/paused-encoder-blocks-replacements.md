# A paused encoder stalled viewers of an original beside an idle worker

Found by an independent tester (a model) of the encoder. One segment answered `busy` for 95 s.

**Cause.** The stopped encode held its worker's only slot for replacements, and the gateway's credit for hedges refilled only by
successes.

**Fix.** The worker [continues a stopped child](paused-encoder-stalls-single-worker.md). The credit also refills by one hedge
every 2 s, for hangs of other kinds. The longest wait was 2.2 s.

**Cost.** Slow replacements can be encoded twice more often. Not measured.

**Test.** `TestProcessThatAnotherHasStoppedIsContinued`. The refill has no test of its own.
