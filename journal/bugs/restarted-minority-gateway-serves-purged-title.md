# A gateway that started beside a lagging store minority served a purged title

- **Found by** an independent tester (a model) of the fix in minority-gateway-serves-purged-title.md.
- **Symptom:** for 45 s after each start, the gateway served a title that was purged while that minority was cut off, however long ago.
- **Cause:** the 45 s counted from the start, and a watcher took snapshots from any node that answered. So did that of a running gateway
  when it moved to another node.
- **Fix:** a watcher subscribes on a new stream only while it reaches a majority or a node that can commit, and once the stream's node has
  applied the highest index that any reachable node reports. Withholding everything until the monitor's first confirmation was rejected:
  it delays each start by 0.9 s, and does not cover a move.
- **Cost:** up to one round trip for each move of a watcher. A gateway that moves within a minority serves only the titles that it watches.
- **Test:** `TestNewWatcherTakesNoSnapshotFromANodeThatMissedARetirement` in internal/store.
