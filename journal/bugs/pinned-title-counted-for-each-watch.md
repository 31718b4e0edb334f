# A pinned title moved to the cold tier at 30% of the entry limit

- **Found by** a tester (a model).
- **Cause:** a pass summed a pinned title's entries at each visit, and each watch put the title ahead of the cursor again. Above half of the limit, pinned titles move.
- **Fix:** the pass keeps one count for each pinned title.
- **Test:** `TestPinnedTitleCountsOnceHoweverOftenItIsWatched`. Its first three versions passed without the fix: with fewer titles than the 64 concurrent moves, each pass ends within one round.
