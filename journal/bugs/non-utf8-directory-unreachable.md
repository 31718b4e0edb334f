# A directory with a Latin-1 name could not be browsed

- **Found by** an independent tester (a model) of clients.
- **Symptom:** its listed name selected an empty page, so `warm` of its parent would skip it too.
- **Cause:** JSON replaces each invalid byte by U+FFFD.
- **Fix:** `directories` has U+FFFD and two hexadecimal digits for such a byte, and `directory` reverses that. Matching after the
  replacement was rejected, because it merges names that differ only in such bytes.
- **Cost:** such a name shows the two digits.
- **Test:** `TestEveryListedDirectoryCanBeBrowsed` in internal/gateway/httpapi.
