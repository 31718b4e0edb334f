# The successor of an indexed version was not indexed

- **Found by** a tester (a model).
- **Symptom:** an uncopyable audio segment ended the version of indexed MPEG-TS. The next had a sampled probe, no original and `is_indexed: false`.
- **Cause:** only one cause of a supersession made the next probe read the whole source, and no probe stored a record.
- **Fix:** a generation starts with a pass if an earlier one has an index record. The winner of its manifest publishes the record.
- **Cost:** the first play of such a successor waits for a read of the whole source, and for the timing of two segments. A purge erases the records, so a purged title is sampled.
- **Test:** `TestKnownLifecyclesKeepTheInvariants/successor_of_an_indexed_version`.
