"""Segments that a restore undoes are encoded again under their URLs.

--control restarts the store on its own directories.
"""

from store_cluster import Cluster, run_main


def run_test(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        cluster.restart_store(cluster.back_up_node)
        digests = cluster.fill_store(8)
        cluster.stop_node("gateway0")
        cluster.restart_store(cluster.back_up_node if is_control else cluster.restore_node)
        cluster.start_node("gateway0")
        cluster.wait_for_gateway()
        changed_count = sum(status == 200 for status, _ in cluster.fetch_all(digests).values())
        return changed_count > 0, f"{changed_count} of {len(digests)} ready segments have other bytes"


run_main(run_test)
