"""B2: if the first keyframes of a 70 MiB MP4 have no in-band parameter sets, and its index shows no splice, a seek past an
unrepeated PPS change is wrong until the audit ends.

S3 has a latency of 30 ms. In the control the bitrate changes with the PPS, so the probe reads that keyframe, and the seek waits.
"""

import math
import re

from parameter_set_support import (
    CLIP_S,
    DELIMITER,
    GOP_S,
    decode_keyframe,
    encode_clip,
    insert_pps,
    is_wrong,
    measure_segment,
    remove_parameter_sets,
    require_title,
    write_mp4,
)
from source_support import IS_CONTROL, Cluster, S3Server, run_reproduction


def reproduce() -> tuple[bool, str]:
    first, second = (encode_clip("160x90", quantizer) for quantizer in (20, 30))
    before, after = (remove_parameter_sets(clip, 0) for clip in (first, second if IS_CONTROL else first))
    count, packet_offsets = math.ceil((70 << 20) / len(first)), [match.start() for match in re.finditer(DELIMITER, after)]
    changed = insert_pps(after, packet_offsets[0 if IS_CONTROL else 2 * 25 * GOP_S], second)
    write_mp4("film.mp4", first, before * count + changed + after * 9)
    index, server = (count + 8) * CLIP_S // GOP_S, S3Server()
    expected, server.latency_s = decode_keyframe("film.mp4", index), 0.03
    with open("film.mp4", "rb") as file:
        server.put_object("film.mp4", file.read())
    with Cluster("s3://archive", "data", variables=server.variables) as cluster:
        result = measure_segment(cluster, require_title(cluster, "film.mp4"), index, expected)
    return is_wrong(result), f"(status, PSNR in dB) of segment {index}: {result}"


run_reproduction(reproduce)
