# A losing probe put another language's cues into a track

Found by an independent tester (a model) of suspected bugs. Two workers probed a title while a subtitle file was added. Half of the German
segments had English text.

**Cause.** A manifest and its pages are separate write-once objects. The loser cached its own pages by position, and nothing
compared a page with its manifest.

**Fix.** A manifest lists the digest of each page, and the cache is keyed by it. A stored page with another digest, such as one
that a dead worker left, supersedes the version.

**Cost.** About 11 bytes of manifest for each page, in the optional field `page_digests`. Manifests of earlier releases lack it
until their review, and only a purge repairs those that are mixed.

**Test.** `TestLosingProbeUsesThePagesOfTheWinner`, `TestPageOfAnotherProbeSupersedesTheVersion`.
