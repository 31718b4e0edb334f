# Undiagnosed: ready segments answer 410 after a restore and the loss of most disks

- **Found by** a developer (a model), with `playhead-bench chaos --scenario random-operator --seed 2011112`, in one run.
- **Symptom:** after a restore, the return of a lost node and a destroyed majority, the checker reported 29 violations of P1 and 302 of P5.
  The printed ones are originals that answer 410 `version_gone`.
- **Cause:** unknown. After such a loss, old URLs serve only the segments that survived, so either the product or the checker's list of those is wrong.
- No fix was tried, and there is no test.
