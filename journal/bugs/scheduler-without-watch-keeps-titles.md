# A scheduler without a watch kept its titles, and scheduled nothing

- **Found by** an independent tester (a model) of the core.
- **Symptom:** one of two schedulers had no DNS, or no free descriptor, when the store node that it watched restarted. 7 of 12 seeks got nothing for 25 s, and status was `healthy`.
- **Cause:** the scheduler checked only its existing connections to the store. A watch needs a new one, and no title is scheduled without its snapshot.
- **Fix:** after 1.5 s without a current watch, it refuses demand and status names it. In one rerun without descriptors, all 12 seeks took at most 0.2 s.
- **Cost:** titles move to other schedulers if a new watch takes over 1.5 s to deliver all snapshots. If all refuse, gateways still send them demand.
- **Test:** `TestASchedulerWithoutAWatchRefusesDemand`.
