# One flipped bit in the write-ahead log undid commits of a one-node store

**Found by:** an independent tester (a model) of the store.

**Symptom:** The node started without a warning, and 275 of 300 immutable URLs returned other bytes.

**Cause:** Pebble takes damage for a torn write anywhere in a database's first write-ahead log, and in the last block of
later ones.

**Fix:** The only node of a store writes the log's length to `log/synced-end.v1` after each sync, and does not start on a
shorter log. Rotating the first write-ahead log would have left the last block open. Larger stores copy a dropped tail from a
peer.

**After a power loss:** At first the marker was not synced, so it could be as old as the kernel's write-back, and damage to the
entries after it still looked torn. It is now synced before the entries are acknowledged.

**Cost:** A 12-byte write and a second sync for each log sync of a one-node store; not measured. Larger stores have no marker.

**Test:** `TestOnlyNodeDetectsEveryFlippedBitThatDropsSyncedEntries`, after a kill and after a power loss on a simulated disk.
