# Requests for unknown titles delayed healthy titles, and hid deletions (partly open)

- **Found by** an independent tester (a model) of sources. The mount log had removed only the listings of the store.
- **Cause:** each unknown title started a search for its subtitle files, which tests over 1,000 names in a large directory. And all
  titles shared one queue of 512 source calls, in which background refreshes were skipped and others timed out.
- **Fix:** in a directory, that search needs the title to exist. Titles that a gateway has found have their own queue.
- **Cost:** one more `stat` for each search, and up to 1,024 concurrent look-ups of titles instead of 512.
- **Test:** `TestSidecarsOfAMissingTitleAreNotSearched` and `TestUnknownTitlesDelayNoLoadOfAFoundTitle`.

Each connection requested unknown titles without pause for 55 s. The cluster and the clients shared four cores. One run each, before and after:

| Source | Connections | First request of a healthy title: median, s | Of those, `busy` | A deleted title was served for, s |
|---|---|---|---|---|
| A directory of 50,000 files | 256 | 4.4, 0.4 | 0, 0 | 9, 8 |
| | 2,000 | 6.1, 0.9 | 6 of 8, 0 of 27 | All 52, 8 |
| Mock S3 with 300 ms a request | 1 | 1.2 before | 0 | 5 |
| | 2,000 | 3.5, 3.5 | 0, 0 | 42, 5 |
| | 6,000 | 7.1 after | 2 of 7 | 5 |

**Open:** the last two rows. Before its first look-up, a healthy title cannot be told from an unknown one, so it waits in the same queue. Segments of
titles that the gateway had found took at most 3 s. Rejected without a run: a higher limit passes the load on to S3, whose throttling would hit
the workers, and the search index exists only after a search. A limit for each client would be a feature. `TestUnknownTitlesDelayNoFirstLoad` is expected to fail.
