# A rendition at the size of the source

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

The ladder left out each step that would enlarge the picture. Widescreen PAL therefore played at 640x360, and 640x480 at 480x360.

| Option | Result |
|---|---|
| A track named by its height, such as `576p` | The ordinal of a track indexes the scheduler's costs, the offers and the store's keys. Programs that ask for `720p` would get nothing |
| Enlarge to the step | 56% more pixels for PAL, and no more detail |
| Give `360p` the source's size | It changes stored tracks, and leaves a slow link nothing |
| **The next step, at the source's size (chosen)** | The name is a bound, as `360p` already was for a small source. The player's menu and the height bounds of playlists use the real height |

The bit rate is interpolated by height between the two steps: 2.12 Mbit/s for 1024x576. It is not fitted to a quality measure.

## Stored titles
Keeping the old ladder for them would have needed a setting in each manifest. The new rendition changes no other track, so a version
gains it in its upgrade, as it gains an original. The rule for pictures that grow still counts only filled steps: it decides the description
of the video, and so the version. `TestStoredFilmsKeepTheirURLsAndGainRenditions` opens a store that c36299b wrote.

I first bounded every rendition by its real height. That changed what `min_height` and `max_height` select for small and slightly cropped sources.

## Cost
The work model interpolates `RenditionWork` at each rendition's pixel count, so 1024x576 counts as 0.83 of 720p for a typical source.
`playhead size` and the calibration encode the real renditions. Three single segments of synthetic PAL MPEG-2, three runs on shared cores,
with the start of the resident encoder, took 0.47 to 0.52 s of CPU each at 360p, and 0.43 to 0.57 s at 1024x576.
That noise hides the difference, so the interpolation is not confirmed by a measurement.
