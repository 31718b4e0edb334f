# A compaction could miss sparse blocks

- **Found by** `TestCompactionKeepsSmallObjectsThroughConcurrentReadsAndRestarts`, which failed in 1 of 16 runs. No data was lost, but disk space stayed in use.
- **Cause:** a compaction resets a file's sum of waste. Each block that was freed later still subtracted its earlier waste, which cancelled that of new purges.
- **Wrong guesses:** that copies lose a race between nodes, and that a restart forgets waste. With fixes for both, 5 of 40 runs failed. A log of each round showed the cause, and neither was kept.
- **Fix:** only growth counts. 72 of 72 runs pass. It costs a scan of a file whose small records are freed in order.
- **Open, by a reading of the code:** a compaction that starts while the node cannot commit is not repeated until the file gains more waste.
