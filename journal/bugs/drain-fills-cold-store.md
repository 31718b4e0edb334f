# `store remove` filled the other nodes of a store with a slow cold tier

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** with a link of 2 MB/s to the tier, the other nodes stayed at 97%, and 91 of 120 first segments answered 503.
- **Causes:** the drain's recodes stopped at the same watermark as publishes, so they took every byte that a move freed.
  And 16 uploads from each node delayed the check of the marker beyond 2 s, which cancelled them all: no pack was committed in 21 s.
- **Fix:** recodes that only a drain needs wait while fewer than f+1 remaining nodes are below 80%. A node whose moves were cancelled
  divides their number by 4, and doubles it every 30 s. None of the 120 segments was then late.
- **Failed attempt:** waiting only while the tier is writable. The recodes filled the disks during each failed check. They now wait through an outage of a minute.
- **Cost:** a drain runs at the tier's rate above 80%. After an outage of the tier, moves need up to 2 minutes to reach full concurrency.
- **Tests:** `TestDrainLeavesSpaceForPublishesWhileMovesAreSlow` and `TestInterruptedMovesLowerTheirConcurrencyForAWhile`.
