# A pack stayed in the cold tier after its mover was lost

**Found by** the chaos scenario `random-operator` (seeds 5190277 and 5190299).

**Symptom.** One orphaned pack stayed for 90 s in runs that ended with lost members. A pack that a paused mover completed after a purge
stayed for good.

**Cause.** A pending pack was left to its mover, which might only be paused. A purge forgot the record, so a late upload was known to
nobody.

**Fix.** The record of a lost member stays pending until that member returns or is removed, also after a purge. The others delete its
objects every 5 s. As before, only a node that has run since the pack began deletes a complete one, unless the title is purged. A repeated
purge by name lists the tier too.

Both seeds then passed, once each.

**Cost.** Three requests every 5 s for each such record, of which a node leaves at most 16.

**Test.** TestPartialPackOfALostNodeIsDeletedAlsoIfItAppearsAfterAPurge.
