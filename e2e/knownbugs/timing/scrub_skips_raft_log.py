"""A node stays healthy through several scrubs with a flipped bit in its Raft log, which only its next start finds.

--control flips no bit.
"""

import pathlib
import time

from store_cluster import Cluster, run_main

SCRUB_SECONDS = 4


def flip_bit(path):
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        value = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([value ^ 1]))


def run_test(is_control):
    with Cluster(store_flags=["--scrub-interval=1s"]) as cluster:
        cluster.start_all()
        cluster.fill_store(8)
        cluster.restart_store(lambda _: None)  # Moves the write-ahead logs into tables.
        directory = pathlib.Path(cluster.get_data_directory(3), "consensus")
        for path in [] if is_control else directory.glob("log/*.sst"):
            flip_bit(path)
        time.sleep(SCRUB_SECONDS)
        cluster.wait_for_store()
        is_found_by_scrub = any(directory.glob("*.damaged"))
        cluster.stop_node("store3")
        cluster.start_node("store3")
        cluster.wait_for_store()
        is_found = any(directory.glob("*.damaged"))
        return is_found and not is_found_by_scrub, f"log quarantined by a scrub: {is_found_by_scrub}; by a start: {is_found}"


run_main(run_test)
