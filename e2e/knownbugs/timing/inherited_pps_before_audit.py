"""B2: if the first keyframes of a 70 MiB MP4 have no in-band parameter sets, a seek past an unrepeated PPS change is wrong
until the audit ends.

S3 has a latency of 30 ms. In the control the first keyframe has in-band sets, so the seek waits for the audit.
"""

import parameter_set_support
from parameter_set_support import GOP_S, decode_keyframe, is_wrong, measure_segment, require_title, run_ffmpeg, write_title
from source_support import IS_CONTROL, Cluster, S3Server, run_reproduction

parameter_set_support.IS_CONTROL = False


def reproduce() -> tuple[bool, str]:
    _, duration_s = write_title("whole.mp4", 70 << 20, "160x90", first_share=0.8)
    run_ffmpeg("-ss", 0 if IS_CONTROL else GOP_S, "-i", "whole.mp4", "-c", "copy", "film.mp4")
    index, server = duration_s // 2 - 8, S3Server()
    expected, server.latency_s = decode_keyframe("film.mp4", index), 0.03
    with open("film.mp4", "rb") as file:
        server.put_object("film.mp4", file.read())
    with Cluster("s3://archive", "data", variables=server.variables) as cluster:
        result = measure_segment(cluster, require_title(cluster, "film.mp4"), index, expected)
    return is_wrong(result), f"(status, PSNR in dB) of segment {index}: {result}"


run_reproduction(reproduce)
