# Remux timeouts had no budget, and calls went to stalled workers

- **Found by** a review of the limits (by a model), and by reading the code.
- **Symptom:** none was late in a run. By the code, a paused store made every remux time out and run again on a cold worker. With a third of the workers silent but still listed, a ninth of the titles went to a stalled worker, and a second request never timed out.
- **Cause:** a timeout needed no evidence against its worker. Only a title's first two workers were compared, and unanswered calls raised the mean latency on which timeouts depend.
- **Fix:** see [the choice of workers](../stalls-and-failover.md#the-choice-of-workers).
- **Tests:** `TestTitlesOfAStalledZoneSpreadOverAllOtherWorkers`, `TestTimeoutsHaveABudgetUnlessLaterRequestsAreAnswered`, `TestRequestLeavesEachWorkerThatAnotherCallFindsStalled`.
