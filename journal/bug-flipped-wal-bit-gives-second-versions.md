# One flipped bit in the write-ahead log undid commits of a one-node store

**Found by:** an independent tester (a model) of store.

**Symptom:** The node started without a warning, and 275 of 300 immutable URLs returned other bytes.

**Cause:** Pebble takes damage for a torn write anywhere in a database's first write-ahead log, and in the last block of
later ones.

**Fix:** The only node of a store writes the log's length to `log/synced-end.v1` after each sync, and does not start on a
shorter log. Rotating the first write-ahead log would have left the last block open. Larger stores copy a dropped tail from a
peer.

**Cost:** One unsynced 12-byte write for each log sync of a one-node store; not measured. After a power loss the marker can
be as old as the kernel's write-back, and damage within that last part still looks torn.

**Test:** `TestOnlyNodeDetectsEveryFlippedBitThatDropsSyncedEntries`.
