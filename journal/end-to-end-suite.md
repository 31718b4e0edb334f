# Chance failures and the duration of the end-to-end suite

## Failures
The suite ran on cores that other work shared, with up to seven runnable threads for each, and with four tests at a time on eight cores.

| Test | Cause | Change |
|---|---|---|
| `TestLongReplacementIsReadyInTime` | [Two parts instead of four](bugs/long-replacement-is-late.md) | The planner |
| `TestBrowsersPresentTheExactFramesOfOriginals` | [A gap in the segment list of hls.js](bugs/seek-to-second-segment-never-ends.md) | The player |
| The planted bug `restore-skips-sync` | The first segments took 3.4 s, and the backup began before them. By that timeline, the restore had no shard to lose | The first fault of a chaos run waits for three segments |
| The scenario `reuse-id` | `store add` refused a node that had not contacted the members 3 s after its start | It waits 10 s |
| `TestRemuxOfASupersededVersionIsGone` | A probe took over 8 s at the highest load | None |
| `TestTimingPromisesHoldUnderFaults` | A node waited 17 s for a core, in one run beside foreign encodes. Otherwise viewers waited at most 1.5 s | None: it needs idle cores |
| None, found by reading | Another socket could take the ephemeral port that was chosen for nginx or Prometheus | Package freeport reserves it |

## Duration
The gains are sums of the durations in one run, and were not timed on an idle machine.

| Change | Serial time removed |
|---|---|
| Eight tests were serial only because they call `t.Setenv`. Each now runs in a parallel child process | 133 s, of which an eighth returns in the parallel stage |
| Three tests of failovers with the fake encoder run beside the timed chaos runs | 64 s |

`TestBrowserPlaysTheDemo` takes 61 to 67 s with a warm build cache. It is the first to compile with `-trimpath` and without cgo.
The browser tests that play in real time stay serial.
