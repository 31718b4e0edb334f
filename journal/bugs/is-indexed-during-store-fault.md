# An indexed title was described as not indexed during a fault

- **Found by** a tester (a model), in [the round's check](../round-check.md), on real processes.
- **Symptom:** `is_indexed` changed from true to false and back, on a gateway that was cut off from the store, and during a power loss of all store nodes.
- **Cause:** every error of the read of the index record counted as its absence.
- **Fix:** the description answers `busy` if the store cannot be read. A missing, destroyed or malformed record still gives false.
- **Cost:** during an outage of the store, an indexed title whose record is not in the gateway's cache has no description.
- **Test:** `TestIndexedTitleIsNotDescribedAsUnindexedWhileItsRecordIsUnavailable`.
