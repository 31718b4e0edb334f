# After a restore, a gateway paired its old manifest with new segments

Found by an independent tester (a model) of the operator's tools. It served a 32 kHz init segment with 48 kHz segments, so 10 s of audio
lasted 15 s.

**Cause.** The reset after a restore cleared the segment cache, but not the decoded manifests.

**Fix.** Their cache key includes the number of resets, so a read that overlaps a reset cannot revive one.

**Cost.** None.

**Test.** `TestManifestIsReadAgainAfterARestore`.
