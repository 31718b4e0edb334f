# The status forgot damaged packs

**Found by** an independent tester (a model) of the store.

**Symptom.** Of four missing packs that `verify` had found, `status --check` named one. It exited with 0 once that was restored, or after a
restart.

**Cause.** A node remembered only the latest damaged entry, in memory.

**Fix.** It queues up to 100,000 damaged packs, saves them in `damaged-packs.v1` each second, and names the first until that is restored or
purged.

**Cost.** Up to some tens of MB if the whole tier is gone. Not measured.

**Test.** TestStatusNamesEveryDamagedPackAlsoAfterARestart.
