# A claim named `Scope` granted operator access

- **Found by** an independent tester (a model).
- **Symptoms:** a provider's attribute `Scope`, `Directory` or `Sub` granted access or hid a revocation. A token with only `ISS`, `AUD` and `EXP` was valid. A `crit` header was ignored.
- **Cause:** `encoding/json` matches the fields of a struct without regard to case, and the last member wins.
- **Fix:** claims, and the entries of a key set, are decoded by their exact names. A token with `crit` is refused, because no extension is supported.
- **Cost:** a backend that wrote its claims in another case, against the documents, must correct them.
- **Tests:** `TestClaimNamesAreCaseSensitive`, `TestTokenWithACriticalExtensionIsRefused`.
