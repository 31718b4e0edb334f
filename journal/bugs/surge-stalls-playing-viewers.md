# A surge on one gateway stalled the viewers who were already playing (partly open)

- **Found by** an independent tester (a model) of heavy load (`stock_surge_stalls_playing_viewers`), and in saturation.md.
- **Symptom:** 18,000 stock players stalled up to 134 of 800 earlier viewers, for up to 12 s.
- **Cause:** two queues without priorities. The sessions that started before the delay showed filled their buffers as fast as they could,
  in the same run queue as everything else. That delay made playing viewers open connections, which waited behind those of the surge.
- **Fix:** during a congestion, the segment requests of recent sessions wait outside the run queue, and 16 for each core run in one pass
  through it. That wait limits new sessions too. The connection filters pass started sessions first, and hold more of the others.
- **Cost:** fewer sessions of a surge start: the scaled case below served 600 to 750 segments a second instead of about 1,100. A saturated
  gateway can hold a quarter of its open files in unread connections, instead of 1,024.
- **Test:** `TestOnlyRecentSessionsWaitForATurnAndOnlyInACongestion`, `TestWaitForATurnLimitsTheStartOfSessions` and
  `TestSaturatedListenerAcceptsStartedSessionsBeforeASurge`.

All runs had three cores of a busy machine, so the tester's case was scaled: a gateway with about 0.19 cores, 150 kB segments,
400 earlier viewers and 4,200 stock players.

| Variant | Earlier viewers that stalled, in each run | Longest wait, s |
|---|---|---|
| Before | 189 | 9.8 |
| Only the queue for recent sessions, with either threshold for suspension | 0, 299, 0, 276, 76 | 2.6 to 6.2 |
| **With the order of connections** | 0, 0 | 1.0, 2.2 |

**At full size,** the tester's case passed once on 70ad514, on 32 partly busy cores: none of the 800 stalled. On four cores, which the gateway shared with the load generators, the tester's case stalled 16 and 794 of the 800
earlier viewers, and 283 and 799 after [the next change](saturated-gateway-rebuffers.md). In traces, those 800 alone saturated the gateway
while they arrived, so they counted as part of the surge. With 300 earlier viewers and the same 18,000 stock players, none stalled in either version.

Viewers that start during the surge are suspended when the gateway has started too many, and count as rebuffering.
`BenchmarkSaturation` at three times the capacity, one run each:

| Variant | 1,000 cold viewers: rebuffering; timeouts | 1,600 viewers of 5 titles |
|---|---|---|
| Before | 7.8%; 1,152 | Not run |
| The queue, whose wait suspends sessions like that for the CPU | 5.4%; 43 | Not run |
| Its wait counts a quarter | 2.3%; 0 | 5.3%; 626 |
| With the order of connections (chosen) | Not run | 5.4%; 29 |

A later run of the last case, on four cores, had 9.8% and 188. Its worst 5 s of the surge delivered 436 segments a second, against a best of 805, and
delivery afterwards was 0.93 of normal.
