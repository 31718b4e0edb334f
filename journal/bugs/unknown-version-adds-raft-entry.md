# Each request for an unknown title version adds a Raft entry

- **Found by** a model that read the journal's limits.
- **Try:** 30,000 requests for distinct unknown versions, from four connections to `playhead up`, all got 410 and added 29,446 entries. A
  store node's consensus directory had 18 MB after 10,000 requests, and 23 MB after both 20,000 and 30,000.
- **Cause:** the entry is the empty read barrier that makes "not stored" certain. Without it, a node that lags would give the final 410
  for a ready segment of a replaced title.
- **Result:** not changed. The log is compacted, the index does not grow, and the request needs a token for the title. It breaks no promise.
