# `store init` on unmounted disks gave URLs second versions

**Found by** a review (by a model) of the journal and the documents.

**Symptom.** Three nodes restarted on empty directories. After `store init` and a restart of all clients, 8 of 8 URLs had other bytes.

**Cause.** No process can tell this from a new installation, and a version depended only on the source and the profile.

**Fix.** A new store draws a random [series](loss-of-most-disks.md), which is part of each version. The second store answers 410 for the
first one's URLs, which have their bytes again once the disks are back. Existing stores keep series 0, and their URLs.

**Cost.** Two stores on one source no longer share URLs, so a proxy's cache starts cold with a new store. Two draw the same series with a
probability of 2^-32.

**Test.** `TestSecondStoreGivesNoURLASecondVersion` in e2e.
