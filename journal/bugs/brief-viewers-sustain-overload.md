# Brief viewers sustained an overload at 75% load (partly open)

- **Found by** a check of [bug-vanished-viewers-block-admission](vanished-viewers-block-admission.md). Its reproduction failed in 1 of 4
  runs on a shared machine, with 81 of 168 viewers late. Any overload was permanent in that workload; what started that one is unknown.
- **Symptom:** on 4 workers, 3.75 viewers a second each watch 2.2 s. After all workers paused for 7 s, 63 sessions still waited 30 s later.
  In simulation the queue never ended.
- **Cause:** the margins of an overload assume that sessions stay: a reserve, 3 s before freed capacity is reused, and the load of seeks.
  Look-ahead that nobody would play also made the queue lag, which stops admissions. So fewer sessions were admitted than arrived.
- **Fix:** while a scheduler's admitted sessions are all replaced within 10 or 30 s, those margins do not apply, and the backlog of must work paces admissions.
- **Second fix:** each scheduler judged only its own sessions. Once one admitted brief sessions, their look-ahead kept the queue lagging, and the other
  admitted nobody for over 20 s. Under overload, the turnover of all schedulers now counts too. 30 s after the outage, 14 sessions waited
  instead of 41 to 43, and 92% of the slot time went to must work instead of 54%. `TestBriefSessionsOfOneSchedulerDoNotStarveAnother`.
- **Open:** the queue now shrinks, from 18 sessions 5 s after the outage to 12 after 30 s and none after 80 s. In a run of 41 s the workers were busy throughout,
  90% of the time with must work. On that loaded machine a viewer cost about 0.93 s instead of 0.8 s, which leaves little to drain the queue:
  the 26 viewers of the outage need 24 s of work, and 0.5 of a slot is spare, so no order serves them all within 47 s. At 0.8 s the bound is 21 s, which the script's 30 s allow.
  On a heavily loaded machine, five later runs had 16 to 38 waiting sessions after 30 s. No further fix was tried.
- **Failed attempts:** freeing the charge of a silent session at once changed nothing. Without only the reserve and the 3 s, batches of admissions kept
  the queue lagging. Subtracting revocations from `Totals.Admitted` let two schedulers each fill the capacity, so turnover has its own counter.
- **Cost:** if long sessions follow brief ones, they are admitted up to 95% without a margin for seeks. Not measured.
- **Test:** `TestBriefViewersDoNotSustainAnOverload` in internal/bench/policy. `brief_viewers_sustain_overload` shows what is open.
