# A pause lowered the admitted rate of a fast viewer (partly open)

- **Found by** a tester (a model), as a lead from the code. It was then shown in simulation, not on a running cluster.
- **Symptom:** on 20 workers with waiting newcomers, 10 viewers at rate 2 paused for 10 s. They then rebuffered 35%, against 3.5% without the pause.
- **Cause:** a pause has the windows of rate 1. After 3 s that became the [admitted pace](raised-rate-stalls-everybody.md), and the ledger reserved only that much for the
  end of the pause. So the resumption counted as an increase.
- **Fix:** for the 30 s in which a paused session has a reserve, both the reserve and the pace follow its last rate. Those viewers now rebuffer 2.1%.
  Four such viewers have no late wait instead of 20.
- **Cost:** a paused viewer at rate 2 reserves twice as much. The 10 viewers no longer yield to the others, who rebuffer 1.6% instead of 0, and 2.8% without the pause.
  That remainder fits [an admitted peak that lasts](mild-overload.md), and exceeds the figures there.
- **Open:** after a longer pause, or 3 s at a lower rate or rendition, newcomers get the capacity, and the return is paced. Four viewers rebuffer 24% after a pause of 45 s.
  No fix was tried: keeping the pace without the capacity stalls everybody, and keeping the capacity leaves workers idle while newcomers wait.
  `TestAFastViewerKeepsItsAdmissionThroughALongPause` is expected to fail.
- **Test:** `TestAFastViewerKeepsItsAdmissionThroughAShortPause` in internal/bench/policy.
