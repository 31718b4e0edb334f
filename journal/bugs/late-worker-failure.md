# A worker that failed late in an encode made the segment late

- **Found by** earlier fault runs: 3.07 s in `paused-worker --workers 7`.
- **Symptom:** in simulated `scatter` on 7 workers, with one paused or killed every 6 s, 5 waits in 24 runs were late, by up to 0.95 s.
- **Cause:** the second encode was planned like the first. The time already spent did not count, and under 8 workers only the segment at a playhead was split.
- **Fix:** a must segment whose worker was lost is split into up to 4 parts, or the usual limit if that is higher, as far as its deadline requires.
  The same runs have no late wait, and the longest is 2.83 s. It was not measured on machines.
- **Cost:** the CPU time and keyframes of those parts. With 2 workers, or a pre-roll as long as the rest of the deadline, the segment can still be late.
- **Open:** on 2 workers, a pause at the end of a 1.9 s encode gives a simulated wait of 4.1 s. The one worker that is left must repeat
  the whole encode, so only encoding everything twice would help. Splitting over both workers was tried: of ten times for the pause, ten were late instead of nine. `TestALatePauseOfOneOfTwoWorkersMakesNoSegmentLate` is expected to fail.
- **Test:** `TestAWorkerThatFailsLateInAnEncodeMakesNoSegmentLate` in internal/bench/policy.
