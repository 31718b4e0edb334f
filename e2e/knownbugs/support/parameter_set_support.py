"""Builds H.264 with parameter sets in only some keyframes."""

import re
import subprocess

from source_support import SetupError

CLIP_S, GOP_S = 10, 2
START_CODE = b"\0\0\0\1"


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


def write_mp4(path, clip, stream):
    """Writes stream. clip only gives the container its parameter sets."""
    options = f"-r 25 -f h264 -i - -c copy -bsf:v noise=drop=lt(n\\,{25 * CLIP_S}),setts=ts=DTS-STARTDTS"
    run_ffmpeg(*options.split(), path, data=clip + stream)


def require_title(cluster, name):
    status, title = cluster.get_title(name)
    if status != 200:
        raise SetupError(f"title {name} has status {status}: {title}")
    return title
