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

## One gateway lists for all

With a directory for each title, a scan makes one request for each: 455 names a second at 30 ms, or an estimated 1.8 hours for 3 million. Each gateway
paid that before its first search, also a new one that an autoscaler had just started.

| Option | Result |
|---|---|
| Forward each search to one gateway | Not built. It saves memory, but one search takes up to 0.9 CPU seconds, and that gateway's end costs a whole scan |
| Publish the list in the store | Not built. It would outlast a restart of all gateways, but needs a lease, sealing, and the deletion of earlier lists in a write-once store |
| The oldest gateway lists | Not built. The oldest can lack a list that a younger one has |
| **Gateways with a list rank first, then the highest ID. The others copy its blocks** | Chosen. A new gateway starts no scan, and a successor already has the list |

A copy takes the age and the duration of the scan too, so all gateways find it outdated together, and only the lister repeats it. Blocks are sent only if
their digest has changed. A gateway scans by itself after two failed copies, since the lister alone may have lost the source.

With 3 million synthetic titles and three gateways on a busy machine, the first search took 3.5 s and 4 CPU seconds on the lister. A gateway that asked afterwards
answered in 0.19 s. One run. I expected no second scan at all, but for up to 0.2 s after a first copy, a gateway has not yet heard that the lister has a list.
That repeats only scans that take under 20 ms.
