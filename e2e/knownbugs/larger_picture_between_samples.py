"""A transport stream over 32 MiB gets no rendition for a short stretch with a larger picture.

--control keeps the source under 32 MiB, of which the probe compares all keyframes.
"""

import os
from typing import Any

import media_harness as harness


def make_input(source_directory: str, is_control: bool) -> dict[str, Any]:
    parts = [("320:180", 0, 20), ("1280:720", 20, 2), ("320:180", 22, 20)]
    part_paths = [os.path.join(source_directory, f"part{index}.ts") for index in range(len(parts))]
    for path, (size, start, seconds) in zip(part_paths, parts):
        harness.run_ffmpeg(
            *harness.build_video_input(25, seconds, size, 25 * start),
            "-c:v",
            "libx264",
            "-g",
            "25",
            "-bf",
            "0",
            "-output_ts_offset",
            start,
            "-muxrate",
            "1M" if is_control else "8M",
            path,
        )
    harness.join_files(os.path.join(source_directory, "broadcast.ts"), part_paths)
    return {"name": "broadcast.ts"}


def check_title(cluster: harness.Cluster, case: dict[str, Any]) -> list[str]:
    names = [rendition["name"] for rendition in cluster.get_title(case["name"])["renditions"]]
    return [f"the renditions are {names}, expected 720p too"] * ("720p" not in names)


harness.run_reproduction(__doc__, make_input, check_title)
