# `up --stores N` counted removed nodes

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After `store remove 4`, `up --stores 5` reported ready with 4 members and f = 1.

**Cause:** The layout's count is the highest ID.

**Fix:** Once the store answers, `up` adds its removed nodes to the requested count. It starts again with more IDs if
necessary, and refuses a count below that of the members.

**Failed attempt:** The first version also grew the store when the command from before the removal was repeated, as a service
manager does. `layout.json` now has the last requested count in an optional field, and an unchanged count only prints the
number of members.

**Cost:** A growth after a removal starts the cluster twice.

**Test:** `TestUpCountsMembersAndNotRemovedNodes`.
