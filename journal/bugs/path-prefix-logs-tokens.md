# The documented nginx location for a path prefix logged tokens

- **Found by** an independent tester (a model) who followed the documents.
- **Symptoms:** one short play wrote 16 lines with its token to Debian's `access.log`. Gateways saw the proxy as every client.
- **Cause:** the location inherited both logs, and set no `X-Forwarded-For`. No test ran it.
- **Fix:** it turns both logs off, and sets the header.
- **Tests:** `TestDocumentedPathPrefixLogsNoToken` runs the text of docs/deployment.md.
