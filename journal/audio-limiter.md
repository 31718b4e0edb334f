# The level of multichannel masters

A stereo programme in an 8-channel IMX master played 12.9 dB too quietly, because the gains were divided by their sum so that no mix could clip.

| Option | Result |
|---|---|
| Find silent channels in the probe | A sample proves nothing: a channel that starts later would clip, or be lost. Not built |
| Measure each job's audio | The level would jump between segments, and depend on the length of a run. Not built |
| Play only the first pair | Loses the dialogue of discrete 5.1. Not built |
| Unity gains and a waveshaper | Stateless, but it distorts for as long as several channels are loud. Not built |
| Unity gains and ffmpeg's `alimiter` | Its release depends on all earlier input, so jobs would disagree at their boundary. Not built |
| **Unity gains and a limiter with a finite window** | Chosen |

The gain at a packet boundary is the mean, over 7 windows of 8 packets that include both neighbours, of the gain that each window's peak needs. It is interpolated
within a packet, so no sample exceeds -1 dBFS. A job decodes 8 more packets (171 ms) on each side, and so computes the gains of any other job. The mix already passed through Go
for mono streams; limited tracks take that path, which costs a second process and delays a run's first segment until the run is decoded.

It applies to mixes by `Audio.Gains` whose sum can exceed 1, and to plain PCM, FLAC and ALAC with a declared surround layout, since muxers write "7.1" for any eight channels.
Lossy and disc surround keeps ffmpeg's scaled downmix: its layout is real, and those titles keep their versions, unless [only two channels are used](bugs/stereo-in-surround-is-quiet.md). `Audio.IsLimited` shows the change in the probe.

The cost: a master that repeats its programme on several pairs is louder than before, up to the limiter. `TestMasterKeepsItsLevelAndDoesNotClip` checks the level, the peak, the
absence of clipping and the equality of one job and two, with a burst on all other channels across a boundary.
