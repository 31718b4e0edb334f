# Being a good S3 client

A reading of the S3 documentation against a mock found four faults. No real bucket was tested.

## Retries after SlowDown

Each request made four attempts within 0.5 s, and a failed poll was repeated after 2 s instead of 10. Throttling thus raised the request rate three- to fourfold.

| Option | Result |
|---|---|
| Longer delays | In an open loop, four attempts are four times the rate, only later. One rare refusal would cost a viewer seconds |
| Pause background reads after every SlowDown | At 1,000 requests a second, a refusal ratio of 0.5% would pause them for good |
| Charge timeouts and broken connections too | One reset of 100 connections would fail 68 reads that a retry serves. Their timeouts already double |
| **One token bucket for each bucket and node** | Chosen: 32 tokens. A refusal costs 1, a success returns 0.25, and a second returns 1 |

With one request in ten refused, all 1,000 calls of the test succeed and nothing pauses. With all refused, they send under 1,050 requests instead of 4,000.
A call without a token fails after about 1 s, so that the gateway and the viewer do not repeat it at once.

Background reads pause below 16 tokens. They wait before the block cache and not in the S3 client, because an urgent read can share a load.
A throttled poll of a known title is repeated at the usual interval.

## Polls

A gateway polled each title in use every 10 s, although the promise is 45 s: 15,000 requests a second for 50,000 titles with `--manifests`. The goal was a tenth.
**The result is a quarter**, from an interval of 41 s. A viewer sends a request every 2 s, so the reload ends before any has to wait.

A tenth is one request in 33 s, but the promise covers up to three objects: the manifest, a manifest in the source that would override it, and an end chunk.
One request for each in 45 s is the floor, at 22% of the old rate.

| Option | Why not |
|---|---|
| One LIST for the manifest and the chunk directory | Half the requests, but a LIST has the price of 12.5 GETs, and `--manifests` still needs a second request |
| Take a worker's recent read as proof of the chunks | 12 to 16% instead of 24%. But the read can come from a cache of any age, and says nothing about the end chunks, by which deletion is defined |
| List the whole tree | 3,000 requests and about 900 MB for each gateway and round |
| Event notifications | They need a queue that the operator sets up, and a lost event breaks the promise |
| Share polls among gateways | Gains only for popular titles, which are few of those in use |

## Chunks with another ETag

A manifest made from a listing has only ETags, which a copy under SSE-KMS changes. Every segment then answered 422, and `onboard --force` replaced all versions.
Ignoring the ETag is no option: chunks share a key, so nothing else prevents a swap.

A [digest record](block-digests.md) was made under the old ETag, and holds the nonce, the tag and the digest of each block. So a read of blocks no longer sends `If-Match`:
the digests bind its bytes more strongly. Only the authentication of a chunk without a record needs the ETag. An index pass compares the recorded tag, and a sparse read the nonce.
An encode waits only 200 ms for a record, so a refusal first reads it again without that timeout. Records belong to a version, so a purge loses them.

Each refusal was diagnosed with five more requests: 5,264 for one probe. A chunk's diagnosis is now shared for 5 s, without any request. That applies
only to another ETag. A missing chunk must play as soon as it is back, and the intact blocks of a damaged one still do.

## A missing chunk in the ciphertext cache

A job checks whether the ranges that its probe could not read have returned. That check bypassed the block cache, but not the cache of AES-GCM
ciphertext. A test confirmed that this served a deleted chunk, which would have superseded the version. The check now reads the archive.

## Instance roles and checksums

The setting is the SDK's own variable, `AWS_EC2_METADATA_DISABLED=false`, because every command and child process that opens S3 already takes its
credentials from the environment. Unset, it means disabled, unlike in the SDK. It was tested against a mock on loopback only.

Uploads send `Content-MD5`, which every server knows. A trailing CRC would stream, but needs support by the server. That holds the object in memory, so
the cold tier omits it: 16 moves of 128 MiB would take 2 GiB, and each pack is read back and compared anyway.
