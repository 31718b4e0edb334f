# `up` served without the tokens that the config file's `gateway` section required

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom:** on loopback, as behind a local proxy, a request without a token got 200.
- **Cause:** a section applies to one command, and `up` gives its nodes no config file.
- **Fix:** `up` takes `token-keys` from that section if nothing else sets the flag. Applying all of the roles' sections was rejected: a trial
  of `up` beside a cluster's config file would get that cluster's cold tier.
- **Cost:** such a trial needs tokens, or `--token-keys=""`.
- **Test:** `TestUpRequiresTheTokensOfTheGatewaySection` in e2e.
