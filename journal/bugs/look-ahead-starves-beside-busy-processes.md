# Encodes starved beside busy processes

- **Found by** repeated runs of `TestBrowserPlaysTheDemo` on 4 cores, beside compilers and simulations. 2 of 4 had a stall.
- **Symptom:** beside 4 busy loops on those cores, 3 of 3 plays stalled after a cold seek, 2 to 4 times each. The fourth segment took 4.7 s.
- **Cause:** must encodes ran at niceness 10 and soon encodes at 14, so they got 10% and 4% of a shared core.
  A run keeps its niceness when its segments enter the must window, because an unprivileged process cannot lower it.
- **Fix:** they run at 2 and 4. In the same set-up, none of 4 plays stalled, and no segment took over 1.1 s.
- **Failed attempt:** raising only the priority of must encodes left stalls in 5 of 6 plays.
- **Cost:** look-ahead takes more CPU from other processes, such as a second worker with a seek on the same machine.
  Background encodes keep 14, and a worker on one core keeps 19.
- **Test:** `TestEncodesForPlaybackKeepAQuarterOfACoreBesideABusyProcess` in internal/encoder/ffmpeg/transcode.
