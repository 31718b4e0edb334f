# A gateway that started during a source outage served the wrong version or a deleted title

- **Found by** a model that read the journal's limits, and repeated on the programs of 97a6821.
- **Symptom:** after a rollback to an older file, it served the newer version. It also served a deleted title for which another gateway had
  answered 404.
- **Cause:** it took the version that was probed last. A deletion was recorded only by a gateway that had known the title, and only for one
  version.
- **Fix:** a version has markers of replacement, like those of deletion. A gateway that finds a title missing, changed, unprobed or marked
  lists its versions and updates all markers. Listing for every play was rejected as too costly. A change that no gateway has seen stays
  unknown: the source is the only evidence, and ready segments must play without it. So does a rollback between two versions that an earlier
  release probed, unless a gateway sees both.
- **Cost:** one listing, in the background, for each unprobed or missing title that a gateway is asked for; not measured. The store has a
  new metadata track, 0x013, which older gateways ignore.
- **Test:** `TestGatewayThatStartsInASourceOutageServesTheVersionThatWasSeenLast` and
  `TestGatewayThatStartsInASourceOutageRefusesEveryVersionOfADeletedTitle` in internal/gateway/httpapi.
