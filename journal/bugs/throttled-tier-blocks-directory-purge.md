# `purge DIRECTORY` never ended if the cold tier's server limited the request rate

- **Found by** a tester (a model), with 2,501 titles in a tier that answered `SlowDown` above 200 requests a second. The 1,896 listings need 10 s. After 120 s, 23,353 had succeeded.
- **Cause:** 32 concurrent listings spent the retry budget, the next refusal was final, and one failure discarded the whole scan, which then started again at the same rate.

| Change | The purge |
|---|---|
| Wait for headroom in the retry budget | Not built. With no successes the budget refills by one token a second, so the scan would pause for 16 s after each burst |
| Each listing backs off, and resumes after its last entry | 39 s and 7,317 listings: a refused check of the marker still counted as an outage, which cancels every call |
| **Also, only ten refused checks in a row are an outage** | 14 s and 2,707 listings, in two runs |

- **Cost:** a server that refuses everything is reported as unreachable after eleven checks instead of one.
- **Test:** `TestThrottledListingResumesAfterItsLastEntry`. Only the tester's script covers the checks of the marker.
