# `rekey` dropped an escrow recipient if a key was given twice

- **Found by** an independent tester (a model) of sources.
- **Symptom:** exit 0, and the escrow key no longer opened the manifest.
- **Cause:** the guard compared counts of lists with duplicates.
- **Fix:** it tries each stanza with each identity, and compares those that none opens with the distinct recipients that have no
  identity.
- **Cost:** not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/other_recipient` in e2e.
