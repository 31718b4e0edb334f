# A full store of 4 nodes cannot grow to 5

**Found by:** a review (by a model) of the journal and the documents.

**Tried:** `up --stores 4 --capacity 10MB` was filled with 30 KB segments, and started with `--stores 5`. The repair lacked
space. The only dead end was [the exit of `up`](up-stuck-after-full-growth.md); now a ready segment is served and a purge
succeeds.

**Result:** The rest breaks no promise. The fifth node raises f instead of the capacity, as docs/store.md says. The wait
fails with the advice, the reported fault tolerance stays true, and the repair resumes with space
(`TestGrowthThatCannotFitEndsTheWaitAndResumesAfterTheAdvice`).
