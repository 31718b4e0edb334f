# The newest commits can be unreadable after a quorum loss

**Found by:** a review (by a model) of the journal and the documents.

**Tried:** All three nodes were killed at once, and two were started again: 6 runs under 8 publishers, with 3,016 ready
segments, and 6 runs just after a single fetch. Every segment was readable, before and after `declare-lost`.

**Result:** It did not occur, although the window of one tick and one sync exists. It needs a majority to fail at once, and
loses nothing: the entries are on a majority's disks, and are served once the remaining nodes return or are declared lost.
[consensus-recovery.md](consensus-recovery.md) explains why neither those reads nor commits can safely start sooner.

**Open.** With the commit index of two stopped nodes rewound, as after a crash in that window, a ready segment answered 503, and had its bytes
after `declare-lost`. Only a second round trip and sync before every ready report would close it, which was not tried.
No rule for reads can. Let node 1 hold an entry that node 2 lacks, while node 3 is down. Either 1 and 3 committed it, or 2 and 3 replaced it and
2 has an old disk. The running nodes have the same inputs in both cases, and in the second the entry can be a second version.
`TestMajorityServesItsNewestCommitsAfterAQuorumLoss` in e2e is expected to fail.
