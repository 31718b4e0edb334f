# A secret given instead of its path reached the log

- **Found by** an independent tester (a model) of sources.
- **Symptom:** `PLAYHEAD_IDENTITY=AGE-SECRET-KEY-1...` gave `open AGE-SECRET-KEY-1...: no such file`.
- **Cause:** errors quoted the path.
- **Fix:** before any command runs, each argument and flag is checked for generated keys, PEM keys and tokens. The path of a key
  file is also refused, unquoted, if it is missing and has the form of an AES key or a long text.
- **Cost:** the error for a missing key file with a name of 32 characters and no extension omits that name.
- **Test:** `TestSecretGivenAsPathIsNotPrinted` in e2e.
