# nginx labelled a protected title's segments `public`

- **Found by** an independent tester (a model).
- **Symptoms:** after a public directory was protected, each authorized viewer refilled a CDN with plaintext that it then served without a token.
- **Cause:** a cache hit replayed the stored `Cache-Control`.
- **Fix:** the authorization states the current value in `Playhead-Cache-Control`, from the function that segment responses use, and `deploy/nginx.conf` sends that.
- **Cost:** operators must install the new `deploy/nginx.conf`. With it, a hit that an older gateway authorizes is `no-store`.
- **Tests:** `TestNginxLabelsACachedSegmentByTheTitlesCurrentProtection`.
