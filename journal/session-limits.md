# One viewer's share for each session

## Problem

The caps on windows bound one statement, but not a sequence of them. A session that claims rate 4 and seeks every second asks for
9 must segments a second, 18 times what a viewer plays. A session without statements can open scattered requests that each look
like a seek, or report an empty buffer through CMCD.

## Options

| Option | Why not |
|---|---|
| Limit requests per second, answer 429 | One statement every 2 s is enough to do harm, and hls.js treats 429 as final |
| A token for each new must segment | Scrubbing at 10 seeks a second empties the bucket, although demand that is replaced after 100 ms costs almost nothing. The viewer's last seek would then be late |
| Leave it to the scheduler's quota | That is per demand ID, and starts afresh on another shard or for each held request |
| Charge the movement of the playhead | Chosen: one rule covers statements, request history and CMCD |

Playback costs 1 s per second at any rate. A seek costs 4 s, but at most four times the time since the previous seek. The bucket leaks
1.5 s per second and holds 30 s. Above that, only the segment under the playhead is must, which is one slot per track. Nothing
is refused: other held requests become soon demand at the 60 s horizon, so an idle cluster still serves them at once.
A seek while three requests of the same track kind are open fills the bucket immediately.

## Measurements

`go test ./e2e -run '^$' -bench GatewayFlood -benchtime 40s`: 4 slots, 1 s cost, one viewer making consecutive cold
seeks (40 to 55 of them), on a shared machine. One run for each column.

| Flood | Median / maximum wait, seek costs 4 s | Seek costs 8 s at rate 4 |
|---|---|---|
| None | 1.00 / 1.22 s | 1.04 / 1.21 s |
| A new title every 2 s, rate 16, whole title as must | 1.89 / 2.92 s | 1.07 / 2.89 s |
| 50 concurrent scattered requests in one session, `bl=0` | 1.07 / 1.68 s | 1.07 / 1.33 s |
| The same without a session (control) | No success in 2 minutes | 5 of 6 requests timed out |

With a flat charge, the false rate took 52 s to fill the bucket, so seeks now cost more above rate 2. The maximum that remains
is consistent with the first 10 s, in which the session cannot be told from a viewer who seeks at rate 4.

## Bugs found on the way

- The leak was applied before the charge, so 36 s of playback between two requests throttled an honest player.
- A far deadline is expressed as a playhead 60 s before the segment. That position was clamped at zero, so 60 requests for
  the openings of 60 titles were all due at once. The position may now be negative.

## Limit

The interface makes every sessionless request must demand, and a client can invent session IDs. A limit per user belongs in
the proxy in front, which knows who the user is.
