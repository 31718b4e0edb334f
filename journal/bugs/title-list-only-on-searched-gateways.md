# The restart of one gateway repeated the whole scan

- **Found by** a tester (a model) of connectors, on real processes.
- **Symptom:** all searches went to the gateway that lists, as behind deploy/nginx.conf. After its restart, both gateways answered `busy` and listed the bucket again.
- **Cause:** a gateway copied the list only once it was searched itself.
- **Fix:** it copies the list as soon as a ping shows that another gateway has one.
- **Cost:** every gateway then holds the list, within its limit of an eighth of the memory.
- **Test:** `TestGatewayWithoutSearchesKeepsACopyOfTheList` in internal/gateway/peercache.
