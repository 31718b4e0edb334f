# A store node at 55 to 70% of the others' speed set the pace

- **Found by** the developers (models), who listed it in store-grants.md without a run. All figures are from virtual time, with nine nodes.
- **Symptom:** at 72% load, with one follower's link at 55%, publishes took 3.7 s after 13 s, and workers stopped taking claims. At 65% they took 2.4 s, and
  rising. The other eight nodes could have carried that load.
- **Cause:** a node was left out only for a gain of 1.5, which keeps the noise in the speeds of idle nodes from lowering k.
- **Fix:** a gain of 1.05 suffices while publishes have queued at that node for 0.2 s. It stays out only while it cannot keep up with its optional shards.
- **Result,** one run each: at 55 and 65% the node is left out within 4 s, and no publish takes over 1.2 s. In 15 runs at 60%, the goodput is 19.2 to 19.6 MB/s, where that
  node's link allows 15.
- **Limit:** at 70% the measured gain is within the noise, so the node stays. The store then carries 17 MB/s instead of 19.4, and reports that capacity to the schedulers.
- **Cost:** segments of that time have a k that is lower by one, and are recoded later.
- **Test:** `TestModeratelySlowFollowerIsLeftOutOnlyWhileItIsTheLimit`.
