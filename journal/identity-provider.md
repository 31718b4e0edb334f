# Tokens from an identity provider, directories and revocations

## Problem
An archive's engineer (a model) found that RS256 was refused, that a token covered one title or everything, that public and licensed titles could not share
a gateway, and that revoking a token meant a new key and a restart.

## Decisions
| Question | Chosen | Rejected, and why |
|---|---|---|
| Algorithm | One for each type of key: RS256, ES256, ES384, ES512, EdDSA. HS256 uses only `--token-keys` | All that the library has. Some providers omit `alg` from their keys, and the token would then choose between RS256 and PS256 |
| An unknown `kid` | One fetch in 10 s, shared by the requests with that `kid`, for at most 2 s | The library's defaults: a request can wait a minute, and concurrent first tokens of a new key are refused |
| An outage | The last keys stay. A response without keys counts as a failure | The library's storage, which replaces its keys with the none of `{"status": "maintenance"}` |
| A start during an outage | Fails, with the cause | Starting without keys: a mistyped URL would pass, and the gateway would be ready and refuse everybody |
| A removed key | The set is fetched each minute, and a cached token is verified again each minute | Caching until `exp`, as before: a stolen key would have outlasted its removal by hours |
| The whole source | `"directory": "*"` | `""` or `"/"`, which a template with an unset variable produces |
| Revocations | A file, read every 2 s. An entry ends after two complete reads without it | A record in the store, which is write-once. Taking each read as it is: a rewrite is briefly empty |
| A damaged list while running | Its valid lines are added, none is removed, and status has a fault | Refusing all tokens: one typing error would stop every viewer |
| An invalid token for a public title | It plays, as without a token | 401: a viewer whose session has expired would lose what anybody can watch |

The listener that defers newcomers under overload verifies tokens in its accept loop, so it uses only known keys.

## Cost
`BenchmarkCachedToken`, an RS256 token with a directory and a list of revocations: 0.25 µs and no allocation, on a busy machine. A cached 4 KiB response took
about 45 µs at c36299b.

That leaves out the longer query. `BenchmarkCachedSegmentWithToken` times the whole handler with an HS256 token: 8.0 to 10.3 µs against 5.0 to 8.1 µs without, in five runs on a
busy machine. A gateway there took 117 to 137 µs of CPU time for a cached 4 KiB response, so the difference of the medians is about 3%. Two whole gateways, with and without tokens, were too noisy
to confirm it: 0.96, 1.01, 1.15 and 1.12 times, over 20,000 alternating requests each.
