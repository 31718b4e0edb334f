# Caches keep the plaintext of a title that is encrypted or protected later (open)

- **Found by** an independent tester (a model).
- **Symptoms:** nginx no longer serves those segments without authorization, but they stay on its disk until 7 days after their last use. An outside cache serves what it stored as `public`.
- **Cause:** HTTP gives a server no way to delete a cache's entry.
- **Options, none built:**

  | Option | Why not |
  |---|---|
  | `proxy_cache_purge` | Debian's nginx lacks it without a further module, and gateways do not know the proxies |
  | Replace the entry with the 410, by `proxy_cache_bypass` | It needs a request for each old URL, and viewers have moved to the new version's |
  | A short `max-age` for public segments | It only shortens the time, and gives up `immutable` for every public title |

- **Remedy:** step 3 of a [takedown](../../docs/security.md#takedown), which the documents now name for this case. An invalidated CDN [is no longer filled again](nginx-keeps-public.md).
- **Tests:** `TestNginxKeepsNoPlaintextOfATitleThatWasEncryptedLater`, which is expected to fail.
