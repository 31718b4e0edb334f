# A purge in a restored copy deleted the title in the live store

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** Copies that started 3 s apart each replaced a live node. A purge through them took effect in the live store,
which was then `failing`.

**Cause:** That of [the backup copy](backup-copy-takes-over-live-store.md). A node also gave its clients every address
that it applied after its start, including live ones from the replay of its log.

**Fix:** The same. Clients now get the addresses that the consensus uses.

**Cost:** See there.

**Test:** `TestCopyWithItsOwnPeersDoesNotContactTheLiveCluster`.
