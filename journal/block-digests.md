# Stored block digests, and the reads of an index pass

## Problem

Originals read 3.2 bytes of sealed chunks for each that they served. 2.2 of them authenticated whole chunks, and the resulting digests
lasted 10 minutes in one worker's memory. An index pass reads every chunk anyway, but the readers that existed were made for seeks.

## The reader

`BenchmarkWholeRead`: 256 MiB from the model of S3 (30 ms, 80 MB/s a request, 300 MB/s in all), means of three reads on 4 cores of a loaded machine.

| Reader | 1 MiB chunks | 16 MiB | 64 MiB | Read ratio |
|---|---|---|---|---|
| That of the audits (single use) | 115 MB/s | 98 | 90 | 1.0, 2.0, 2.0 |
| That of encodes, through both caches | 113 | 170 | 164 | 1.0 |
| **A pass** | 184 | 219 | 239 | 1.0 |

The second row reads each byte once, but only alone: it fills 384 MB of caches with bytes that no viewer needs, and with peers each slice crosses the network again.
A pass has a private window of 4 MiB pieces: one chunk, since no byte may be used before the tag is checked, 16 MiB of read-ahead and two pieces behind.
It keeps ciphertext and decrypts into the caller's buffer, so CTR replaces the copy, and payloads that the scanner skips are never decrypted.

A pass travels in the context, as read plans do. A method of `source.File` would have bypassed the wrappers that record provenance and blocked time.
First mistake: `Finish` attached the window with an empty read at offset 0, which lay behind the window and started the ordinary read-ahead.

## Records

| Option | Commits for 30 PB | Verdict |
|---|---|---|
| One record for each chunk | 1.8 billion, or 29 billion with 1 MiB chunks | Only for chunks that playback has read |
| **One for each 256 MiB** | 112 million of 66 kB | Chosen for the pass. A worker caches it for about 10 minutes of play |
| One for the title | 3 million of up to 10 MB | A seek would load it whole |
| In the chunk manifest | 0 | Changes the title's revision, and needs write access to the archive |

A reader tries the group's record, then the chunk's, for at most 0.2 s each, while its range is being fetched.

The seal's key is derived from the chunk's key. The identity would have been the obvious choice, as for the messages between workers, but
records are write-once, so a `rekey` would have made all of them useless for good. The associated data is the chunk's element of the manifest.
A record holds the nonce and tag too, which a manifest with ETags lacks.

A pass never uses stored digests, so it finds a chunk that was damaged since. Playback checks the blocks that it reads, so it
serves the intact blocks of such a chunk, which are authentic, and refuses the others. A probe stores no digests, so that a file which is no video stores nothing.
