# Segments of slow titles are late in bursts (open)

- **Found by** a simulation of bursty traffic with `--fake-slow-ratio 0.1`.
- **Symptom:** with a tenth of the titles at 2.5 times the cost, 14 of 45 shapes of the property test have late waits: 34 in all, of up to 5.1 s.
- **Probable cause:** a title's cost is unknown until one of its encodes ends. A burst encodes segments whole, and a slow 1080p one takes over 4 s.
  A hedge starts too late.
- **Failed attempts,** on the same shapes (the seeds under 90 with at most 150 workers):

  | Change | Shapes with a late wait | Late waits | Longest |
  |---|---|---|---|
  | None | 14 | 34 | 5.1 s |
  | In a burst, an untimed title counts as slow | 12 | 30 | 5.1 s |
  | An untimed title is always split as a slow one | 11 | 24 | 5.4 s |
  | A hedge starts earlier, and is split as its deadline requires | 12 | 33 | 5.3 s |
  | Every must claim is split for its deadline, an untimed title at 1.5 times its estimate | 11 | 22 | 5.0 s |
  | The same at twice its estimate, with longer runs. `scatter` then has 3,050 late waits instead of 84 | 8 | 15 | 5.3 s |

- **Not tried:** workers could report their progress within a segment, so that a slow encode is replaced by parts after a few frames.
- **Test:** `TestNoSegmentOfASlowTitleIsLateBelowCapacity` in internal/bench/policy, expected to fail.
