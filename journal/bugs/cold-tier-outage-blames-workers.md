# An outage of the cold tier counted as a fault of workers

Listed as an open bug, and reproduced while fixing others: after `chmod` on a title with moved segments, and with the tier unmounted,
a new segment gave status 500 with a store node's message, which names the tier's objects. `status` said `cannot publish` of a worker,
and no worker took claims for any title.

**Cause.** Comparing a changed file with its version, and a review, list the moved entries. A failure of that list had no problem
code, so it was `internal`, which schedulers and gateways count against the worker. It also came only after 10 s of retries,
and a worker stops taking claims while a publish is 2.5 s overdue.

**Fix.** It is `busy`, as a failed read of a moved segment is. While no majority reaches the tier, it fails at once.

**Cost.** Until the nodes notice the outage, a list still takes 10 s. Such a title still gets no new segments until the tier returns.

**Test.** `TestListingDuringAnOutageOfTheColdTierIsBusy`.
