# TestShardsBehindAnIOErrorOrAnUnmountAreNotDestroyed failed at times

- **Found by** a developer (a model), in a run of the store's tests.
- **Symptom:** during the test's second fault, the title was not listed as unread. With 3 ms between the two faults, 5 of 20 loops of up to 50 runs failed.
- **Cause:** the test was wrong. The first fault starts a repair, which can read the shard between the faults and write it to another file. The entry had a new address in all 5 failures, so it was readable.
- **Fix:** each fault has its own cluster, with the same assertions.
