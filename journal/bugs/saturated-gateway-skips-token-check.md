# A saturated gateway answered 200 without a token

- **Found by** an independent tester (a model) of suspected bugs.
- **Symptom:** statements without a token were told to wait, and each lengthened the retry delay of real viewers.
- **Cause:** the listener defers statements before net/http and before authentication. A wrong method also got its 405 before the token was
  checked.
- **Fix:** the listener defers only a statement whose token covers its title, and passes the others on. Every route authenticates first.
- **Cost:** parsing and one HMAC for each deferred statement; not measured.
- **Test:** `TestSaturatedListenerDefersOnlyAuthorizedStatements` in internal/gateway, which needs no load, and
  `TestEveryRouteChecksTheToken`.
