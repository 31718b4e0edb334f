# The second segment of a suspended run was late in a burst

- **Found by** seed 22112 of the property test, one of 200 unused ones.
- **Symptom:** one wait of 3.43 s on 224 workers, in a burst at the limit of P4.
- **Cause:** a play needed both segments of a preempted look-ahead run. The scheduler added the queue's lag to the wait for a new claim,
  but not to that for the run, which resumes no sooner. So it left the second segment in the run.
- **Fix:** in a burst, the lag counts for both. The longest wait of that seed is under 2.9 s.
- **Cost:** more runs are cut in a burst. Not measured apart.
- **Test:** that seed in `TestNoSegmentIsLateBelowCapacity`.

Seed 30081, one of 200 further ones, had a wait of 3.04 s. A look-ahead claim of 1.9 s ended late in a burst, 5 s after the first play of a new cluster.
It passes since [costly segments are split](costly-segments-run-whole.md).
