"""Builds H.264 whose PPS changes once, and compares a served frame with a sequential decode."""

import json
import math
import re
import subprocess
import time

from source_support import IS_CONTROL, SetupError

CLIP_S, GOP_S, MIN_PSNR_DB, RETRY_TIMEOUT_S = 10, 2, 25, 60


def run_ffmpeg(*arguments, data=None):
    return subprocess.run(
        ["ffmpeg", "-v", "error", "-y", *map(str, arguments)], input=data, stdout=subprocess.PIPE, check=True
    ).stdout


def encode_clip(size, quantizer):
    """Returns Annex B with CAVLC, whose PPS holds quantizer. Each keyframe has an SPS and a PPS."""
    return run_ffmpeg(
        "-f",
        "lavfi",
        "-i",
        f"testsrc2=s={size}:r=25:d={CLIP_S}",
        "-c:v",
        "libx264",
        "-preset",
        "ultrafast",
        "-qp",
        quantizer,
        "-x264-params",
        f"keyint={25 * GOP_S}:scenecut=0:aud=1",
        "-pix_fmt",
        "yuv420p",
        "-colorspace",
        "bt709",
        "-color_primaries",
        "bt709",
        "-color_trc",
        "bt709",
        "-f",
        "h264",
        "-",
    )


def remove_parameter_sets(stream, kept_count):
    """Keeps the first kept_count SPS and PPS units."""
    units = []
    for unit in re.split(b"\0?\0\0\1", stream)[1:]:
        kept_count -= unit[0] & 31 in (7, 8)
        if kept_count >= 0 or unit[0] & 31 not in (7, 8):
            units.append(b"\0\0\0\1" + unit)
    return b"".join(units)


def write_title(path, min_bytes, size="640x360", quantizers=(20, 30), first_share=0.6):
    """Returns the time of the change and the duration. In the control, every keyframe repeats its parameter sets."""
    clips = [encode_clip(size, quantizer) for quantizer in quantizers]
    counts = [math.ceil(min_bytes * share / len(clip)) for clip, share in zip(clips, (first_share, 1 - first_share))]
    stream = b"".join(
        clip * count if IS_CONTROL else remove_parameter_sets(clip, 2) + remove_parameter_sets(clip, 0) * (count - 1)
        for clip, count in zip(clips, counts)
    )
    run_ffmpeg("-r", 25, "-f", "h264", "-i", "-", "-c", "copy", "-bsf:v", "setts=pts=DTS:dts=DTS", path, data=stream)
    return counts[0] * CLIP_S, sum(counts) * CLIP_S


def decode_keyframe(path, number, data=None):
    """Decodes the keyframes from the start, without a seek."""
    return run_ffmpeg(
        "-skip_frame",
        "nokey",
        "-i",
        path,
        "-vf",
        f"select=eq(n\\,{number}),scale=160:90,format=gray",
        "-frames:v",
        1,
        "-fps_mode",
        "passthrough",
        "-f",
        "rawvideo",
        "-",
        data=data,
    )


def measure_segment(cluster, title, index, expected, track=None):
    """Returns the status, and the PSNR of the segment's first frame against expected. After 410 or 503, opens the title
    again and retries."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        template = (track or title["renditions"][0])["segment_url_template"]
        status, body = cluster.fetch(template.replace("{index}", str(index)))
        if status not in (410, 503) or time.monotonic() > deadline:
            break
        time.sleep(1)
        title_status, title_body = cluster.fetch("/v1/titles/" + title["id"])
        if title_status == 200:
            title = json.loads(title_body)
            track = track and title.get("original")
    if status in (410, 503):
        return status, None
    elif status != 200:
        raise SetupError(f"segment {index} of a title of {title['duration_s']} s has status {status}: {body[:200]}")
    frame = decode_keyframe("-", 0, cluster.fetch(template.replace("{index}.m4s", "init.mp4"))[1] + body)
    if len(frame) != len(expected) or not frame:
        raise SetupError(f"the frames have {len(frame)} and {len(expected)} bytes")
    error = sum((left - right) ** 2 for left, right in zip(frame, expected)) / len(frame)
    return status, round(10 * math.log10(255**2 / max(error, 0.01)), 1)


def is_wrong(result):
    return result[0] != 200 or result[1] < MIN_PSNR_DB


def require_title(cluster, name):
    status, title = cluster.get_title(name)
    if status != 200:
        raise SetupError(f"title {name} has status {status}: {title}")
    return title
