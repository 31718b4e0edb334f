"""With four of nine store nodes dead, each survivor's link carries every published byte, and admitted viewers stall.

--control kills no node.
"""

import asyncio
import json
import os
import subprocess
import sys

from harness import Cluster, run_command, run_reproduction

LINK_MEGABITS, FAULT_SECONDS, TRACE_SECONDS, MAX_REBUFFER_RATIO = 16, 12, 40, 0.01


def limit_links(nodes):
    """Limits the bytes that each of nodes receives on its port."""
    run_command("ip link set lo mtu 9000 up && tc qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(nodes, 1):
        run_command(
            f"tc class add dev lo parent 1: classid 1:{number} htb rate {LINK_MEGABITS}mbit burst 64k quantum 60000 && "
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {node.port} 0xffff flowid 1:{number}"
        )


async def reproduce(is_control):
    run_command("ip link set lo up")
    bench = os.path.join(os.environ["PLAYHEAD_BIN"], "playhead-bench")
    with Cluster(store_count=9, slot_count=4, fake_cost_s=0.001, segment_bytes=100_000) as cluster:
        cluster.start()
        limit_links(cluster.stores)
        trace_path, report_path = (os.path.join(cluster.directory, name) for name in ("trace.jsonl", "report.json"))
        run_command(f"'{bench}' trace scatter --viewers 70 --seconds {TRACE_SECONDS} --seed 3 >'{trace_path}'")
        flags = ["--trace", trace_path, "--report", report_path, "--gateway", f"http://{cluster.gateways[0].address}"]
        with subprocess.Popen([bench, "load", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            await asyncio.sleep(FAULT_SECONDS)
            for node in [] if is_control else cluster.stores[:4]:
                node.kill()
        with open(report_path) as file:
            report = json.load(file)
        return report["rebuffer_ratio"] > MAX_REBUFFER_RATIO, (
            f"{report['must_late_count']} late waits, {report['rebuffer_ratio']:.1%} rebuffering, "
            f"longest seek of an admitted viewer {report['admitted_seek_wait_s']['max']:.1f} s"
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv, "--in-namespace"])
run_reproduction(reproduce)
