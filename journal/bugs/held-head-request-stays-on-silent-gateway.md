# Behind nginx, a held HEAD request stayed on a silent gateway

- **Found by** an independent tester (a model).
- **Symptoms:** it was answered after 95 s, while a GET left the gateway after about 2 s.
- **Cause:** with its cache on, nginx sends HEAD as GET, but the subrequests that wait keep the method. They found no request, so the polls were spent after 4 s.
- **Fix:** a wait with HEAD also finds the request with GET. Polls still need the same method: otherwise nginx could cache the empty body of a handler that began with HEAD.
- **Tests:** `TestWaitOfAHeadRequestFindsItsPollThatNginxHasConverted`.
