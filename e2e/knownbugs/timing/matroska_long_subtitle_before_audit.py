"""In Matroska over 256 MiB without subtitle cue points, a seek misses a long subtitle until the audit has read the source.

--control keeps the source under 256 MiB, which the probe reads whole.
"""

import os
from typing import Any

import media_harness as harness


def make_input(source_directory: str, is_control: bool) -> dict[str, Any]:
    video_path, text_path = (os.path.join(source_directory, "..", name) for name in ("video.mkv", "text.srt"))
    harness.run_ffmpeg(*harness.build_video_input(25, 12 if is_control else 48, "640:480"), "-c:v", "rawvideo", video_path)
    harness.write_subrip(text_path, [(1, 11, "long"), (7, 8, "short")])
    harness.run_command(["mkvmerge", "-o", os.path.join(source_directory, "film.mkv"), video_path, "--cues", "0:none", text_path])
    os.remove(video_path)
    return {"name": "film.mkv"}


def check_title(cluster: harness.Cluster, case: dict[str, Any]) -> list[str]:
    texts = [text for _, _, text in cluster.list_tracks(case["name"], "SUBTITLES")[0].read_cues(5)]
    return [f"segment 5 has the cues {texts}, expected ['long']"] * (texts != ["long"])


harness.run_reproduction(__doc__, make_input, check_title)
