# Browsing and searching 3 million names

## Problem

The title list was a depth-first walk in byte order, and the search box took only an exact path. The target is 200 ms a
search among 3 million names, with bounded memory, and playback must never wait for a scan.

## Options

| Option | Result |
|---|---|
| Plain and folded strings in memory | Not built: about 570 MB by arithmetic, at 95 bytes a path |
| An inverted index of words | Not built: the API matches substrings, such as `phys` or `2.mkv` |
| Scan when a gateway starts | Rejected: every gateway would list the whole bucket, even if nobody searches |
| Partial results during the first scan | Rejected: a missing title is a wrong answer. The search is `busy` instead |
| S2 blocks of 256 sorted names, each with a 16,384-bit trigram filter | Chosen: 192 MB, built in 20 CPU-seconds. No other sizes were tried |

Sorting merges compressed runs of 65,536 names, so the whole list is never uncompressed. A cursor is the last name, so any
gateway continues it. A directory has its own list, so that browsing does not wait for the whole catalog.

## Measurements

`BenchmarkSearch`, first 100 matches, one run each on a shared 32-core machine at a load average of about 55.

| Query | One goroutine | Six goroutines | Their CPU time |
|---|---|---|---|
| A word in every name | 0.1 ms | 2 ms | 10 ms |
| An absent word | 0.2 ms | 3 ms | 6 ms |
| A rare word | 24 ms | 25 ms | 44 ms |
| Two words that rarely meet | 129 ms | 103 ms | 196 ms |
| `mp4 mkv`: each in half of the names, never both | 749 ms | 377 ms | 946 ms |

The last row misses the target: no filter can skip a block. On a running gateway with the 3 million synthetic titles, the
first request took 3.8 s and five later searches 2 to 111 ms. A title was described in 3 ms during the scan. The root and
the catalog were scanned at once, and the resident size grew by 450 MB.
