# Requests for unknown titles delayed healthy titles, and hid deletions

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

**Second fix,** for the last two rows. Before its first look-up, a healthy title cannot be told from an unknown one, but its client can. Look-ups now use the
queue of store reads, in which clients take turns. With mock S3 for 30 s, before and after:

| Connections | Their address | First request: median, s | Longest, s | `busy` |
|---|---|---|---|---|
| 2,000 | Another | 3.4, 1.3 | 4.0, 1.5 | 0, 0 |
| 6,000, which kept the cores 90% busy (two runs each) | Another | 7.0 to 7.4, 2.4 to 3.1 | 8.7, 5.0 | 1 of 8, 0 of 16 |
| 2,000 | The viewer's | 1.4 after | 5.8 | 0 of 10 |
| 6,000 | The viewer's | 6.0 after | 9.0 | 3 of 5 |

At 6,000, the slowest ready segment took 0.6 s before, and 1.7 to 3.5 s after. In the one run that recorded when, it was at the start of the flood.

**Third fix,** for requests of the flooding client itself. A higher limit was rejected without a run: it passes the load on to S3, whose throttling would hit
the workers. But the title index can tell a healthy title from an unknown one. While the queue is full, a listed title gets its own turn beside the client's others.
It is only a hint for the order, so an outdated list refuses nothing. The index starts at the first missing title that a full queue finds, and not at any full queue,
which a slow source causes too. Until that scan ends, and for a title that is newer than the list, nothing distinguishes the two kinds of request.
`TestUnknownTitlesDelayNoFirstLoad` and `TestUnknownTitlesDelayNoFirstLoadOfTheirOwnClient` test the queue. The floods above were not repeated.
