# With several copies, each publish listed its title twice on the leader

Found by an independent tester (a model) of the core. A paused leader delayed cold segments by 2.1 to 2.7 s, and a publish cost 63 ms of store
CPU at 5,500 entries. The tester also suspected that two differing copies that announce concurrently leave a version to which neither can publish. A
test confirmed that.

**Cause.** Announcements were at hashed indexes, so only a listing found them, and both of two concurrent ones could commit. The listing stayed on a silent node.

**Fix.** Announcements form a log at consecutive indexes. A publisher reads the new ones with ordinary look-ups, and appends only after it has matched
them all, so the last announcer can always continue. Blocks that the log covers need no announcement, and one covers a worker's waiting publishes. A worker
lists a title at its first task, in a new epoch of the store, and at most every 10 s. That listing leaves a node that misses its heartbeats. In the
tester's case, the longest wait in the pause was then 0.4 s (one run).

**Cost.** The announcements of one version commit one at a time. An entry without an announcement is found by the next listing instead of the next publish: that
of a worker of 97a6821, or of one that dies right after the version's last publish from a single copy. The log starts at index 2^30 of
the track of copy records; earlier releases compare its entries like any other.

**Tests.** `internal/provenance/copies_test.go`, `TestListingOfATitleLeavesASilentLeader`.
