# A ready segment of a digest-only original needs the source

Known from [originals.md](../originals.md). Tried on the real programs: with the source directory emptied and the caches cold, ready segments
answered 502. With the source back, all had the same bytes again.

No fix is possible within the mode, whose purpose is to store no bytes. It is off by default, and the default stores originals like any
segment. What could be fixed was that one worker's damaged copy [failed or superseded such segments](digest-rebuild-trusts-one-worker.md).
