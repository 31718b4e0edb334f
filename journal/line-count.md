# The size of the code

**Problem.** Hand-written Go outside tests had 132,111 lines, against a limit of 120,000, with every feature, checker and stored format kept.
**The limit is missed.** The cuts below gained 795 lines, and no other cut of that kind was found. Later features brought the count to 132,877 at cbea8081.

```sh
git ls-files -z '*.go' ':!*_test.go' ':!*.pb.go' | xargs -0 cat | wc -l
```

## Where the lines are

| Kind of line | Count | | Part | Count |
|---|---|---|---|---|
| Statements and declarations | 73,831 | | `media` and `encoder` | 32,500 |
| Closing brackets | 22,410 | | `store` | 25,000 |
| Comments | 12,946 | | `bench` and its command | 17,400 |
| Import blocks | 11,763 | | `source` | 10,200 |
| Blank | 11,161 | | Gateway, scheduler, worker, commands and the rest | 46,400 |

The left column is from before the cuts, and the right one from just after them.

## What each kind of cut gained

| Cut | Lines | Last commit that has it |
|---|---|---|
| `playhead-bench scheduler`, with its in-memory store | 478 | 49f5527f |
| `real-archive`, `--warm-ranges`, `audit-load`, `--fill-caches` and the fit of the warm share | 161 | 49f5527f |
| `load --download`, `--download-address` and `--download-titles` | 91 | 148c2697 |
| One round loop for the repair, the reclaimer and the cold tier; one index read; one selection of nodes; an unused accessor | 23 | |
| One reader of JSON Lines | 5 | |
| Logic written twice in `encoder` and `media`: the wait for a resume (19), the CRC of Ogg and MPEG (7), the joining of NAL units (1) | 27 | |
| `BuildVideoInit`, which only tests called | 10 | |

`peak` plays whole segments to the full audience, audits them, and reports the schedulers' CPU time. It does not saturate a scheduler, so
[those figures](scheduler-throughput.md#results) need the earlier commit. No test or document used the download tool outside the simulator.

## Searches that found almost nothing

| Search | Result |
|---|---|
| `deadcode ./cmd/...` | 18 functions: 16 in the encoder and media packages, which a build without the `libav` tag cannot judge, and two of `localcluster` that end-to-end tests call 55 times |
| Fields, constants and methods that are never read or never set outside tests, from type information | Nearly all are map keys, decoded JSON, interface methods or hooks of tests. One accessor was unused |
| Fields of protocol buffers that are never read | Two, on lines that set others too |
| Runs of six or more equal or equally shaped lines, in the code since c36299b | Imports, field lists, constants and command declarations, and one getter of the index, which is now shared |
| Pairs of functions that share over 40% of their 6-token sequences, or 27% above 13 lines | About 60 pairs, half of them command declarations. The copies among them have 6 to 20 lines |
| Switches that are off | Each one in the product is a documented flag with a real trade-off |
| Hand-written caches, single flights and backoffs | Nearly all already use otter, `singleflight` and `backoff` |
| Reading about 17,000 lines: the fault injector, the commands, the simulator, the store's server and clients, and the Go client | Under 100 lines |

In `media`, `encoder` and `source`, `deadcode` with the `libav` tag found one function, and a search for three equal lines found three pairs, each too short to share.
Reading 3,500 of their 43,000 lines, mostly the short functions with loops and those that share a name, found three copies and nothing that a library does alike:
`hash/crc32` lacks the bit order of MPEG. Each of their test support packages serves at least two packages. Test coverage was not used.

**Wrong guess:** that retry loops, flag handling and conversions would hold thousands of repeated lines. Sharing a loop of ten lines between three
callers saves about five, because the shared function needs a signature and a comment. The size comes from the number of features and of handled faults.

## Further cuts, and their prices

| Cut | Lines | Price |
|---|---|---|
| The commands `chaos`, `audit` and `check`, with their packages as test files of `e2e` | 6,400 | No seeded fault run or check of a real cluster's history from the command line. The count falls, but nothing is less to understand |
| `originals`, `encodes`, `seeks` and `peak` | 2,300 | The headline figures cannot be reproduced |
| `compare` and `sweep` | 1,000 | The comparison with the baselines cannot be reproduced. It also removes the plotting library |
| `playhead size` | 950 | A documented command |
| The readers of MPEG-TS, MPEG-PS, MXF and AVI | 4,200 | Their packet indexes and originals, and the checks that keep their frames right |
| The comparisons `waste`, `flood` and `overload`, which no document cites | About 120 | Three targets of the scheduler go unmeasured |
| Merging files of one package | About 10 for each of 1,128 files | Files with several jobs. Only import blocks disappear |

The first four together leave about 122,000 lines. So the limit needs the loss of a product feature, or a count that leaves out the benchmark
and fault tools. Without `internal/bench` and `cmd/playhead-bench`, the code has about 115,000 lines.
