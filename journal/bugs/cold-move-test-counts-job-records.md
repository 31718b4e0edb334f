# A test of the cold tier failed whenever its index job was slow

Found by a model that ran `TestBlockDigestsOutlastARestartDetectAReplacedChunkAndArePurged` on a busy machine. Ten copies on five cores all timed out.

**Cause.** It waited until at most 8 objects of the store were outside the tier. The title had moved, but 9 or 10 records without a title remained.
Those never move, and a job adds one for each checkpoint.

**Fix.** The test verifies only its title, and requires all of that in the tier.
