# Playback did not preempt the second read of a pass

- **Found by** a tester (a model), before any release had it.
- **Symptom:** while a pass checked a gained HEVC original, it sent about 300 requests in the 4 s after viewers had taken its slot.
- **Cause:** a pass waited for its slot only in its reports of progress, which only the sequential read makes.
- **Fix:** the file that the pass reads does the waiting, so every read yields to claims and to remuxes.
- **Cost:** none measured.
- **Test:** `TestEveryReadOfASuspendedPassWaits`.
