"""R12: in a format without an index, the segments after a missing chunk do not play. The control deletes no chunk."""

import os

from source_support import IS_CONTROL, Cluster, SetupError, create_video, run_playhead, run_reproduction


def reproduce() -> tuple[bool, str]:
    os.mkdir("archive")
    run_playhead("keygen", "archive.key")
    create_video("film.ts", 60, ["-b:v", "3M"], "testsrc2=size=320x180:rate=25,noise=alls=25:allf=t")
    run_playhead("seal", "--identity", "archive.key", "--chunk-size", "4MiB", "film.ts", "archive/film.playhead")
    if not IS_CONTROL:
        os.remove("archive/film/" + sorted(os.listdir("archive/film"))[2])
    with Cluster("archive", "data", "--identity", "archive.key") as cluster:
        status, title = cluster.get_title("film.playhead")
        if status != 200 or cluster.get_segment(title, 0)[0] != 200:
            raise SetupError(f"the title gives {status}, or segment 0 does not play")
        status = cluster.get_segment(title, 27)[0]
    return status != 200, f"segment 27, which starts 20 s after the end of chunk 2, gives {status}"


run_reproduction(reproduce)
