# `purge DIRECTORY` succeeded and left a title of that directory

**Found by** an independent tester (a model) of suspected bugs.

**Symptom.** After a crash of 3212737 and an upgrade, a title without a recorded name stayed, with exit status 0.

**Cause.** Unnamed versions were only counted.

**Fix.** A version takes the name of another with the same hash, and is looked up again once all nodes have committed their names. If any
stays unnamed, the command lists its hash and exits with 1. A purge by the title's name finds it.

**Rejected.** Matching hashes against the source, from which a withdrawn title is already deleted.

**Cost.** A purge of any directory fails until each unnamed version has been played or purged.

**Test.** TestPurgeOfADirectoryFailsWhileATitleHasNoRecordedName.
