# With two workers, a damaged title answered `source_unavailable`

- **Found by** an independent tester (a model), with a foreign chunk in place of an MP4's index.
- **How it showed:** 40 of 40 requests got 502, "the other workers cannot read the source", and status listed no damaged title. 15d1f199 alternated between 422 and 502.
- **Cause:** the first worker reports `incomplete_probe`, and the second `source_damaged`. Only the former code counted as a confirmation, so the first worker's repeat needed one again, and its `incomplete_probe` became the final error.
- **Fix:** after an incomplete probe, another worker's `source_damaged` confirms it.
- **Cost:** none.
- **Test:** `TestAProbeThatFailsOnDamageConfirmsAnIncompleteOne`.
