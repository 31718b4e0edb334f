# Recovering nodes wait for ever for a position that a log cannot rebuild

**Found** by a full test run: two cases of `TestPurgeAfterTheLossOfTwoDisksLetsTitlesPlayAgain` hung. It came with the history in the log (restore-epochs.md), and was never released.

**Cause.** A node without its index announces the history that its log has recorded. The test rewinds that log's commit index, so the announced position lay beyond
what the node could apply, and the two empty nodes waited to reach it. A real log writes both in one batch. In an independent review (by a model), none of 900 simulated schedules had a history beyond its commit index.

**Fix.** The announced position is at most the commit index. The test is unchanged.
