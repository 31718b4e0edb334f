# After a restore, `purge DIRECTORY` left the packs of later titles

**Found by** an independent tester (a model) of the store's fixes.

**Symptom.** The purge exited with 0. The packs of a title below the directory, first played after the backup, stayed in the cold tier.

**Cause.** A directory selected only the titles that the restored index knew, and the tier had only hashes of names.

**Fix.** A pack's table now starts with an empty row that holds the title ID. Earlier releases read it as a row that no key selects, so the format
is still `playhead-pack-1`. A purge of a directory lists the whole tier, and takes each version's ID from the index or else from its packs.
A version that the index lacks, and whose packs are of an earlier release, fails the command, which prints its hash. The remedies are to purge or
play the title by name, or `--unnamed-packs`. Nothing is deleted merely because the index lacks it.

**Rejected.** A separate object with the name needs its own deletion after each failed move. A trailer would be outside the table's digest.
The source's listing lacks the titles of a takedown, which are deleted first.

**Cost.** The tier now holds title names in the clear, as the nodes do. A purge whose argument is no stored title makes up to 4,097 listings, 32 at
a time, and one index lookup for each version in the tier. This was not measured on a large tier.

**Tests.** TestPurgeOfADirectoryAfterARestoreDeletesItsLaterPacks, TestTitleIDIsAnEmptyRowOfFormat1.
