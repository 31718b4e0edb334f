"""B2: in an MP4 over 64 MiB, no audit reads a PPS in a packet between keyframes, so a seek past it gives wrong frames with
status 200.

In the control the PPS is in the next keyframe.
"""

import math
import os

from parameter_set_support import CLIP_S, encode_clip, is_wrong, measure_segment, remove_parameter_sets, require_title, run_ffmpeg
from source_support import IS_CONTROL, Cluster, run_reproduction

START_CODE = b"\0\0\0\1"
DELIMITER, PPS_TYPE = START_CODE + b"\x09", 8


def reproduce() -> tuple[bool, str]:
    first, second = (encode_clip("640x360", quantizer) for quantizer in (20, 30))
    count = math.ceil((66 << 20) / len(first))
    before = remove_parameter_sets(first, 2) + remove_parameter_sets(first, 0) * (count - 1)
    after = remove_parameter_sets(second, 2)
    if not IS_CONTROL:  # The second-last packet before the change takes the PPS.
        pps = next(unit for unit in after.split(START_CODE)[1:] if unit[0] & 31 == PPS_TYPE)
        position = before.index(START_CODE, before.rindex(DELIMITER, 0, before.rindex(DELIMITER)) + 1)
        before, after = before[:position] + START_CODE + pps + before[position:], remove_parameter_sets(second, 0)
    os.mkdir("archive")
    run_ffmpeg(
        "-r",
        25,
        "-f",
        "h264",
        "-i",
        "-",
        "-c",
        "copy",
        "-bsf:v",
        "setts=pts=DTS:dts=DTS",
        "archive/film.mp4",
        data=before + after + remove_parameter_sets(second, 0) * 3,
    )
    index = (count + 4) * CLIP_S // 2 - 2
    expected = run_ffmpeg(
        "-i",
        "archive/film.mp4",
        "-vf",
        f"select=eq(n\\,{index * 50}),scale=160:90,format=gray",
        "-frames:v",
        1,
        "-f",
        "rawvideo",
        "-",
    )
    with Cluster("archive", "data") as cluster:
        result = measure_segment(cluster, require_title(cluster, "film.mp4"), index, expected)
    return is_wrong(result), f"(status, PSNR in dB) of segment {index}: {result}"


run_reproduction(reproduce)
