"""A title with a missing chunk is probed on two workers in turn, and so starts late. --control has one worker."""

import os
import time

from source_support import IS_CONTROL, Cluster, SetupError, create_video, run_playhead, run_reproduction


def reproduce() -> tuple[bool, str]:
    os.mkdir("archive")
    run_playhead("keygen", "archive.key")
    options = "-g 25 -bf 2 -b:v 10M -minrate 10M -maxrate 10M -bufsize 2M -nal-hrd cbr"
    create_video("film.mkv", 30, options.split(), "testsrc2=size=320x180:rate=15")
    run_playhead("seal", "--identity", "archive.key", "--chunk-size", "1MiB", "film.mkv", "archive/film.playhead")
    names = sorted(os.listdir("archive/film"))
    os.remove("archive/film/" + names[len(names) * 7 // 10])
    with Cluster("archive", "data", "--identity", "archive.key", "--workers", 1 if IS_CONTROL else 2) as cluster:
        start = time.monotonic()
        status = cluster.get_title("film.playhead")[0]
        seconds = time.monotonic() - start
    if status != 200:
        raise SetupError(f"the title gives {status}")
    return seconds > 3, f"the title answers after {seconds:.1f} s"


run_reproduction(reproduce)
