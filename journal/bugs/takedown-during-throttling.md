# A deleted title was served for 41 s after S3 had stopped throttling

- **Found by** a review (a model), from [a test of the polls](../access-test.md#polls-stay-at-a-quarter).
- **Cause:** a throttled poll was repeated only at the usual interval, so that retries add no load. One refusal therefore doubled the promised 45 s.
- **Fix:** it is repeated at the title's next request once half of the retry budget is back, which takes at most 16 s without refusals. While the source throttles, that budget bounds the added polls.
- **Limit:** while S3 refuses the poll, a deleted title and an intact one give the gateway the same answer. Refusing both would withdraw every ready segment in each episode of throttling.
  So this is an outage of the source, and `playhead purge`, the next step of a takedown, does not depend on it.
- **Tests:** `TestThrottledPollIsRepeatedOnceTheThrottlingEnds`.
