# Costly segments ran whole in a busy cluster, and were late (partly open)

- **Found by** listing the encodes of every late segment of `TestNoSegmentIsLateJustBelowCapacity`. All figures are simulated `scatter` at load 0.89 on `resident` workers, unless they say otherwise.
- **Symptom:** about 6 late waits in 150 s on 100 workers, and 1 or 2 more while the viewers arrive.
- **Cause:** nearly all were 1080p segments that started at once, and took 2.8 to 5 s in one claim. A backlog raises the wait target to 3 s, with no margin for an overrun.
- **Fix:** below 92% load, the partition also counts the lateness at twice the estimate, for the cost above 1.3 times that of a usual segment.
- **Result:** 32 traces that were not used for tuning have 103 late waits instead of 210, and 27 instead of 46 during the arrivals. The seek p99 is 2.19 s instead of 2.47 s. It was not measured on machines.
- **Cost:** more parts. The played load is unchanged. On 4 workers, 100 traces have 157 late waits during the arrivals instead of 143, and 203 later either way.
  With `--hardware ffmpeg` at 0.85, 8 traces have 22 instead of 15, and 1 later instead of none.
- **Open on 100 workers:** most remaining ones are playback segments that started without slack and overran. The model draws each encode's time at random, so only spare slots can cover them.
- **Open on 3 or 4 workers:** most late segments wait for a slot, because a seek needs three or four. Half of the late waits on 4 workers begin in burst overload.
  In the worst of 120 overloads of 3 workers, which rebuffers 10%, sessions were admitted at an estimated 80% load, and cost 110% once they had been timed.
- **Test:** seed 30081 of `TestNoSegmentIsLateBelowCapacity`. The README lists those that are expected to fail.

| Failed attempt | Result |
|---|---|
| The same for segments of any cost | With `--hardware ffmpeg` at 0.85, 205 late waits in 8 traces instead of none |
| The same at 1.6 times the estimate | 62 late waits in 16 traces instead of 66 |
| The same only after a play or seek | 152 in 32 traces instead of 163, where the fix has 92 |
| Also hedge an overrunning encode 1.2 to 1.8 s into its deadline | 114 to 235 in those traces |
| Two parts for any such segment on 4 workers | 55 of 100 traces have a late wait instead of 82, but there are 430 late waits instead of 360 |
| Two parts for such segments on 3 overloaded workers, or only for the first after a seek | 67 or 76 of 120 `arrivals` traces rebuffer over 1%, instead of 15 |
