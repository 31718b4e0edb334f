# A key table with CR line ends gave a title another's key

- **Found by** an independent tester (a model) of sources.
- **Symptom:** the first title's manifest got the last title's key.
- **Cause:** `encoding/csv` read one record, whose invalid fields passed as a header.
- **Fix:** CR ends a record, and a record with a key must have no invalid field. The error for a name with accents names the
  encoding.
- **Cost:** none measured.
- **Test:** `TestKeyTableLineEnds` in internal/source/onboard.
