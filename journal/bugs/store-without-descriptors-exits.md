# A store node without free file descriptors exits

**Found by** an independent tester (a model) of the core, as a lead. It breaks no promise, and nothing was changed.

**Tried** once on three nodes, under cold seeks. `prlimit` lowered the limit of one node, which had 44 open descriptors, to 8. It exited with status 2 after 2.8 s,
by a panic of Pebble in a commit to Raft's log. That is the crash of one node: no seek took over 0.22 s, and status named the node.

deploy/playhead@.service sets a limit of 524,288. A node in a soak had a median of 85 open.
