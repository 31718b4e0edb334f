"""MPEG-4 with B-frames and dropped frames in AVI shows each frame one gap late, also without a seek."""
import os

import media_harness as harness

SLIDE_FRAME_COUNT = 77


def make_input(source_directory, is_control):
    # The control stores a duplicate for each dropped frame.
    harness.run_ffmpeg(*harness.build_video_input(25, 41), "-f", "lavfi", "-i", "sine=r=48000:d=41",
                       "-vf", f"select='not(mod(n,{SLIDE_FRAME_COUNT}))'" + (",fps=25" if is_control else ""), "-vsync", "vfr",
                       "-c:v", "mpeg4", "-bf", 2, "-g", 600, "-sc_threshold", 1000000000,
                       "-c:a", "pcm_s16le", os.path.join(source_directory, "slides.avi"))
    return {"name": "slides.avi"}


def check_title(cluster, case):
    faults = []
    track = cluster.list_tracks(case["name"], "VIDEO")[0]
    for index in range(20):
        for timestamp, number in track.decode_frame_numbers(index):
            expected = round(timestamp * 25) // SLIDE_FRAME_COUNT * SLIDE_FRAME_COUNT
            if number != expected:
                faults.append(f"{timestamp} s shows frame {number}, expected {expected}")
                break
    return faults


harness.run_reproduction(__doc__, make_input, check_title)
