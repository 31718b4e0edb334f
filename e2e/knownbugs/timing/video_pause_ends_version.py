#!/usr/bin/env python3
"""An intact constant-rate MPEG-TS over 64 MiB, whose video pauses, answers 410 for its first segment request."""

import os

from media_harness import build_video_input, run_ffmpeg, run_reproduction


def make_input(source_directory, is_control):
    """Writes 150 s of continuous audio, and short bursts of video. The control stays under 64 MiB."""
    run_ffmpeg(
        *build_video_input(25, 150), "-f", "lavfi", "-i", "sine=d=150:r=48000",
        "-vf", "select='lt(mod(t,47),0.5)*lt(t,120)+eq(n,730)',noise=alls=20", "-vsync", "vfr", "-c:v", "libx264", "-c:a", "aac",
        "-muxrate", "2M" if is_control else "5M", os.path.join(source_directory, "lecture.ts"),
    )
    return {"name": "lecture.ts"}


def check_title(cluster, case):
    title = cluster.get_title(case["name"])
    if not title["renditions"]:
        return ["the title has no video track"]
    version = title["version"]
    track = cluster.list_tracks(case["name"], "VIDEO")[0]
    for index in (29, 0, 50):
        status, body = cluster.get_path(track.segment_paths[index])
        if status != 200:
            return [f"segment {index} of version {version} answered {status}, expected 200: {body[:200]!r}"]
    return []


run_reproduction(__doc__, make_input, check_title)
