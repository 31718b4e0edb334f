# A seek storm on an aligned rendition exhausted the gateway

- **Found by** an independent tester (a model) of clients.
- **Symptom:** 3,000 viewers of one cold aligned segment of 4.9 MB took 33 s of CPU and 12.6 GiB.
- **Cause:** the viewers shared the reads of the sources, but each then joined and hashed its own copy.
- **Fix:** `Title.FetchJoined` runs one join for all who wait for a key, and at most one for each CPU.
- **Cost:** one goroutine for each join; not measured.
- **Test:** `TestViewersOfOneAlignedSegmentShareOneJoin` in internal/gateway/httpapi.

**Second cause.** On 32 busy cores the case still failed 5 of 10 runs, with 4.3 to 6.5 s of CPU. Three quarters of it was the kernel, which
copied 4 MB of the segment into each viewer's socket. `TCP_NOTSENT_LOWAT` now limits that to 1 MiB, and 10 of 10 runs pass with 1.4 to 1.9 s.
Setting it on the listener had no effect. It costs one system call for each connection, and a wake-up for each further MiB of a response.
`TestKernelKeepsLittleOfASegmentForAClientThatDoesNotRead` shows it.
