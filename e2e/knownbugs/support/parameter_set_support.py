"""Builds H.264 whose PPS changes once, and compares a served frame with a sequential decode."""

import json
import math
import re
import subprocess
import time

from source_support import SetupError

CLIP_S, GOP_S, MIN_PSNR_DB, RETRY_TIMEOUT_S = 10, 2, 25, 60
START_CODE = b"\0\0\0\1"
DELIMITER, PPS_TYPE = START_CODE + b"\x09", 8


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


def insert_pps(stream, delimiter_offset, clip):
    """Returns stream with the PPS of clip in the packet that starts at delimiter_offset."""
    pps = next(unit for unit in remove_parameter_sets(clip, 2).split(START_CODE)[1:] if unit[0] & 31 == PPS_TYPE)
    offset = stream.index(START_CODE, delimiter_offset + 1)
    return stream[:offset] + START_CODE + pps + stream[offset:]


def write_mp4(path, clip, stream):
    """Writes stream. clip only gives the container its parameter sets."""
    options = f"-r 25 -f h264 -i - -c copy -bsf:v noise=drop=lt(n\\,{25 * CLIP_S}),setts=ts=DTS-STARTDTS"
    run_ffmpeg(*options.split(), path, data=clip + stream)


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
