# A gateway gave final answers that the store had not confirmed

- **Found by** a tester (a model) with a record of clients' requests, on real processes. The last case was found by reading the code.
- **Symptoms and causes:**
  - A gateway that was cut off answered 404 for the ready segments of an original that an index pass had added. It took the last manifest in its view for the last one.
  - A purged original answered 502 or 503 when a source outage began. The store's answer was compared with the source's, like a worker's failure, and the source's error won.
  - A copied segment of a replaced title answered 410 if the read of the store had failed, although the store may have had it.
- **Fix:** the absence of a copied or aligned track is confirmed with the store (`Resolver.ConfirmManifest`), for segments, playlists, keys and
  demand. A purge is final. A remux's permanent failure counts only once the store has answered that the segment is missing.
- **Cost:** one look-up in the store for each request that names a copied track that the title lacks. Without the store, it answers 503 instead of 404.
- **Tests:** finality_test.go in internal/gateway/httpapi.
