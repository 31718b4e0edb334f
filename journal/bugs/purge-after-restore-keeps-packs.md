# After a restore, `purge` left the title's later packs

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A purge exited with 0, or with "no segment", and packs written after the backup stayed.

**Cause.** Only versions in the restored index were deleted.

**Fix.** A purge by name lists the title's directories in the tier, retires each version that it finds, and deletes its objects. If the tier
is unreachable, the purge withdraws the known versions after 3 s, and then waits. For directories, see
purge-of-directory-after-restore-keeps-packs.md.

**Cost.** One listing of 1/4096 of the tier's titles for each purged title.

**Test.** TestColdVersionsThatTheIndexLacksOrHasRetiredArePurged.
