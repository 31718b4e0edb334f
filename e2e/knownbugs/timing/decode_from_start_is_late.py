"""P4: a job decodes ADPCM in WAV from the start of the source, so a seek near the end of 3 hours takes over 3 s.

In the control the seek is near the start.
"""

import os
import time

from parameter_set_support import require_title, run_ffmpeg
from source_support import IS_CONTROL, Cluster, SetupError, run_reproduction


def reproduce() -> tuple[bool, str]:
    os.mkdir("archive")
    run_ffmpeg("-f", "lavfi", "-i", "sine=d=60:r=44100", "-ac", 2, "-c:a", "adpcm_ima_wav", "clip.wav")
    run_ffmpeg("-stream_loop", 179, "-i", "clip.wav", "-c", "copy", "archive/talk.wav")
    index = 10 if IS_CONTROL else 5300
    with Cluster("archive", "data") as cluster:
        title = require_title(cluster, "talk.wav")
        start = time.monotonic()
        status, body = cluster.fetch(title["audio_tracks"][0]["segment_url_template"].replace("{index}", str(index)))
        wait_s = time.monotonic() - start
    if status not in (200, 503):
        raise SetupError(f"segment {index} has status {status}: {body[:200]}")
    return wait_s > 3, f"segment {index} has status {status} after {wait_s:.1f} s"


run_reproduction(reproduce)
