# Viewers who had left silently made others wait

- **Found by** an independent tester (a model) of promises.
- **Symptom:** at 75% load, with viewers who watched 2.2 s and sent no DELETE, 127 of 168 waited over 3 s.
- **Cause:** a session was charged its playback rate until its demand expired, 10 s after the last statement, but causes no must work in that time.
- **Fix:** a playing viewer whose must window is ready is not charged from 4 s after its statement, or from 1.5 times its longest
  interval between statements. Its work keeps its rank, and its next statement restores the charge.
- **Rejected:** sending such demand as a pause, which would delay the look-ahead of clients that restate rarely, and keep a reserve.
- **Cost:** a client that restates every 5 to 10 s is not charged for the end of its first interval.
- **Tests:** `TestViewersWhoVanishKeepNobodyWaiting` in internal/bench/policy, and `TestASessionIsChargedUntilItMissesAStatement` in internal/scheduler/dispatch.
