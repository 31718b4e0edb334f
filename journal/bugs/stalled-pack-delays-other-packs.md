# Stalled reads of one title's packs delayed healthy packs

**Found by** an independent tester (a model), with 500 viewers of a title whose packs the cold tier did not answer.

**Symptom.** Segments in other packs took 3 to 8 s, and some answered 503.

**Cause.** All packs shared a store node's 128 permits and a gateway's 256, without a bound for any.

**Fix.** Both use [`fairshare.Limiter`](../stalled-titles.md). Healthy packs then answered within 0.1 s.

**Cost.** While packs stall, a store node can have 672 reads of the tier open instead of 128. A gateway knows only the title, so its healthy packs share the permits of its stalled ones until one answers.

**Tests.** `TestStalledPacksDelayNoOtherPack`, `TestStalledPacksOfOneTitleDelayNoOtherTitle`.
