# An S3 object with `Expires: 0` could not be read

- **Found by** an independent tester (a model), on a mock.
- **Symptoms:** every request for an intact title answered `source_unavailable`.
- **Cause:** minio-go fails a successful response if it cannot parse metadata that playhead does not use. That holds for five further headers, such as `Last-Modified` and `X-Amz-Restore`.
- **Fix:** the transport removes or replaces all six.
- **Tests:** `TestObjectIsReadableWhateverItsMetadata`.
