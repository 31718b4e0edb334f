"""After the loss of two disks of three, segments that the lagging survivor never knew are encoded again under their URLs.

--control keeps the survivor running during all publishes.
"""

import shutil

from store_cluster import Cluster, run_main, wait_until


def run_test(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        digests = cluster.fill_store(8)
        if not is_control:
            cluster.stop_node("store3")
        later_digests = cluster.fill_store(8, first_title=4)
        for name in list(cluster.processes):
            cluster.stop_node(name)
        for node_id in (1, 2):
            shutil.rmtree(cluster.get_data_directory(node_id))
        for name in cluster.arguments:
            cluster.start_node(name)
        wait_until(lambda: cluster.run_command("purge", "--unreadable").returncode == 0, 90, "purge --unreadable")
        cluster.wait_for_gateway()
        wait_until(lambda: cluster.fill_store(1, first_title=20), 60, "a new segment")
        results = cluster.fetch_all(digests | later_digests)
        changed_count = sum(status == 200 for status, _ in results.values())
        return changed_count > 0, f"{changed_count} of 16 ready segments have other bytes"


run_main(run_test)
