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
- 1,000 viewers arrive within 2 s at one cold moment, through nginx with `proxy_cache_key $uri`. Each fetches its playlists, key, initialization segment and 8 segments of 360p.
  The cache serves 99.7% of the bytes with `proxy_cache_lock on`, and 98.6% without, where it forwards every request that arrives during an encode. One run each.
- Rebuffering of stock players, **simulated**, since a load of 80% needs more cores than were free. The simulator has no cipher, and its cache does not merge concurrent misses:
  `simulate --workers 40 --stock --start-buffer 2s [--cmcd] [--shared-cache]` on `trace --peak-load 0.8 --workers 40`, 300 s, seeds 1 to 3, and `--warm` for `archive`.

| Workload | CMCD | CMCD, cache | No CMCD | No CMCD, cache |
|---|---|---|---|---|
| `archive` | 0.029 to 0.050% | 0.026 to 0.034% | 0.09 to 0.11% | 0.06 to 0.10% |
| `storm` | 0 | 0 to 0.009% | 0.80 to 1.37% | 1.11 to 1.18% |
| `scatter` | 0.001 to 0.006% | 0 to 0.002% | 0.90 to 1.21% | 1.11 to 1.40% |

The limit of 0.2% holds with CMCD. Without it, cold titles miss the limit with or without a cache: the gateway does not know the player's buffer.

## Wrong guess
That every browser's HLS would play it. Chromium 156 fails with "Unsupported crypto method", also with an explicit IV. If the initialization segment is padded to a multiple of 16 bytes, decryption
passes and parsing fails. So it appears to decrypt that unencrypted segment and the first media segment as one message. With an encrypted initialization segment it reported no error, and had not started after 3 s.
