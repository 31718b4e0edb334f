# A suspended `up` blocked its nodes

**Found by:** a review (by a model) of the journal and the documents.

**Symptom:** With `up` stopped by SIGSTOP and `--log-level debug`, the cluster served 450 cold segments and then none.

**Cause:** Nodes wrote log lines synchronously to a pipe that `up` reads.

**Fix:** After a write has taken 100 ms, a node keeps up to 1 MiB of lines in memory, drops the rest, and later logs how
many. The same run serves 2,000 of 2,000.

**Cost:** A goroutine switch for each line; not measured. Lines in memory are lost if the node exits first.

**Test:** `TestUnreadLogDoesNotBlockTheNode`.
