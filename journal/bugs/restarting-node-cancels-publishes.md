# A store node in a restart loop stopped all slow publishes

**Found by** an independent tester (a model) of the core. It was a regression of [the fix for restores](worker-stale-manifest-after-restore.md).

**Symptom.** With two slow disks and a third node that restarted every 0.6 s, all cold segments answered 503 after 8 s.

**Cause.** A publish started again whenever any node's stream opened or ended.

**Fix.** It does so only if most members have not kept their streams. A restore stops them all.

**Rejected.** Checking the manifest beside the publish: that check and the publish would reach a restored store at the same time.

**Cost.** None.

**Tests.** TestSlowPublishOutlastsTheRestartsOfOneNode, TestRestartsOfAMinorityAreNoRestore.
