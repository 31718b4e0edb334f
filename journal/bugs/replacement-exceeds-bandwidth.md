# Encodes beside an original exceeded their BANDWIDTH

**Found by** an independent tester (a model) of the encoder, for replacements. The developers (models) had recorded the lowest rendition as a limit.

**Symptom.** Replacements in an original had 2.3 Mbit/s against a declared 1.17. On a running cluster, 360p of noisy video had 1,113 kbit/s against 665.

**Cause.** A replacement was capped like the highest rendition. Beside a low-rate original, 360p declares just under the original's peak, but kept its cap of 800 kbit/s.

**Fix.** Both encodes take their rate and their buffer from the declared peak, such that a segment which drains the buffer stays within it.
The tester's replacements now have 0.72 Mbit/s. The gateway and the encoder share the rule for the lowest rendition.

No encode is limited to under 440 kbit/s, so 360p still reached 281 against a declared 116 kbit/s. An original now declares at least 440 kbit/s, the bound
of its replacements, and 360p just under that, so players still prefer the original. Segments that earlier releases have stored keep their size until a purge.

**Rejected.** Enforcing a lower peak. At 116 kbit/s, a keyframe of 360p would have at most 13 kB, also in `encoded.m3u8`.

**Audio.** Four signals that alternate between a quiet tone and noise reached 214 kbit/s in one segment, and 181 in two. RFC 8216 measures at least half
of the target duration of 6 s, so the declared 192 held.

**Cost.** Replacements, and 360p beside an original whose peak is under 1.76 Mbit/s, get fewer bits where their content is complex. Their quality was not measured.
On a link under 440 kbit/s, a player that ignores `AVERAGE-BANDWIDTH` can choose 360p over a smaller original.

**Test.** TestEncodesStayWithinThePeakOfTheOriginal.
