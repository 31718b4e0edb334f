"""At 75% load, viewers who watch briefly and leave without DELETE sustain an overload that an outage has started.

Four single-slot workers, 0.2 s a segment. Viewers arrive 3.75 a second, wait up to 15 s, watch 2.2 s and go silent. All workers
pause from 4 to 11 s. Nobody should wait 30 s later. --control pauses no worker. It needs 4 idle cores.
"""

import asyncio
import signal

from harness import Cluster, Recorder, Viewer, run_reproduction

ARRIVAL_RATE = 3.75


async def watch_briefly(recorder: Recorder, number: int) -> None:
    await asyncio.sleep(number / ARRIVAL_RATE)
    viewer = Viewer(recorder, f"viewer{number}", f"synthetic-{number}").start()
    deadline = recorder.get_time() + 15
    try:
        while viewer.position < 2.2 and recorder.get_time() < deadline:
            await asyncio.sleep(0.05)
    finally:
        await viewer.stop(sends_delete=False)


async def reproduce(is_control: bool) -> tuple[bool, str]:
    with Cluster(worker_count=4, fake_cost_s=0.2) as cluster:
        recorder = Recorder(cluster.start())
        tasks = [asyncio.create_task(watch_briefly(recorder, number)) for number in range(int(45 * ARRIVAL_RATE))]
        for delay_s, signal_number in ((4, signal.SIGSTOP), (7, signal.SIGCONT)):
            await asyncio.sleep(delay_s)
            for worker in [] if is_control else cluster.workers:
                worker.send_signal(signal_number)
        await asyncio.sleep(30)
        waiting_count = cluster.get_status()["waiting_session_count"]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        return waiting_count > 0, f"{waiting_count} sessions wait 30 s after the outage"


run_reproduction(reproduce)
