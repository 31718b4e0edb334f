"""R12: a recording that was joined after a missing chunk of FLV does not play. The control deletes no chunk."""

import os
import pathlib

from source_support import IS_CONTROL, Cluster, SetupError, create_video, run_playhead, run_reproduction


def reproduce() -> tuple[bool, str]:
    os.mkdir("archive")
    run_playhead("keygen", "archive.key")
    create_video("part.flv", 40, ["-b:v", "3M"], "testsrc2=size=320x180:rate=25,noise=alls=25:allf=t")
    pathlib.Path("film.flv").write_bytes(2 * pathlib.Path("part.flv").read_bytes())
    run_playhead("seal", "--identity", "archive.key", "--chunk-size", "4MiB", "film.flv", "archive/film.playhead")
    if not IS_CONTROL:
        os.remove("archive/film/" + sorted(os.listdir("archive/film"))[2])
    with Cluster("archive", "data", "--identity", "archive.key") as cluster:
        status, title = cluster.get_title("film.playhead")
        if status != 200 or cluster.get_segment(title, 0)[0] != 200:
            raise SetupError(f"the title gives {status}, or segment 0 does not play")
        status = cluster.get_segment(title, 27)[0]
    return status != 200, f"segment 27, which is in the second recording, gives {status}"


run_reproduction(reproduce)
