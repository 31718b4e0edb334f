# Overlong title IDs stayed in the gateway's memory

- **Found by** an independent tester (a model) of clients.
- **Symptom:** 25,000 distinct IDs of 16,000 bytes left 812 MiB in the heap.
- **Cause:** the caches of source states kept each ID before checking it, and bounded only their number of entries. So did the table of
  subscriptions, whose IDs a store node also holds.
- **Fix:** an ID of over 3,072 bytes gets 404 before any look-up. Valid IDs can be that long too, so both tables now count bytes.
- **Cost:** an archive with very long paths has fewer titles in these tables: about half at 300 bytes.
- **Tests:** `TestOverlongTitleIDsReachNoCache`, `TestPollerBoundsTheBytesOfTitleIDs` and `TestLongTitleIDsLowerTheNumberOfSubscriptions` in internal/gateway.
