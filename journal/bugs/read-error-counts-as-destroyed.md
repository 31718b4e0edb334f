# An I/O error let `purge --unreadable` delete intact titles

**Found by** an independent tester (a model) of the store, by reading.

**Symptom.** In a test with one node, a title counted as destroyed while its shards directory was absent.

**Cause.** A node reported every failed read as a missing shard.

**Fix.** It marks the answer for an I/O error or an absent directory. The shard is still repaired, but an audit counts its segment as
unchecked, not unreadable.

**Cost.** A title whose only shards are on bad sectors must be purged by name, although the status advises `--unreadable`. That command
names it.

**Test.** TestShardsBehindAnIOErrorOrAnUnmountAreNotDestroyed.
