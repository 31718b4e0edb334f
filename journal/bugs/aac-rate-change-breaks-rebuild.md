# The detection of AAC rate changes could make a stored digest unplayable

- **Found by** a reviewer (a model), by reading 68fadbe7. No release had it.
- **Symptom:** with `--original-digest-only`, a segment that 15d1f199 accepted across a change of the sample rate, and in which it had corrected jitter, matched no rebuild.
- **Cause:** the rebuild shares `ReadFrames` with new copies, and that now times such frames differently.
- **Fix:** a third mode of the rebuild, which looks for no change of the rate.
- **Test:** `TestSegmentThatWasStoredAcrossAChangeOfTheAACRateIsRebuilt`. Its first two versions passed without the fix, because the verbatim mode had the same bytes.
