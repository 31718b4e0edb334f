# A full probe of a large title could never end

Found by an independent tester (a model) of the core. From reading: it was not run with a source that slow.

**Cause.** The 5 minutes of an encode also bounded probes and reviews, although those can read 40 GB.

**Fix.** They get an hour.

**Cost.** A hung probe holds its slot that long, if its demand lasts.

**Test.** `TestAProbeMayOutlastTheTimeoutOfAnEncode`.
