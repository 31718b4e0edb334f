# A revocation in Windows-1252 was ignored

- **Found by** an independent tester (a model).
- **Symptoms:** `sub josé` had no effect and raised no fault. So did a decomposed accent, and typographic quotes.
- **Cause:** the bytes of a line were compared with the claim, whatever they were.
- **Fix:** a value that is not UTF-8 is an invalid line, which is a fault, or at start an error. Its code page cannot be known. Both normal forms of a value are revoked, and typographic quotes count as quotes.
- **Tests:** `TestRevocationOfAnotherSpellingAppliesOrIsAnError`.
