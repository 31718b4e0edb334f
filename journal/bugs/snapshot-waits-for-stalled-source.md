# A replaced node waited for ever for a peer with a full disk

- **Found by** an independent tester (a model): the copy stayed at 0% for the 90 s observed, beside three intact nodes.
- **Cause:** the source blocked in the flush for its checkpoint, and still answered polls. Only silence or a reported failure ended an attempt.
- **Fix:** a source that answers for 7 s without supplying a chunk counts as failed, or for longer by the time that its received tables have cost. Once all have failed, each gets another
  attempt. The timeout doubles each time, up to 16 times its value, so a store whose nodes all flush slowly still completes.
- **Cost:** a node that selects such a source first recovers 7 s later.
- **Test:** `TestScenarioSnapshotLeavesAStalledSource`, and the planted bug `snapshot-waits-for-any-source`.
