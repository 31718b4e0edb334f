# A removed key of the identity provider stayed valid

- **Found by** an independent tester (a model), in four scripts.
- **Symptoms:** after the provider answered `{"keys": []}`, or added one entry with a wrong `x5t`, tokens of a removed key got 200 for good, and status was healthy.
  Valid tokens got 401 if another entry with their `kid` came first. A token with an unknown `kid` waited 2 s for the library's rate limiter, so nginx marked the gateway as failed.
- **Cause:** the storage of `jwkset` and `keyfunc` decided what a key set is. It discards a whole set for one entry, keeps one key for each ID, and cannot tell an empty array from a missing one.
- **Fix:** one loop fetches the set. Any `keys` array replaces the keys. Each entry is read alone, from the members that verification needs, and is skipped if it is unusable or
  its `use` or `key_ops` is not for signatures. Every matching key is tried. A request waits only for a fetch that is running, and only until its own deadline; it then gets `busy`, not 401.
  A set that is unreadable for 2 minutes, or has no usable key, is a fault.
- **Also found:** a refresh of 10 s and the cache of grants added up to 130 s, above the promised 120, so that cache now lasts 50 s. After a pause of the process, requests used
  the old keys before the refresh ran. With the new fault, an outage of the provider makes all gateways unhealthy, which would have switched off the isolation of a gateway without its source:
  `newSourceLinkCheck` now counts every gateway whose fault is not about the source.
- **Cost:** a token's signature is checked every 50 s instead of 60. An unknown `kid` in the last 2 s before the next permitted fetch is refused instead of held.
- **Tests:** `TestRemovedKeyEndsWhateverElseTheKeySetHolds`, `TestEachEntryOfAKeyIDIsTriedIfItIsForSignatures`, `TestUnknownKeyWaitsOnlyUntilTheDeadline`, `TestKeySetThatCannotBeRefreshedIsAFault`,
  `TestKeySetIsRefreshedBeforeTheFirstAnswerAfterAPause`, `TestGatewayWithAnotherFaultShowsThatTheSourceIsReadable`.
