# Known stops and freezes of stock players, tried again

**Found by** the developers (models), who had recorded each as a limit. Each was tried in Chromium against `playhead up`, once unless stated.

| Limit | Try | Result |
|---|---|---|
| Shaka stops for good if a segment takes too long | A cold seek in a title with one rendition, with the only worker paused for 40 s | With its defaults, 2 of 2 players stopped. With the [documented settings](../../docs/player.md#stock-players), 2 of 2 resumed |
| A late aligned segment freezes hls.js | A switch from an original with 8 s GOPs to cold 360p, and back | The longest freeze was 0.07 s, also with the worker paused for 3 s. With a pause of 10 s it was 3.4 s, and the switch back took 0.07 s |
| Shaka with `clearBuffer` freezes on a switch up | The same switches | 1.0 s down, and 2.8 s up |
| video.js plays on after a seek in an original of slides | 20 seeks after the end of a title with 2 fps, in the original and in a rendition | Each played on from its target, in both. video.js resumes at a seek after the end, whereas the test expected a paused frame |
| AVPlayer may abandon a cold segment | Not tried: it needs an Apple device | Unknown, as docs/tracks.md says |

Nothing was changed. Shaka's attempts and its timeout are the player's settings, so no response can outlast them. The freeze of hls.js needed an outage of
all workers, which P4 does not cover. That of `clearBuffer` is the wait for the source's next keyframe, and is documented.
