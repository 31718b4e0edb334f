# Valid ranges, conditions and queries got wrong answers

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a second `If-Match` or `If-None-Match` line was ignored, a 64-bit range end gave 416, `-0` gave an empty part, 20,000 bytes
  of headers passed, and `name=a;b.mp4` listed the whole catalog.
- **Cause:** `http.ServeContent` reads one line and int64 positions, net/http adds 4 KiB to its header limit, and `URL.Query` drops a
  parameter that it cannot parse.
- **Fix:** the gateway joins the lines, normalizes the ranges, subtracts the 4 KiB, and reads `;` and a lone `%` as themselves, as browsers
  do.
- **Cost:** headers of 16 to 20 KiB now get the documented 431.
- **Test:** `TestRangesAndConditionals`, `TestQueryKeepsSemicolonsAndPercentSigns` and `TestHeadersAreLimitedTo16KiB`.
