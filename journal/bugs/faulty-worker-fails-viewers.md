# One faulty worker failed viewers while the healthy one was busy

Found by an independent tester (a model) of the encoder. Three of eight seeks got 500, 502 or a permanent 422.

**Cause.** After 2 s the idle faulty worker got the segment again, and its second failure was final.

**Fix.** A repeat by the same worker confirms nothing. The retry stays open while a worker exists that has not tried it.

**Cost.** While all other workers are busy, viewers of a damaged title get `busy` instead of its error.

**Test.** `TestARetryDoesNotWaitLongForAnotherWorker`. It expected the error after one worker's second failure, which the promise
of a second worker rules out. It now requires none until the second worker has failed.
