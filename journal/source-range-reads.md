# Range reads of encrypted sources

## Problem

A cold segment needs 2 MB (2 s GOP) to 10 MB (10 s GOP) from the middle of an encrypted object, and the read is on the
critical path of the wait. From object storage each request costs a round trip, so the roofline is one round trip plus the
transfer of one block: 43 ms in the model below.

## Block size and read-ahead

`BenchmarkRemoteSeek`: SeaweedFS behind a proxy that adds 30 ms and the time of 80 MB/s to each request, empty cache, reads of
32 KiB. Ranges of three runs on a loaded machine. The proxy does not limit total bandwidth, which favours parallel requests.

| Block | Read-ahead | 2 MB | 10 MB | Bytes fetched for 2 MB |
|---|---|---|---|---|
| 64 KiB (one age unit per request) | none | 1,131-1,156 ms | 5,446-5,574 ms | 2.1 MB |
| 1 MiB | none | 151-160 | 525-528 | 3.2 |
| 4 MiB | none | 195-212 | 406-426 | 8.4 |
| 1 MiB | 2 MiB | 101-106 | 216-217 | 4.6-5.3 |
| **1 MiB** | **6 MiB** | **53-54** | **113-118** | 7.7 |
| 1 MiB | 12 MiB | 56-60 | 109-122 | 13.0 |
| 256 KiB | 6 MiB | 44-52 | 131-136 | 6.9 |

Larger blocks alone gain 7x, and parallel read-ahead a further 3x to 4.5x. Past 6 MiB there is only more traffic. Blocks of
256 KiB are no better overall and take four times the requests, which S3 bills. The price of the choice is almost four times the
needed bytes on a short seek. The last column omits reads still in flight when a run ends.

Local files get no read-ahead of ours. Opening an age file and reading 2 MB takes 4.0-4.2 ms, against 2.0-2.1 ms for a plain
file, and an encode takes hundreds.

## Why not age.DecryptReaderAt

It takes no context, reads its source once per 64 KiB (the first row), and needs the header and the last unit of every object
that it opens: two more round trips for each chunk of a chunked title. A ciphertext cache beneath it solves only the second
point. So the library parses and authenticates the header, unwraps the key and does all encryption, and 25 lines here open
payload units with x/crypto. Tests compare them with the library's output at random ranges and at every boundary size.

## Cache policy

The rest of the project uses otter, whose frequency-based admission can reject a new entry. A read-ahead block is used about
once, so rejection would mean fetching it twice. The block cache is a plain LRU for that reason; this was not measured.

First version: an AES-256-GCM chunk, which can only be authenticated whole, was one block. Two readers of 17 MiB chunks in a
20 MiB cache then fetched 178 MB for ten reads of 100 bytes. Now only the 8 MiB around the read is kept, and they fetch each chunk
once. A lone sequential reader pays for this: it fetches a 64 MiB chunk eight times.

## Revision of a file

| Option | Verdict |
|---|---|
| Size and modification time | Misses a replacement of equal size by a tool that preserves times |
| Plus inode and change time | Differs between copies on different machines; `chmod` or a restore would encode the archive again |
| Hash of the content | Reads 40 GB |
| **Size, modification time, first and last 4 KiB** | Chosen. Exact for an age file, since the header is random. It misses an edit in the middle of a plain file whose modification time is restored |
| The same, plus the change time that each worker saw at open | A second or restarted worker sees only the new change time |
| The same, plus the change time for plain files only | Detects that edit. It was briefly the default, but one `chmod -R` would orphan the whole store and give every playing viewer 410. It is the switch `--source-ctime` |

It is checked after every block read. Holding a descriptor instead would survive a rename but not a write in place.

Subtitle files are not part of the revision. Finding them lists the directory, which a look-up must not do, and a corrected
subtitle would discard the title's video. They are read once for each version, so old and new cues never mix.
source-changes.md closes the missed edit, and gives changed subtitles their own version.

## Listing

Sorting a directory means reading all of it for each page: 12-13 ms at 10,000 entries, and linear beyond. Above that size the
cursor holds the directory offset, and a page of 100 takes 0.8-1.0 ms at 300,000 entries. One run with
3 million entries took 1.1 ms and allocated 96 KB for each page.

Wrong guess: an S3 listing can resume with `start-after`. SeaweedFS orders the directory `a/` before `a.mp4`, and S3's byte
order puts it after. With pages of one title, the conformance test lost three of ten titles and repeated one. The cursor now holds the
server's continuation token and a name within that page, which needs no assumption about order between pages.
