# nginx answered ranges and conditions against RFC 9110

- **Found by** a tester (a model), who compared the responses of deploy/nginx.conf with the gateway's.
- **Symptom:** 630 of 1,836 responses differed, in a matrix of methods, ranges and conditions on cache hits and misses.

  | Request | Gateway | nginx |
  |---|---|---|
  | HEAD with `Range` | 200 | 206 or 416 |
  | `If-Unmodified-Since`, which a resource without a date ignores | 200 | 412 |
  | A matching `If-None-Match` with `If-Modified-Since` | 304 | 200 |
  | A 64-bit range end, or an empty list element | 206 | 416 |
  | A failed `If-Match`, or a range past the end | A problem document with `no-store` | HTML without it |

- **Cause:** while its cache is on, nginx removes these headers from the upstream request and evaluates them itself, on a miss too.
- **Fix:** the cache is on only for requests that nginx cannot answer with an error: no range, or one prefix or suffix, with `If-Range`, and with
  `If-None-Match` or `If-Modified-Since`. The gateway answers all others. That also replaces the special case for the CORS headers of nginx's own 416.
- **Rejected** without a run: `error_page 416`, because the headers of the cached segment would remain in the response.
- **Cost:** a range that starts after the first byte is served by a gateway. Playlists have no byte ranges, so players send none.
  Operators must install the new nginx.conf.
- **Limit:** nginx's parser refuses two lines of `If-Match` or of `If-None-Match` with 400, before any configuration applies. docs/deployment.md says so.
- **Test:** `TestNginxAnswersRangesAndConditionsAsTheGateway`. The mock gateway of `TestNginxSendsTheCurrentCORSHeadersWithCachedSegments` now answers the range itself.
