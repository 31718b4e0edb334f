# Copying AAC, and audio that cannot be copied

## Problem
Encoding AAC cost about 8% of a 720p viewer, although most sources hold AAC that plays. The copy beside originals had faults of its own:
it lost packets with irregular timestamps, passed on 5.1 frames in a stereo track, and ignored Matroska's CodecDelay.

## Where the copy is made
| Option | Result |
|---|---|
| Offer `original-audio-N` beside encoded video | Not built. `warm` skips it, digest-only mode does not store it, and `encoded.m3u8` would need a route to workers |
| A video claim also publishes the audio of its bytes | Added later: see below. Split and warm video still need the other path |
| A claim for `audio-N` copies instead of encoding | Chosen. URLs, demand and storage stay the same. The manifest holds the choice, so stored titles stay warm |

The claim reads the interleaved bytes from the workers that hold the chunk, not from S3.

One segment takes 8.5 ms instead of 206 ms (`BenchmarkAudioSegment`, one run on a loaded host). Most of that is a decode in the resident
encoder: a browser stops at a damaged frame that an encode conceals, and `encoded.m3u8` has nothing to fall back to. On 100 single-core
machines, audio claims were busy for 35 ms a segment before and 8 to 13 ms after (single runs; both include waits for the core).

## Copying within the video's claim
Audio claims read all interleaved bytes again, an estimated 1.3 of the read ratio, and lengthened a part on the same core by 35%. A claim for whole
video segments now names the session's missing audio, and its worker copies each audio segment when that video segment starts. Must windows keep
their own audio claims, because their video is split. In `TestVideoClaimsPublishTheSameAudioAsAudioClaims`, 3 of 15 audio segments are claimed.

| Option | Decision |
|---|---|
| A second lease on the same worker | Not built. It would have to follow each truncation, release, hedge and failure of the video's lease |
| Audio claims that follow the video's worker | Not built. They would share a core with whatever it runs next |
| Copying after the video segment | The store would report the video first, and the scheduler would claim the audio again |
| No lease, and copying before the video ends | Chosen. Audio that is missing when its video is ready gets a claim, which also reports any error |

## Irregular audio
- **Wrong guess:** that audio with gaps is rare enough to refuse. A looped 3-hour title was refused for 11 ms after 12 minutes. An encode
  also snaps frames to a grid, so the copy now does the same: a gap is silence, and an overlap drops a frame. That removed a pass over the index.
- **Jitter:** a median filter over 1 s, on each frame's offset from gapless audio, keeps steps and removes excursions. It needs no state
  from earlier segments, and margins are read only if a segment is irregular. Encodes get the corrected timestamps too.
- **Changes of channels:** ffmpeg rejects a 5.1 frame under a stereo configuration, so the encoded track was silent there. The first syntax
  element tells stereo from the rest, and a trial decode mono from 5.1. Each frame then gets an ADTS header. 5.1 frames of under 768 bytes
  in a mono track are not recognized.
