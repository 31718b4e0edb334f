# Known limits of the store and of access control, tried again

**Found by** the developers (models), who had recorded each as a limit. Each was tried once on separate processes. Nothing was changed.

| Limit | Try | Result |
|---|---|---|
| A complete but uncommitted pack stays | All three nodes were killed four times, each as a pack appeared | The tier had 21 packs and the index 17. All 120 segments kept their bytes, and a purge of the titles left only the marker. Deleting such packs sooner [loses data](../cold-tier.md) |
| After a quorum loss, a bare majority commits nothing | Three nodes were killed, and two started | Ready segments played, a cold one answered 503, and `purge` exited with 1. It and `status` named `declare-lost`, 1.3 s after which the segment played. Committing sooner is [unsafe with one old disk](../consensus-recovery.md) |
| No recovery from three times the store's capacity | 200 viewers for 45 s, with store links of 30 Mbit/s | Did not occur. Rebuffering was 0.2%. The cluster was healthy 2.3 s after the load, and a cold segment took 0.15 s |
| A paused gateway died of SIGHUP | A shell with job control started a gateway, and exited | A paused one ended, and a running one did not. The kernel sends SIGHUP to an orphaned process group with a stopped member |
| Certificates have no roles | `purge` with a worker's certificate, and with another authority's | The first succeeded, and the second was refused |
| Whoever has the token key can mint tokens | `token` with the gateway's key file | The token was accepted, also after its title was replaced |
| Titles are not signed | An age file was replaced by one sealed to the public key | It got a new version, with the new duration |
| One client can take all encodes | 60 invented sessions on one slot, on loaded cores | A newcomer waited for all 25 s observed, from the same address and from another |

The last four need features: roles, asymmetric tokens, signatures, and limits for each user.
One try found a bug: [cold-reads-collapse.md](cold-reads-collapse.md).
