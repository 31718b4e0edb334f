# CEA-608 captions lost a mode command that was sent only once

**Found by** a model. Three-row roll-up captions had two rows at 80 s.

**Cause.** A job decodes only the samples around its segments, and the decoder starts in two-row roll-up mode. Pop-on captions were right without their command.

**Fix.** If those samples have text before a mode command, the job searches backwards for the latest one and prepends it. Beyond both 64 samples and 64 MiB,
or at a missing chunk, it takes the first one of the track. The review rebuilds the stored segments of a track whose command for three or four rows is not repeated.
At first it superseded each such title, and a tester (a model) showed one whose captions had been right: `TestReviewSupersedesOnlyCaptionsThatLostARow`.

**Cost.** A track that repeats its mode reads no other bytes. Otherwise a job reads the caption samples of up to 64 MiB more, and those before the first mode command.

**Second fix.** A search that reaches those limits starts [the audit of the track](long-caption-missing.md). If distant text inherits another mode than the first,
the title gets a new version, whose full probe stores those changes.

**Open.** The mode is wrong until the audit ends. A change that lies in a missing chunk, or within the limits but before one, is still lost.
`TestCaptionsKeepADistantChangeOfTheirMode` is expected to fail.

**Test.** `TestRollUpCaptionsWithOneModeCommandKeepTheirRows`, `TestAuditFindsADistantChangeOfTheCaptionMode`.

**Closed** by [the publish gate](../publish-gate.md): the job waits for a scan of the earlier packets, and is refused past a missing chunk. `TestCaptionsKeepADistantChangeOfTheirMode` passes.
