"""B4: a seek into a 70 MiB MP4 whose only in-band parameter sets are in its first packet waits over 3 s for the audit.

S3 sends 16 MB/s, which stands for a larger title. In the control no packet has parameter sets.
"""

import math
import threading
import time

from parameter_set_support import CLIP_S, GOP_S, encode_clip, remove_parameter_sets, require_title, write_mp4
from source_support import IS_CONTROL, Cluster, S3Server, SetupError, run_reproduction

BYTES_PER_SECOND, MAX_WAIT_S = 16e6, 3
transfer_lock = threading.Lock()


def limit_bandwidth(handler, _method, _key):
    start, end = map(int, handler.headers.get("Range", "0-0").removeprefix("bytes=").split("-"))
    with transfer_lock:
        time.sleep((end - start) / BYTES_PER_SECOND)


def reproduce() -> tuple[bool, str]:
    clip, server = encode_clip("640x360", 20), S3Server()
    count = math.ceil((70 << 20) / len(clip))
    write_mp4("film.mp4", clip, remove_parameter_sets(clip, 0 if IS_CONTROL else 2) + remove_parameter_sets(clip, 0) * count)
    with open("film.mp4", "rb") as file:
        server.put_object("film.mp4", file.read())
    server.intercept = limit_bandwidth
    with Cluster("s3://archive", "data", variables=server.variables) as cluster:
        title, start_time = require_title(cluster, "film.mp4"), time.monotonic()
        status, body = cluster.get_segment(title, count * CLIP_S // GOP_S)
        wait_s = time.monotonic() - start_time
    if status != 200:
        raise SetupError(f"the segment has status {status}: {body[:200]}")
    return wait_s > MAX_WAIT_S, f"the seek took {wait_s:.1f} s"


run_reproduction(reproduce)
