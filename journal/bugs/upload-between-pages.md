# An upload to S3 between two pages repeated titles

- **Found by** an independent tester (a model).
- **Cause:** a listing skipped names up to the cursor's only in the cursor's own page of S3. Uploads move those names to the next.
- **Fix:** later pages skip them too.
- **Wrong guess:** comparing bytes alone would omit titles. Some servers order `a/` before `a.mp4`, so a later page skips a name only if it precedes the cursor in both orders.
- **Limit:** if the cursor is the directory `a/` and uploads move `a.mp4` to the next page, that title is listed twice. The response does not show the server's order, and a repetition loses nothing.
- **Tests:** `TestUploadsBetweenPagesRepeatAndOmitNoName`.
