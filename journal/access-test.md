# An independent test of tokens, the S3 client and shared title lists

The tester is a model that wrote none of this code. It ran real processes on four shared cores, with mocks on loopback for the
identity provider, S3 and the instance metadata service. Each figure is from one run unless it gives a range.

## Tokens

40 tokens (HS256, RS256 and ES256; operator, title, directories, expired, revoked and malformed) requested 138 paths of seven titles,
with GET, HEAD, a range and a condition, and the lists, demand, jobs, status and explain. Each request went to a gateway and through
`deploy/nginx.conf` with a filled cache. The last run had `--encrypt-delivery`: 56,720 requests, 3,880 cache hits, and no wrong status,
name or `public` response. Ciphertext through nginx decrypted to the unencrypted segment.

| Fault | Cause | Fix |
|---|---|---|
| `"scope": ["camera operator"]` from a provider, or an object with such a value, was an operator token | The claim was formatted as text, and then split at spaces | Only a word of a string, or a whole array element, counts |
| `sub ada # left` and `jti "j1",` revoked nobody, and status had no fault | The rest of the line was the value | The value without a comment or a final separator is revoked too |
| The page's search failed with a directory token, and in a public directory | It always searched the whole source | It searches below the current directory |
| A link to a title, with a directory token or `"scope": "openid operator"`, hid the list | The page kept the token for that title only | It reads those claims |

A removed key stopped working after 83 s. A gateway accepted key sets that also had an encryption key, secp256k1, Ed448 or ML-DSA.

## S3

The titles were 60 s long, in AES-GCM chunks of 1 MiB, with `--manifests` in a second bucket. Segments were compared by digest.

| Event | Result |
|---|---|
| A manifest, all chunks or a plain file is deleted, or a title is replaced | Shown after 41.5 to 42.4 s |
| Half of the reads get SlowDown during play | All 30 segments are right |
| All get it for 20 s during `index` and `warm` | 74 requests, 9 of them in the last 5 s. Both jobs then succeed |
| New ETags on an indexed title | All segments are right, and `index --force` passes |
| The same, with two chunks swapped | Their 7 segments answer 422, the others are right, and `index --force` reports damage |
| The same after a purge, or without an index | 422 except for cached ranges, with 54 and 66 requests for 30 segments |
| `AWS_EC2_METADATA_DISABLED` is unset, or `false` | No request to the mock service, or requests signed with its role |

### Polls stay at a quarter

A tenth is one request in 33 s for each title in use. None of these was built:

| Option | Gain | Why not |
|---|---|---|
| One gateway polls each title | None at the peak | The 15,000 requests a second already assume one viewer, and so one gateway, for each title |
| One LIST for the overriding manifest and the first chunk | 6 times | The manifests' bucket needs a second request, and a LIST has the price of 12.5 GETs |
| Rotate among the three objects | 12 times | A change would take up to 123 s to show |
| One gateway lists both trees for all, and only chunks are polled | 11 times, by calculation | Only for 3 million titles in few directories. With a directory for each title it costs 3 million LISTs a round, and it needs a protocol between gateways |

A throttled poll is repeated after 41 s, so the 45 s count from the end of the throttling.

## Title lists and isolation

With each of three gateways paused in turn, the others found a new title within 1 s. With all store nodes paused, gateways served their
cache and passed `/readyz`, and failed it after 48 s. With a gateway paused as well, the others failed it within 6 s, as
[their rule](bugs/partitioned-zone-keeps-its-viewers.md) says, and still served their cache. All recovered within 5 s. No network was partitioned.

## Stereo in surround

Five 5.1 films in AC-3, of which three have 10 or 40 s of silence in the other channels at the start, kept their versions and the bytes of a sampled audio segment through
an upgrade from c36299b and an index pass. Their first description, without an index, is slower. Seconds, in three alternating runs:

| Film | c36299b | Now | Detection concurrent with the inspection of video |
|---|---|---|---|
| Matroska, 118 MB | 0.20-0.27 | 0.33-0.44 | 0.41-0.44 |
| MP4, 118 MB, silent start | 0.11-0.17 | 0.39-0.44 | 0.37-0.41 |
| MPEG-TS, 124 MB, silent start | 0.82-1.20 | 0.58-0.74 | 0.57-0.59 |

One launch of ffmpeg takes 0.11 s. The guess that the inspection of video would hide it was wrong, so that change was dropped. The resident encoder [now decodes first](bugs/stereo-in-surround-is-quiet.md).

## Changed tests

| Change | Verdict |
|---|---|
| The [audio oracle](bugs/audio-offset-after-lost-packets.md) for damaged sources | Right, and unchanged for undamaged ones. But every second window could differ wherever the seek differs from the intact source. Seeds 52, 90, 92 and 167 need 1, 1, 0 and 2 such windows, and the limit is now 4 |
| Lone cues `DOMAIN\Name` and `Documents\Notes` moved to a test with other cues | Weaker: alone they lose a letter, and c36299b kept it. The [open bug](bugs/backslash-in-subrip-name.md) covers that. Files of many one-line cues now keep it |
| Hung slice reads, formerly an expected failure | Stricter |
| A unit test replaced the script for `/readyz` without store events | It does not cover the connection to the view. The paused store above did, once |
