# Tokens in nginx's error log at `crit`

- **Found by** a model that read the journal's limits: an earlier check had provoked no such error.
- **Try:** real gateways with tokens behind deploy/nginx.conf, with a truncated cache file, and then a file in place of the cache directory.
  No log had the token. Without the line `error_log /dev/null emerg`, the same requests wrote it three times.
- **Result:** it does not occur with the shipped file.
- **Test:** `TestNginxDisclosesNeitherThroughputNorTokens` in e2e.
