# A slow store multiplied the reads of the source

Found by a reviewer (a model) of the limits. A tester saw the read ratio of indexed chunks rise from 1.03 to up to 2.3 with 0.25 s more on the store.

**Cause.** A block digest record that took over 0.2 s counted as missing, so the worker read 16 MiB for one segment and published another record.
Remuxes had since been given 3 s. After that they read the chunk too, even if their request had ended.

**Fix.** Remuxes, and encodes of an indexed title, wait for as long as no store node answers, and read nothing once their task has ended.

**Cost.** Such an encode no longer runs ahead during an outage of the store, unless it has the digests. A record in an unreachable cold tier delays it by 3 s, not 0.2 s.

**Test.** `TestSlowStoreMultipliesNoReadsOfTheSource`.
