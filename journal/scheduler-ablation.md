# Which rules of the scheduler have an effect

## Problem

The scheduler had 118 constants, and most rules came from single bugs. An expected failure accepted 3 late waits and 3,000 alike.

## Constants and bounds

The policy constants are now the fields of `Tuning`. Sizes of arrays, units, the priors of the cost model and the periods of P4 stayed constants.
The move changed no simulated result.

Each expected failure of timing got an upper bound at its figure. **Exact bounds turned out to be brittle**: any changed decision draws the counts anew.
With the policy of 30b67723, changing `StragglerHorizon`, `CostMargin` or `MinPromotion` by at most 8% gave:

| Test | Figure | Range of 8 runs |
|---|---|---|
| Long GOP | 8 | 5 to 13 |
| Slow titles | 13 | 12 to 15 |
| Just below capacity | 12 | 6 to 12 |
| Stock players | 1,323 | 1,219 to 1,334 |
| All viewers arrive | 1 | 0 to 1 |
| Rebuffering at a peak of 109% | 0.9% | Under 0.1% to 1.02% |

Each bound is now the top of its range. The last two can vanish by chance, so they pass when they do. The bounds still found two real regressions of [the new planner](split-planner.md).
Before you believe a failure near its bound, compare means over 12 or more seeds.

## Ablation

Each rule was disabled alone, with the new planner. Cells hold the cold p99 in seconds and the late waits (first 15 s + later), or the rebuffer ratio.
Traces last 150 s, and have the reference archive's costs unless stated. There are 2 seeds at 50 workers, 4 at 20 to 29, and 10 at 3.
**A p99 differs by up to 0.25 s by chance**, so only a row that equals the first, or a large change, says much.

