# A store outage turned the full probe into a sampled one

Found by an independent tester (a model) of suspected bugs. With the store paused for 9 s, a title that was known to inherit a PPS got a
sampled probe, and a seek had 15 dB PSNR.

**Cause.** `probeFile` ignored the error of reading the previous generation's marker. `rejectCopy` did the same.

**Fix.** Both use `Guard.HasSupersessionCause`, which fails unless each earlier marker is read, absent or purged. It reads all
earlier generations, so a later supersession for another cause keeps the full probe.

**Cost.** One store read for each earlier generation, in each probe.

**Test.** `TestProbeIsSampledOnlyIfNoGenerationAskedForAFullOne`.
