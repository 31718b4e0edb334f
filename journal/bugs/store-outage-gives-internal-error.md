# A store outage gave viewers 500 with the addresses of store nodes

Found by an independent tester (a model) of the core. It was seen once, after 45 s without quorum.

**Cause.** A worker reported the store's timeout without a code, and the scheduler passed it on after three attempts.

**Fix.** The worker reports `storeclient.ErrUnavailable` as `busy`, and keeps the details in its log.

**Cost.** Such failures no longer count towards a quarantine.

**Test.** `TestStoreOutageIsBusyAndNamesNoNode`.
