# The benchmark of originals

## Problem

A script measured the cost of cold originals for 150 viewers on 8 cores. It could not show the limit of a 32-core machine: 8,000 viewers play about
12,000 titles of 675 MB, which take hours to index, and its generator needed 3.1 ms of CPU for each MB, or 12 cores at 4 GB/s.

## Preparation

| Option | Result |
|---|---|
| Index every title | Kept as `--prepare index`, to check the shortcut. It reads 8 TB for 8,000 viewers |
| Few or short titles | Viewers would share segments and caches, which hides the cost of cold ones |
| Let the product recognize equal content | A feature that exists only for a benchmark |
| **Index one title, and publish its objects under each other version** | Chosen. Only the manifest's origin differs. Block digests are bound to the chunk's element of the manifest, which all names share |

Workers and gateways restart afterwards, so a probed title of an earlier release starts with equally empty caches.

## The generator

An unhashed body is read with `MSG_TRUNC`, so the kernel drops it without a copy. `net/http` hands a large read straight to the connection, which recognizes
the buffer. A second HTTP client was not needed, and a short body still fails. Each copied track follows the times of its own playlist.

Measured on a loaded AMD EPYC VM, with the generator on one core:

| Run | Every segment verified | One in 64 |
|---|---|---|
| 2,000 viewers of cached fake originals, without audio: CPU ms for each MB | 4.1, 4.3, and 95% of the waits late | 0.56, 0.64, 0.66, and none late |
| 150 viewers of real originals, with the S3 server in the same process | 4.6, 5.1, 5.5 | 3.2, 3.7, 3.9 |

The second row does not scale with the viewers alone: a third of its profile is the S3 server, and a quarter is the wake-ups of a mostly idle process.
Copying the index to 2,271 titles took under 18 s on four cores, restarts included, and 115 kB for each title and store node.
