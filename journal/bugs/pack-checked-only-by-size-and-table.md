# Shards were freed after a pack was checked only by its size and table

**Found by** a review of the cold tier.

**Symptom.** With a local S3 mock that flipped the last byte of each pack for 8 s, 97a6821 stayed healthy and lost 3 of 24 segments.
After the fix, the status named the fault, 81 altered uploads were discarded, and no segment was lost.

**Cause.** Only the table was read back.

**Fix.** The mover hashes the upload, reads the whole pack back, and compares. A local directory can answer that read from the page cache.

**Cost.** Each moved byte is read from the tier once, and hashed twice more. Not timed.

**Test.** TestUploadIsVerifiedToItsLastByte.
