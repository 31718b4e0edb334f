"""A request that a gateway has held for over 4 s behind deploy/nginx.conf stays there when that gateway falls silent.

The control leaves the gateway running.
"""

import concurrent.futures
import os
import signal
import time

import cluster_support as support

SESSION_COUNT = 16
HOLD_SECONDS = 5
DEADLINE_SECONDS = HOLD_SECONDS + 3


def check() -> tuple[bool, str]:
    with support.Cluster() as cluster:
        cluster.start_nodes("--encoder=fake", "--fake-cost=1ms", "--fake-segment-bytes=1000", "--gateways=2", "--workers=1")
        proxy_url = cluster.start_nginx()
        track = support.fetch_json(proxy_url, "/v1/titles/synthetic-1")["renditions"][0]
        support.fetch_body(proxy_url, support.format_segment_path(track, 0))
        worker_pid = cluster.nodes["worker-0"]["pid"]
        # The pause stands for a queue of more urgent encodes.
        os.kill(worker_pid, signal.SIGSTOP)
        with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as pool:
            paths = [
                f"{support.format_segment_path(track, 30 * number)}?session=minted_{number}"
                for number in range(1, SESSION_COUNT + 1)
            ]
            results = [pool.submit(support.send_request, proxy_url, path, timeout=10) for path in paths]
            time.sleep(HOLD_SECONDS)
            if not support.IS_CONTROL:
                os.kill(cluster.nodes["gateway-0"]["pid"], signal.SIGSTOP)
            os.kill(worker_pid, signal.SIGCONT)
            responses = [result.result() for result in results]
        late_count = sum(response.status != 200 or response.duration > DEADLINE_SECONDS for response in responses)
        return late_count > 0, f"{late_count} of {SESSION_COUNT} requests took more than {DEADLINE_SECONDS} s"


support.run_script(check)
