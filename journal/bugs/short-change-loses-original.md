# A sealed title with a short change of parameter sets lost its original

Found by `TestBrowsersPlayEveryFormatOfOriginal` in CI: no player started `inherited-pps.playhead`. The load on the machine played no part.

**Cause.** Since [the probe searches sealed titles](inherited-parameter-sets.md), it finds the two GOPs with another PPS, and any known change
refused the original. `original.m3u8` answered 404 for a title that 97a6821 played correctly with two replacements.

**Fix.** A known change keeps the original if the keyframes that inherit other sets cover at most 12 s, and if the remux refuses each of their
segments from its own packets. The probe checks that with the remux's code. Remuxes are unchanged, so workers of 97a6821 build the same segments.
Plain titles with such a change gain an original.

**Cost.** The probe of such a title also reads those segments. A title with a longer change that the probe finds has only encoded
renditions, also if it is sealed, because replacements are not split across workers.

**Tests.** `TestOriginalWithInheritedSetsThatTheProbeFinds`, `TestNoOriginalIfARemuxWouldMissInheritedSets`, and the browser test.
