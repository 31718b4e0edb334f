# One call and one commit for a GOP and its audio

## Problem

At c36299b, copied audio was on the 2 s grid and each segment had its own call and key. A viewer of 4 s GOPs caused 0.96 commits a second,
so 50,000 viewers would need 48,000. Two thirds of those calls carried 4% of the bytes. Apple's authoring specification also
advises equal boundaries for audio and video, and LG states that its televisions need them.

## Decision

A new version cuts all copied audio at the segment starts of its video. The video and the default audio track form a *pair*: one object under a
track of its own, which holds both digests, and by default both bodies. URLs, playlists and responses stay separate for each track.

| Case | Handling |
|---|---|
| A stored version | It has no `PairedAudio`, and every later probe adopts that. Its grid, keys and bytes stay, for its missing segments too. A version that gains an original at an upgrade or index pass is not paired either, because two manifests of it can be in use at once |
| Audio of `encoded.m3u8` | `audio-N` stays on the grid, also where it holds the source's packets. It is a scheduled track, and schedulers know only the grid |
| Renditions beside an original | They share `original-audio-N`, as before, so a switch does not interrupt the audio. Such a viewer has the GOP remuxed too. Its source bytes are read anyway, and the remux costs about 1% of the encode |
| Further audio tracks | Same cuts, own keys and calls |
| Default audio that must be encoded | No pairs, and the other copied tracks stay on the grid |
| GOPs over 12 s | No pairs. A seek would wait for up to 300 s of audio |
| One of the two needs an encode, or is damaged | The pair is *split* |
| The two requests reach two gateways | Both are right, because the commit decides. Each gateway has both segments built, so the cost doubles |

## Splitting

A replacement is a claim, which publishes under the segment's own key. So a segment has two possible keys, and exactly one may ever count.
The write-once pair decides: a pair without segments sends both to their own keys, and no gateway asks for an own key before it has seen such a pair.

Ready events name keys, not contents, and `ready_until_s` must not count a split pair. The worker therefore commits a marker in another track first.
If a split then loses the race against a whole pair, the marker only makes readiness too low for that index, until a gateway has fetched it.

Options that were rejected on paper:

| Option | Fault |
|---|---|
| The pair under the video's key | If the video needs an encode, the audio must wait for it to learn that it has its own key. A viewer who has stepped down to 360p would cause encodes of the original |
| The audio's own key wins if it exists | It can be committed after the pair was served, by a release with stricter checks. A URL would then have two bodies |
| Two conditional commits that exclude each other | A publish has one condition, and the comparison of source copies uses it |
| One command that writes two keys | It saves the commit, but not the 300 bytes that each key takes in the index of each node |
| Muxed segments | The prototype gained 0.1 ms for each MB, and alternative audio needs separate tracks anyway |

## Short and long segments

The checks of audio assumed 2 s. A segment of 0.5 s can lie wholly within a passage of displaced timestamps, and shows too few discontinuities
to reveal another sample rate. So a remux checks at least 2 s from the segment's start, and the limit of 4 discontinuities grows with a longer segment.

## Result

[remux-cost.md](remux-cost.md) has the measurements.
