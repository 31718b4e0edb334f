#!/usr/bin/env python3
"""P4: on an idle cluster, the encoded replacement of an open GOP of 8 s takes over 3 s, because one worker encodes all of it.

The control has closed GOPs, which are copied.
"""

import os
import time

from source_support import IS_CONTROL, Cluster, SetupError, create_video, run_reproduction


def reproduce():
    os.mkdir("archive")
    create_video(
        "archive/film.mkv",
        70,
        [
            "-an",
            "-b:v",
            "4M",
            "-maxrate",
            "4M",
            "-bufsize",
            "4M",
            "-forced-idr",
            "1",
            "-force_key_frames",
            "0,2,4,6,68.5",
            "-x264-params",
            f"keyint=202:scenecut=0:bframes=3:b-adapt=0:open-gop={int(not IS_CONTROL)}",
        ],
        "testsrc2=size=1920x1080:rate=25",
    )
    with Cluster("archive", "data", "--workers", 4, "--worker-slots", 1, "--encode-threads", 1) as cluster:
        original = cluster.get_title("film.mkv")[1].get("original")
        if not original:
            raise SetupError("film.mkv has no original")
        start_time = time.monotonic()
        status, _ = cluster.fetch(original["segment_url_template"].replace("{index}", "4"), retry_count=0)
        wait_s = time.monotonic() - start_time
    if status not in (200, 503):
        raise SetupError(f"segment 4 has status {status}, expected 200 or 503")
    return status != 200 or wait_s > 3, f"segment 4 gave status {status} after {wait_s:.1f} s"


run_reproduction(reproduce)
