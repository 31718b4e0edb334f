# `store init` on unmounted disks creates a second store

**Found by:** a review (by a model) of the journal and the documents.

**Tried:** Three nodes restarted on empty directories. They committed nothing, and status said to mount the disks. After
`store init`, the running gateway still answered 503. After all clients were restarted too, 8 of 8 URLs had other bytes. With
the disks mounted again and a restarted gateway, all had their first bytes.

**Result:** Not changed. No confirmed data is lost, and running clients refuse the second store, now [at any
size](bug-larger-second-store-accepted.md). With every directory empty and every client restarted, no process has anything
that differs from a new installation, and `init` is the operator's statement that this is one.
