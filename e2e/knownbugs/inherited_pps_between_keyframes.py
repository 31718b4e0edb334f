"""B2: if no keyframe of an MP4 over 64 MiB has in-band parameter sets, no audit reads a PPS in a packet between keyframes,
so a seek past it gives wrong frames with status 200.

In the control the first keyframe has in-band sets, so the seek waits for the audit of every packet.
"""

import math
import os

from parameter_set_support import (
    CLIP_S,
    DELIMITER,
    encode_clip,
    insert_pps,
    is_wrong,
    measure_segment,
    remove_parameter_sets,
    require_title,
    run_ffmpeg,
    write_mp4,
)
from source_support import IS_CONTROL, Cluster, run_reproduction


def reproduce() -> tuple[bool, str]:
    first, second = (encode_clip("640x360", quantizer) for quantizer in (20, 30))
    count = math.ceil((66 << 20) / len(first))
    before = remove_parameter_sets(first, 2 * IS_CONTROL) + remove_parameter_sets(first, 0) * (count - 1)
    before = insert_pps(before, before.rindex(DELIMITER, 0, before.rindex(DELIMITER)), second)
    os.mkdir("archive")
    write_mp4("archive/film.mp4", first, before + remove_parameter_sets(second, 0) * 4)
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
