# Brief viewers sustain an overload at 75% load (open)

- **Found by** a check of [bug-vanished-viewers-block-admission](bug-vanished-viewers-block-admission.md). Its reproduction failed in 1 of 4
  complete runs on a shared machine, with 81 of 168 viewers late. The trigger of that run is unknown.
- **Symptom:** on 4 workers, 3.75 viewers a second each watch 2.2 s. After all workers pause for 7 s, 63 sessions still wait 30 s later,
  or 22 if they leave with DELETE. Without the pause nobody waits.
- **Probable cause:** under overload, a session is charged as one that stays: with a reserve, and for 3 s after its end. Admissions come in
  batches, each of which makes the queue lag and stops further ones. So fewer sessions are admitted than arrive, with about 1.4 of 4 slots charged.
  The first in the queue have often left, which a scheduler learns only after 10 s.
- **Failed attempt:** freeing the charge of a silent session at once, instead of after 3 s, left 233 of 262 viewers late, against 232.
