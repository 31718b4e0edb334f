# A seek storm on an aligned rendition exhausted the gateway

- **Found by** an independent tester (a model) of clients.
- **Symptom:** 3,000 viewers of one cold aligned segment of 4.9 MB took 33 s of CPU and 12.6 GiB.
- **Cause:** the viewers shared the reads of the sources, but each then joined and hashed its own copy.
- **Fix:** `Title.FetchJoined` runs one join for all who wait for a key, and at most one for each CPU.
- **Cost:** one goroutine for each join; not measured.
- **Test:** `TestViewersOfOneAlignedSegmentShareOneJoin` in internal/gateway/httpapi.
