# A few hundred long titles saturated a gateway

Found by an independent tester (a model) of the limits. 800 viewers of 3-hour titles had waits of up to 34 s on a single-core gateway, without any fault.

**Cause.** A manifest held the start of each segment as a JSON number, once for each copied track. The cache held about 550 of those for 3 hours, and each miss parsed one again.

**Fix.** [Packed tables](../cost-of-a-title.md), which are stored as they are held in memory, outside the JSON. The gateway's cache follows the titles in play.

**Cost.** Manifests have format 2, which earlier releases cannot read. Those of format 1 stay as they are, and are packed when they are read.

**Test.** `TestEachLongTitleInPlayIsReadOnce`, `TestBothFormatsGiveOneCompactManifest`, `TestParsedPartOfAManifestDoesNotGrowWithItsDuration`.
