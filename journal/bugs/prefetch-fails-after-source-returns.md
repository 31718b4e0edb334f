# A prefetch kept getting the error of an ended outage

- **Found by** an independent tester (a model) of the core.
- **Symptom:** after S3 had answered 503 for 8 to 16 s, a paused viewer's next soon segment answered 502 for all of the 30 to 45 s observed.
- **Causes:** outside must windows, every final failure was repeated to viewers for 5 minutes, also a transient one. And the backoff of a track's
  look-ahead, of up to 51 s, outlasted a successful encode.
- **Fix:** a soon segment with a transient error is retried after 5 s, or after the backoff. For an unavailable source, that of soon work is at most 5 s too.
  A success ends the backoff. In four runs of the tester's script, which asks every 3 s, the viewer had filled its buffer 6 to 7 s after the outage. The control passed.
- **Cost:** during an outage, each track with a soon window is retried every 5 s instead of every 51 s.
- **Tests:** `TestLookAheadIsRetriedSoonAfterATransientFailure` and `TestASuccessEndsTheBackoffOfItsTrack`.
