# `sub ada bob` revoked neither name

- **Found by** an independent tester (a model), from the code.
- **Cause:** the rest of a line is one value, because a subject can contain spaces.
- **Fix:** without quotes, the line revokes the whole value and each of its words. `sub adasub bob`, which `echo >>` makes of a file without a final newline, also counts as both lines.
- **Options:** calling the line invalid would stop a gateway whose file has `sub Ada Lovelace`, which worked. Revoking too much is visible and is undone by quotes; revoking too little is neither.
- **Cost:** `sub Ada Lovelace` now also revokes a subject `Ada`.
- **Tests:** `TestUnquotedRevocationWithSpacesCoversEachReading`, `TestRevocationThatIsAppendedToAnUnterminatedLineKeepsBoth`.
