# Protected titles through any cache

## Problem
The peak sends 150 Gbit/s. Segments behind a token were `private`, so only a proxy that asks a gateway about each request could hold them.

## Options
| Question | Chosen | Rejected, and why |
|---|---|---|
| Scheme | HLS AES-128, which hls.js, Shaka, video.js and ffmpeg play without set-up | `cbcs`, which hls.js plays only with DRM. Signed URLs, which differ for each CDN and leave plaintext on its disks |
| Where | The gateway encrypts a verified segment as it sends it | Storing ciphertext, which doubles the store, and ties stored segments to a flag |
| Rotation | The segment key's ID is in the path, so a path has one ciphertext for ever | The key that sealed the stored object: plain titles have none, and a playlist would need a look-up for each segment |
| Key | One for each version, epoch and track. The IV is the index | One for each title: tracks would repeat IVs, and a purge would not end the key |
| Initialization segment | Unencrypted and private, before `EXT-X-KEY` | Encrypted: it needs an explicit IV, and is small |
| `segment_url_template` | Unencrypted and private, as before | Ciphertext, which would break programs that read segments |
| CMSD | Omitted from a ciphertext | A cache would give one viewer's estimate to all |

## Measurements
- `BenchmarkEncryptObject`: 1.9 to 2.3 ms for 1 MB, on a busy machine. That is a third of the 6 ms that a cold original may cost, so the flag is off by default. CBC is
  serial. A cache of 64 MiB lets the viewers of a storm share the work, and the memory of their responses.
- 1,000 viewers request one cold segment through nginx with `proxy_cache_key $uri` and `proxy_cache_lock on`: 1 request reaches the gateway. Without the lock,
  nginx forwards every request that arrives during the encode. That was not measured, and neither was the rebuffering of stock players behind a cache.

## Wrong guess
That every browser's HLS would play it. The native player of Chromium did not start within 90 s. The cause was not examined.
