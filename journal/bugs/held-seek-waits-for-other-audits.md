# A held seek waited for the audits of other titles

Found by an independent tester (a model) of [the audit](inherited-parameter-sets.md), who saw a wait of 41 s.

**Cause.** An audit for which a job had waited kept one of four permits until its end, also after that job had gone.

**Fix.** An audit needs no permit while a job waits for it. Without a job it continues on one of two permits, or pauses, and ends after 10 s.
With twelve titles of 7 GB started in turn, the longest wait for the second segment fell from 2.4 s to 0.2 s.

**Cost.** An audit that has ended in this way starts from the first packet again for a later job.

**Test.** `TestHeldJobDoesNotWaitForTheAuditsOfOtherTitles`, in which the fifth title waited 17 s instead of 1 s.
