# One deep directory fails the whole title list

**Found by** an independent tester (a model) of the clients, as a lead. It was a regression of the guard against hung mounts.

**Symptom.** With a directory 400 levels deep in the source, `GET /v1/titles` and searches answered 503 after 8 s. 97a6821 lists the titles in 1.0 s.

**Cause.** A guarded call looks up its path element by element. For each element it searched all ancestors for the mount, cleaning each one,
and passed the whole path to `lstat`. One look-up of 500 levels took 117 ms of CPU time, and a listing makes several for each directory.

**Fix.** An element inherits the mount of its parent unless it is a mount point, and `pathLookup` opens a new base directory after 16 levels. That look-up takes 3.4 ms.

**Failed attempt.** Inheriting the mount alone left the list at 4.4 s.

**Cost.** On a busy machine the list takes 2.2 s at 400 levels, and 4.0 s at 505, which is near the limit of 1,024 bytes for a name. A deep look-up holds one more descriptor.

**Test.** `TestResolvePathCostPerElementHardlyGrowsWithDepth`.
