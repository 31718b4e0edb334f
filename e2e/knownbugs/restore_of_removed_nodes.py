"""A backup of removed nodes, started at their addresses while the live store is paused, commits and then stops that store.

--control does not pause the live store.
"""

import signal
import time

from store_cluster import Cluster, allocate_port, run_main, send_request, wait_until

CONTROL_SECONDS = 5


def run_test(is_control):
    with Cluster(store_count=1) as cluster:
        cluster.start_all()
        cluster.restart_store(cluster.back_up_node)
        address = f"127.0.0.1:{allocate_port()}"
        flags = ["--id=2", f"--peers={cluster.peers},2={address}", "--data-dir", cluster.get_data_directory(2)]
        cluster.define_node("store2", ["store", *flags])
        cluster.start_node("store2")
        cluster.stores += "," + address
        for arguments in (("add", f"2={address}"), ("remove", "1")):
            wait_until(lambda: cluster.run_command("store", *arguments).returncode == 0, 60, f"store {arguments[0]}")
        cluster.stop_node("store1")
        cluster.restore_node(1)
        live = cluster.processes["store2"]
        if is_control:
            cluster.start_node("store1")
        else:
            live.send_signal(signal.SIGSTOP)
            cluster.start_node("store1")
            wait_until(lambda: send_request(cluster.metrics_ports["store1"], "/readyz")[0] == 200, 60, "a commit of the backup")
            live.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + (CONTROL_SECONDS if is_control else 60)
        while live.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
        return live.poll() is not None, f"the exit status of the live node is {live.poll()}"


run_main(run_test)
