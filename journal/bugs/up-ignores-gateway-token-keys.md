# `up` served without the tokens that the config file's `gateway` section required

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom:** on loopback, as behind a local proxy, a request without a token got 200.
- **Cause:** a section applies to one command, and `up` gives its nodes no config file.
- **Fix:** `up` takes `token-keys` from that section if nothing else sets the flag. Applying all of the roles' sections was rejected: a trial
  of `up` beside a cluster's config file would get that cluster's cold tier.
- **The first fix was too narrow,** as a recheck by a tester (a model) showed: it took the keys without `revoked-tokens`, so revoked tokens played. A section with only `token-jwks` still
  gave an open gateway. `up` now takes every setting that restricts access, and warns of each other one that it ignores. `public-directories` is among those, since it opens titles.
- **Cost:** such a trial needs tokens, or empty values for those flags.
- **Tests:** `TestUpRequiresTheTokensOfTheGatewaySection` in e2e, and `TestUpAppliesTheAccessSettingsOfTheGatewaySectionAndWarnsOfOthers`.
