"""A gateway that keeps its connections to the store, but can open no new one, refuses ready segments and passes /readyz.

The store node that it watches restarts. --control refuses no connection. Needs nft and ss.
"""

import subprocess
import time

from store_cluster import Cluster, run_main, send_request

# The gateway refuses everything 45 s after the end of its watch.
CUT_OFF_TIMEOUT_S = 48


def count_connections(process, port):
    listing = subprocess.run(["ss", "-Htnp", "dport", f":{port}"], capture_output=True, text=True, check=True).stdout
    return listing.count(f"pid={process.pid},")


def run_test(is_control):
    with Cluster(group_ids=True) as cluster:
        cluster.start_all()
        path = next(iter(cluster.fill_store(1)))
        if not is_control:
            rule = f"meta skgid {cluster.group_ids['gateway0']} tcp flags & (syn | ack) == syn drop"
            table = f"table inet faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        gateway = cluster.processes["gateway0"]
        watched_id = max(cluster.store_ids, key=lambda node_id: count_connections(gateway, cluster.store_ports[node_id]))
        cluster.stop_node(f"store{watched_id}")
        cluster.start_node(f"store{watched_id}")
        time.sleep(CUT_OFF_TIMEOUT_S)
        segment_status, readiness_status = cluster.fetch_digest(path)[0], send_request(cluster.gateway_ports[0], "/readyz")[0]
        summary = f"the ready segment has status {segment_status}, and /readyz {readiness_status}"
        return segment_status != 200 and readiness_status == 200, summary


run_main(run_test)
