"""MP4 with open GOPs whose parameter sets change in a missing chunk serves corrupt frames. The control deletes no chunk."""
import glob
import os

import media_harness as harness
from source_support import IS_CONTROL, Cluster, run_playhead, run_reproduction


def count_wrong_frames(cluster, index):
    try:
        track = harness.Cluster(cluster.url).list_tracks("film.playhead", "VIDEO")[0]
        frames = track.decode_frame_numbers(index)
    except harness.SetupError as error:
        if "answered 422" not in str(error) and "answered 410" not in str(error):
            raise
        print(error)
        return 0
    return sum(number != 50 * index + offset for offset, (_, number) in enumerate(frames))


def reproduce_bug():
    os.mkdir("archive")
    run_playhead("keygen", "archive.key")
    for index, crf in enumerate((14, 24)):
        harness.run_ffmpeg(*harness.build_video_input(25, 30, "192:108", 750 * index), "-vf", "noise=alls=20:allf=t",
                           "-c:v", "libx264", "-preset", "superfast", "-crf", crf, "-x264-params",
                           "open-gop=1:keyint=50:scenecut=0:b-adapt=0:cabac=0", f"{index}.mp4")
    with open("list.txt", "w") as file:
        file.write("file 0.mp4\nfile 1.mp4\n")
    harness.run_ffmpeg("-f", "concat", "-i", "list.txt", "-c", "copy", "film.mp4")
    run_playhead("seal", "--identity", "archive.key", "--chunk-size", "256KiB", "film.mp4", "archive/film.playhead")
    offsets = harness.run_command(
        ["ffprobe", "-v", "error", "-show_entries", "packet=pos", "-of", "csv=p=0", "film.mp4"]).stdout.split()
    chunk_path = sorted(glob.glob("archive/film/*"))[int(offsets[750].strip(b",")) >> 18]
    if not IS_CONTROL:
        os.rename(chunk_path, "chunk")
    with Cluster("archive", "data", "--identity", "archive.key") as cluster:
        wrong_count = count_wrong_frames(cluster, 25)
    return wrong_count > 0, f"segment 25 has {wrong_count} wrong frames"


run_reproduction(reproduce_bug)
