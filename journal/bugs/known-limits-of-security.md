# Known limits of access control, tried again

**Found by** the developers (models), who had recorded each as a limit. Each was tried once on `playhead up`.

| Limit | Try | Result |
|---|---|---|
| Certificates have no roles | `purge --stores` with a certificate named `worker` | It purged the title |
| A gateway's key file can sign tokens | `playhead token` with that file | 200, and 401 without the token |
| A token stays valid for a replaced source, and the public key suffices to replace a title | `seal --force --recipient` over a played title | After 12 s, the old token got the new version |
| There is no limit for each user | 256 sessions from the viewers' address, on three slots | A viewer who was playing got all 31 segments within 0.3 s. One who came later got `busy` for the 40 s tested |

Nothing was changed. The first three are as [docs/security.md](../../docs/security.md) describes them, and no command revokes one token or
certificate. In the last, the sessions cannot be told from 256 viewers, so the rules for overload apply. Roles, revocation, signed
manifests and limits for each user would be new features.

Shared manifests and relays had never been checked on separate processes. Nine workers with `--insecure --max-direct-peers 3` served 20 seeks and
a `warm` of two GCM titles from an S3 mock. The 1.4 MB between them held no chunk key, no manifest text, and none of 200 samples of the plaintext.
Workers read nearly all ciphertext from the source, so this try says little about bulk reads from peers.
