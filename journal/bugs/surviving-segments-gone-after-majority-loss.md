# Ready segments answered 410 after the loss of most disks

**Found by** a developer (a model), with `playhead-bench chaos --scenario random-operator --seed 2011112`.

**Symptom.** After a destroyed majority, the checker reported 29 violations of P1 and 302 of P5, and 15 and 243 in a second run. They had two causes.

**P1, in the product.** The run stored only the digests of originals. A version of the ended series had survived, and served its encoded segments.
Its originals answered 410, because a gateway had segments rebuilt only for the current version. The watch stream now lists the ended series,
and a gateway also accepts their last generation of the current revision. A rebuild publishes nothing, and is compared with its digest. A segment without one still answers 410.

**P5, in the checker.** It took the start of `purge --unreadable` for the end of the series, which the command committed 0.6 s later. Two probes got a
version in between, and their 410 counted as violations. Such a version now counts as ended, but only if its title has another version after the repair,
and its request started less than 1 s after both the end of that command and the first response with a version of the new series. All other versions are checked as before.
A tester (a model) found that the bound by the command was missing at first, which excused the versions of a series that no command had ended.

**Cost.** Four bytes for each ended series in a watch response. A gateway checks the source's revision for each such rebuild.

**Tests.** `TestLossOfMostDisksKeepsTheOriginalsWhoseDigestsSurvived` in e2e, and `TestOnlyVersionsFromBeforeTheNewSeriesAreConcurrentWithALoss`.
