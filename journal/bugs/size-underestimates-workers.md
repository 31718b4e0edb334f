# `playhead size` predicted too few workers for a surge (not fixed)

- **Found by** the developers (models), who compared its output with a run of 5,000 viewers of originals. [sizing](../sizing.md) has the figures.
- **Symptom:** it predicted 63 workers. 80 sufficed in the steady state, but had late waits while all viewers arrived within a minute.
- **Cause:** the command models the steady state only, and its constants for encodes are fits to one run. In that cluster a tunnel also took the workers' cores.
- **No fix was tried.** docs/deployment.md and the README state that it predicts no surge. A local check of the steady state, in 8c45c3df, showed no underestimate: 3.0 cores were predicted, and 1.8 used.
  The long waits of that check were [another bug](threaded-encodes-disable-admission.md), which is fixed.
- **Test:** none, since the surge needs many machines.
