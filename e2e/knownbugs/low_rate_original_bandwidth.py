"""Beside an original whose peak is under 440 kbit/s, the segments of 360p exceed the BANDWIDTH that playlist.m3u8 declares.

--control gives the original about 600 kbit/s.
"""

import os
import re
from typing import Any

import media_harness as harness


def make_input(source_directory: str, is_control: bool) -> dict[str, Any]:
    rate = "600k" if is_control else "120k"
    harness.run_ffmpeg(
        "-f",
        "lavfi",
        "-i",
        "color=gray:s=160x90:r=10:d=12,noise=alls=100:allf=t,scale=960:540",
        "-c:v",
        "libx264",
        "-g",
        "20",
        "-sc_threshold",
        "0",
        "-b:v",
        rate,
        "-maxrate",
        rate,
        "-bufsize",
        rate,
        "-pix_fmt",
        "yuv420p",
        os.path.join(source_directory, "film.mp4"),
    )
    return {"name": "film.mp4"}


def check_title(cluster: harness.Cluster, case: dict[str, Any]) -> list[str]:
    playlist = cluster.get_body(f"/v1/titles/{case['name']}/playlist.m3u8").decode()
    variant = re.search(r"[:,]BANDWIDTH=(\d+).*\n.*/360p/", playlist)
    if not variant:
        return []
    track = cluster.list_tracks(case["name"], "VIDEO")[0]
    sizes = [len(cluster.get_body(path)) for path in track.segment_paths]
    peak = max(8 * (first + second) // (2 * harness.SEGMENT_SECONDS) for first, second in zip(sizes, sizes[1:]))
    return [f"360p reaches {peak} bit/s, and BANDWIDTH is {variant[1]}"] * (peak > int(variant[1]))


harness.run_reproduction(__doc__, make_input, check_title)
