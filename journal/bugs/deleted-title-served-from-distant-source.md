# A deleted title was served if the source was distant

- **Found by** a tester (a model) of connectors, on real processes. The three variants below were found by reading the code.
- **Symptom:** with 200 ms for each S3 request, the first requests for an idle title got 200, with its delivery key, long after the deletion of its chunks.
- **Cause:** a request waited 1 s for the whole look-up, and then took the source for unreachable. Confirming that deletion takes six sequential requests.
- **Fix:** only silence is an outage. The stores of the source report each answered request (`source.ObserveAnswers`), which restarts the
  timeouts of the request and of the load. The request's timeout is 1 s, or twice the delay of the last load's first answer, up to 6 s.
  A request that ends while the source still answers gets `busy`. A load's waits for the store are no silence.
- **Same mistake:** the names of the end chunks come from the stored manifest. The check passed without them if that took over 1 s to read,
  as from a distant cold tier, or if the current generation was not probed yet. It was skipped if the chunk manifest was archived.
  The list of subtitle files in S3 had the same 1 s.
- **Not chosen:** a longer fixed timeout delays every idle title in a real outage, and still fails at some latency. Fewer requests
  only move the threshold. Counting any title's answers would make one hung mount wait for the whole timeout.
- **Cost:** the first request for an idle title waits for its whole look-up. A healthy title takes one to three requests.
- **Left:** a source that refuses or ignores the look-up cannot show a deletion. That includes throttling, and the first look-ups
  after a gateway's start if each request takes over 1 s, or if they are queued for that long. Refusing instead would withdraw all ready
  segments in an outage (`TestDeletedTitleIsRefusedWhileTheSourceThrottles`).
- **Tests:** `TestIdleTitleThatWasDeletedFromADistantSourceIsNotServed` and `TestDeletedChunks...` in internal/gateway/httpapi,
  `TestEachRequestThatTheSourceAnswersIsReported` in internal/source/objectstore.