| Disabled | `scatter` 0.89, 50 workers | The same, 26 | 0.7 on 29, with kills and pauses | `browse` 0.89, 29 fake | `arrivals` 1.5 on 20 | On 3, ffmpeg | Failed unit tests |
|---|---|---|---|---|---|---|---|
| None | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| **Margin for the first estimates** | 2.42, 13+2 | 2.41, 8+0 | 2.49, 7+0 | 1.58, 0+0 | 0.47% | 0.63% | 0 |
| True slack of look-ahead claims | 2.62, 16+4 | 2.38, 17+0 | 2.26, 4+0 | 1.59, 0+0 | 0.44% | 0.49% | 0 |
| The window follows its first claim | 2.43, 15+1 | 2.37, 18+4 | 2.42, 6+0 | 1.59, 0+0 | 0.35% | 0.60% | 1 |
| Delay of a stopped playhead | 2.30, 18+1 | 2.29, 24+1 | 2.29, 9+2 | 1.59, 0+0 | 0.37% | 0.70% | 2 |
| `CostMargin` | 2.39, 12+1 | 2.41, 10+2 | 2.40, 7+0 | 1.58, 0+0 | 0.39% | 0.61% | 1 |
| `ViewerCredit` | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 1 |
| No split for late newcomers | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| Accumulation of runs | 2.31, 10+2 | 2.49, 10+0 | 2.30, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 1 |
| Lead of a run that is slower than playback | 2.41, 10+3 | 2.55, 9+1 | 2.26, 6+0 | 1.62, 0+0 | 0.31% | 0.80% | 0 |
| `MinLookAheadRunLength` | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| Runs end at the best keyframe | 2.52, 12+3 | 2.50, 13+2 | 2.49, 6+0 | 1.62, 0+0 | 0.42% | 1.11% | 1 |
| Slow workers rank last | 2.33, 10+2 | 2.46, 10+0 | 2.35, 5+0 | 1.62, 0+0 | 0.39% | 0.63% | 2 |
| `SlackPerCostFactor` | 2.47, 7+2 | 2.51, 13+2 | 2.43, 8+1 | 1.59, 0+0 | 0.47% | 0.88% | 0 |
| Overrun of a first encode | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| **Rescan when a run overruns** | 2.31, 7+0 | 2.25, 11+1 | 2.30, 6+0 | 1.59, 0+0 | 0.28% | 0.63% | 0 |
| Later hedge of untimed titles | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 2 |
| `ReserveRatio` | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.93% | 0.61% | 12 |
| Error allowance with pre-roll | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.82% | 1 |
| Measured use overrules charges | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 1 |
| Lasting peak | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| Revocation | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.73% | 1.19% | 19 |
| **Split of a running look-ahead segment** | 2.33, 10+2 | 2.39, 10+0 | 2.43, 6+0 | 1.62, 0+0 | 0.31% | 0.63% | 0 |
| Rescan for a faster viewer | 2.32, 8+2 | 2.35, 11+0 | 2.50, 6+0 | 1.62, 0+0 | 0.46% | 0.63% | 0 |
| Restart of a late run | 2.28, 9+2 | 2.47, 22+0 | 2.34, 7+2 | 1.62, 0+0 | 0.56% | 0.81% | 0 |
| **Lag of a suspended run in a burst** | 2.47, 7+3 | 2.26, 11+2 | 2.54, 5+0 | 1.61, 0+0 | 0.35% | 0.67% | 0 |
| Rank by a part in a burst | 2.34, 9+1 | 2.39, 18+1 | 2.22, 9+0 | 1.58, 0+0 | 0.44% | 0.63% | 0 |
| Split of a suspended claim in a burst | 2.31, 10+2 | 2.49, 10+0 | 2.50, 6+0 | 1.62, 0+0 | 0.33% | 0.63% | 0 |
| Allowance for a suspended run | 2.22, 4+1 | 2.30, 13+1 | 2.19, 10+0 | 1.60, 0+0 | 0.33% | 0.56% | 0 |
| Protected seeks | 2.37, 10+6 | 2.30, 10+1 | 2.28, 6+0 | 1.56, 0+0 | 0.29% | 0.63% | 0 |
| `OverrunWeight` | 2.44, 7+2 | 2.45, 15+3 | 2.50, 7+2 | 1.61, 0+0 | 0.35% | 0.63% | 0 |
| Backlog lowers the weight | 2.32, 9+4 | 2.36, 23+2 | 2.40, 6+2 | 1.59, 0+0 | 0.42% | 0.86% | 0 |
| Promotion | 2.61, 10+4 | 2.61, 13+6 | 2.27, 6+1 | 1.58, 0+0 | 0.63% | 1.04% | 1 |
| `PreemptionDelay` | 2.31, 10+2 | 2.58, 17+1 | 2.26, 6+0 | 1.59, 0+0 | 0.41% | 0.58% | 0 |
| Long pre-roll to the fastest worker | 2.38, 10+1 | 2.52, 10+0 | 2.45, 7+0 | 1.62, 0+0 | 0.45% | 0.59% | 3 |
| `StragglerHorizon` | 2.38, 5+3 | 2.72, 12+7 | 2.29, 7+0 | 1.58, 0+0 | 0.56% | 0.63% | 0 |
| Duplicate of the first part | 2.55, 10+4 | 2.54, 11+4 | 2.29, 6+0 | 1.62, 0+0 | 0.38% | 0.63% | 1 |
| Takeover | 2.51, 10+0 | 2.68, 18+4 | 2.59, 8+2 | 1.60, 0+0 | 0.33% | 0.63% | 1 |

**Deleted** are the four rules in bold, and the rescan after a title's first cost sample. Disabled together with two more, on other seeds, they left the p99 on
100 workers at 2.19 s, and the late waits of the first 15 s went from 68 to 57 in 8 runs.

**Rules without an effect here, which stay:**

- Five burst rules were deleted first, on the evidence of these scenarios, and came back. Without them 7 of the 10 regression seeds of
  `TestNoSegmentIsLateBelowCapacity` were late. The benchmark's workloads have no burst at the limit of P4.
- The overrun, the lasting peak and the minimum run length act only in states that these traces lack. `internal/bench/policy` has a test for each state.
- No trace here has a source that is slower than playback, which the lead of a run is for.
- Replacing the grace of an overload by the minimum weight lowered the played load from 0.922 to 0.889.

The rules for failures, scans, pacing, saturation and fairness were not ablated. Each has a unit test, and the simulator lacks most of their causes.

## The reserve of a long pause

Better cost estimates admitted one more session while fast viewers paused for 45 s. Those then rebuffered 35% instead of 24%: the old estimates had
been 3% too high. The cause was that a pause of over 30 s gave away the whole capacity. The reserve now falls as 30 s / (30 s + pause), which gives 14%.
