"""`store init` on empty mount points creates a second store, and restarted clients serve second versions from it.

--control restarts the nodes on their disks.
"""

import os

from store_cluster import Cluster, run_main


def run_test(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        digests = cluster.fill_store(8)
        for name in list(cluster.processes):
            cluster.stop_node(name)
        if is_control:
            for name in cluster.arguments:
                cluster.start_node(name)
            cluster.wait_for_gateway()
        else:
            for node_id in cluster.store_ids:
                os.rename(cluster.get_data_directory(node_id), cluster.get_data_directory(node_id) + ".unmounted")
            cluster.start_all()
        changed_count = sum(status == 200 for status, _ in cluster.fetch_all(digests).values())
        return changed_count > 0, f"{changed_count} of {len(digests)} ready segments have other bytes"


run_main(run_test)
