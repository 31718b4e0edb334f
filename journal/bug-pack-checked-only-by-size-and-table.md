# Shards were freed after a pack was checked only by its size and table

**Found by** a review of the cold tier.

**Symptom.** A tier that altered a segment's bytes during the upload would have held the only copy.

**Cause.** Only the table was read back.

**Fix.** The mover hashes the upload, reads the whole pack back, and compares. A local directory can answer that read from the page cache.

**Cost.** Each moved byte is read from the tier once, and hashed twice more. Not timed.

**Test.** TestUploadIsVerifiedToItsLastByte.
