# During a rolling upgrade, a moved node of 97a6821 exited and asked for an empty directory

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** with two of three nodes upgraded, the third restarted at once at another address, and reported a restore that never happened, in 4 of 4 runs.
- **Cause:** members refuse such a node as a duplicate for 1 s. 97a6821 takes every unknown cause of a refusal for another history.
- **Fix:** a poll states that its sender knows this cause. Members drop the other polls of a duplicate without an answer.
- **Cost:** a real duplicate of 97a6821 keeps polling instead of becoming inactive.
- **Test:** `TestDuplicateOfAnEarlierReleaseGetsNoRefusal`.
