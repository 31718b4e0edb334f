# A 404 from a proxy in front of S3 counted as the deletion of every title

- **Found by** an independent tester (a model) of the core.
- **Symptom:** while the proxy's backend was down, all ready segments answered 404, and the status was `healthy`.
- **Cause:** minio-go reports `NoSuchKey` for a 404 with any body.
- **Fix:** a 404 for GET without an S3 error document is `source_unavailable`, and is retried.
- **Cost:** no further request. Behind a proxy that replaces the bodies of errors, a missing object counts as an outage.
- **Test:** `TestStatus404OfAProxyIsNotAMissingObject`.
