# A name that S3 cannot hold degraded the cluster

- **Found by** an independent tester (a model).
- **Symptoms:** a request for a Latin-1 name answered 502, and one in every 10 s kept the gateway unhealthy. With a public directory it needed no token.
- **Cause:** minio-go's own refusal of the name counted as a failure of the source.
- **Fix:** a name that the library or the server calls invalid or too long is missing, and its directory is empty. Every other status 400 stays a failure. An invalid prefix in the location is refused at start,
  because it would make every title count as deleted.
- **Cost:** one GET after a HEAD with status 400, which has no body to name its cause.
- **Tests:** `TestNameThatS3CannotHoldIsMissing`.
