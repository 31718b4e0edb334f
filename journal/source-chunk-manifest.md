# The manifest of a chunked title

## Problem

Each chunk authenticates itself, but nothing in it says which title or position it belongs to. Two swapped chunks both decrypt,
and the viewer gets wrong video. Archives already have their chunks, so the position cannot be added to them.

## Options

These were compared by counting requests; only the last was built.

| The manifest holds, for each chunk | Cost of reading 2 MB of a cold 16 MiB age chunk | Remark |
|---|---|---|
| SHA-256 of the object | all 16 MiB | loses range reads |
| ETag | 2 requests in sequence, 1 key agreement | breaks when the archive is copied; trusts the server |
| Hash of the age header | 2 requests in sequence, 1 key agreement | workers need AES keys by another route |
| **File key, nonce, sizes and tag** | 1 request | the manifest must be encrypted |

With the key in the manifest, any other object simply fails authentication, so the success path has no extra check and needs no
pinned revision. GCM chunks often share one key, and there the nonce and the tag bind the position. The manifest is an age file, so
there is one kind of source key, and the stock `age` tool can read and write it. For a 40 GB title it has 0.5 MB and parses in
9 ms, once for each worker.

The diagnosis (missing, swapped, truncated, foreign, damaged) runs only after a failure, from the object's size, header and tag. It
first checks that the manifest is still current, so a replaced title is reported as gone and not as damaged.

A signature would also stop someone who has the public key and write access from replacing a whole title. Single age files have the
same property, and a signature needs another key to distribute and rotate, so it is a documented limit.

## What went wrong

The first `playhead manifest` took the files of the chunk directory in natural order. With a chunk already missing, or with the chunks
of two `seal` runs in the directory, it would have authenticated wrong video. It now requires consecutive numbers or an explicit
list. It still cannot know that the last chunk, or chunk 0, is missing.

## Hiding chunks from the title list

Reading manifests while listing would need the source key on gateways. So the rule uses names only: `NAME.playhead` reserves the
directory `NAME`. That costs at most one `Stat` for each directory.

## A missing first or last chunk

`playhead manifest` rejected a gap in the numbers, but accepted chunks 1 to 4 and chunks 0 to 3 of a title split into 0 to 4.
Independently sealed chunks do not record their index or count. Probing the plaintext would not help either: a transport stream
plays without its first chunk. Always requiring the count would burden the common case, so `--chunk-count` is required only
where the chunks do not show both ends: a number 0, and a last size that differs from the uniform size of the others.

## Onboarding an archive

`playhead manifest` authenticates every byte, which is petabytes for a whole archive. The manifest needs only each chunk's size (from
the listing), header and tag, and playback authenticates anyway. The reader of age files fetched 64 KiB for the header and the last unit
for the length, twice a 64 KiB chunk, and a `Stat` in a directory samples another 8 KiB. `onboard` starts with 256 bytes and doubles.
On 10,000 GCM titles of 3.5 chunks of 64 KiB it reads 0.495% of the bytes.

What it gives up: a GCM key can be checked only against a whole chunk. Always reading one would pass 1% for any title of under 100
chunks, so that is automatic only up to 0.5%, and `--check-keys` otherwise. `--chunks` is required because a guess is unsafe:
`lecture1.mp4.age` and `lecture2.mp4.age` look exactly like two chunks.

Keeping 8 MiB of a 64 MiB chunk made a viewer read it eight times. Raising the one block cache to hold four would cost every worker
180 MiB, since an LRU always fills, so GCM titles have a cache of their own. The scheduler does not yet count a chunk read in a claim's cost.

## Key rotation

Rotation by `seal --force` rewrote every byte, gave a new version and deleted the archive's own chunks. Only the manifest is under the source key,
but its revision is its ETag, and gateways cannot decrypt it. A revision from a hash of the payload would change every stored version once. S3 metadata
does not exist in directories, and a second file is not atomic. `rekey` puts the previous revision in a stanza of the age header, where the header's
MAC covers it and an edit with the stock tool drops it. Gateways send a GET of 1 KiB instead of a HEAD.

The pattern for the chunks of `seal`, eight letters and five digits, also matched `segments-00001.age`. New names start with `playhead-`, and
older ones are kept and reported.

## Wrong key or damage

GCM fails in the same way for both. Trying a second chunk alone would call a title whose chunks are all damaged a wrong key. So the first 256 bytes are also
decrypted without authentication, tested for a repeated value and discarded: the key is wrong only if they look random and a second chunk fails.

## Onboarding from the listing

Three GETs for each chunk would take 60 days for 3 million titles. The nonce and tag can be read at playback for free, but then nothing binds a chunk to its
position, unless the associated data or the key happens to. Recording tags at the first play would accept any swap before it. The listing has one
value that identifies the content: the ETag, which the first table rejected. It is now the default in S3, because its two costs are rare and visible: a copy
that changes ETags fails with that cause, and a server that lies about ETags could also have swapped chunks before onboarding. `--portable` keeps the tags,
at two GETs. The first chunk is always read, to tell age from GCM, and a HEAD checks that the listing's ETags are those of the objects. age chunks
still cost two GETs each, since each has its own key.

A partition must skip a directory without listing it, or N partitions would list everything N times. So it is chosen by leading path elements.

## Onboarding 10,000 titles

One run each at 8c268fb, on a busy machine. Listings are not counted.

| Archive | Size | Read | Time |
|---|---|---|---|
| Directory: `create-looped-archive.sh DIR 10000 CLIP:60:chunked`, 3 hard-linked chunks a title | 378 GB | 8.2 MB, also by `/proc/PID/io` | 5 s |
| SeaweedFS, 2 chunks and only 67 kB a title | 665 MB | 2.7 MB (0.41%) | 26 s |
