"""Content that got the final refusal issued_in_future is accepted once its outcome has left the retention.

Its issued_at is 25 hours ahead. The cluster restarts 25 hours later under libfaketime, and the same body is sent again.
--control uses 23 hours, so the outcome is still retained.
"""

import asyncio
import glob
import time

from harness import Cluster, format_time, run_scenario, sleep_until, wait_until

EVENT_BATCH_COUNT = 42  # Outcomes expire in chunks of 8,192.


async def run_resend(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    await cluster.start_cluster(period_s=1800, settings="election_timeout_ms = 300")
    batteries = await cluster.start_batteries({"a0": "a"})
    client, offset_s = cluster.create_api_client("operator"), 3600 * (23 if is_control else 25)

    async def add_events(prefix: str) -> None:
        for batch in range(EVENT_BATCH_COUNT):
            fields = {"issued_at": format_time(time.time()), "regions": ["none"], "cease": True}
            await client.request_json("/v1/instruction-batches", {"instructions": [fields | {"instruction_id": f"{prefix}{batch}-{index}"} for index in range(200)]})

    issue_s = time.time() + offset_s + 45
    request = {"instruction_id": "early", "issued_at": format_time(issue_s), "regions": ["a"], "power_w": 1000, "duration_s": 60, "price_per_mwh": 100}
    first = (await client.send_request("/v1/instructions", request))[1]
    assert first["reason"] == "issued_in_future" and first["final"], first
    await add_events("x")
    cluster.stop_cluster()
    cluster.environment = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"+{offset_s}"}
    cluster.environment |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    battery, get_true_time = batteries["a0"], time.time
    for task in battery.tasks:
        task.cancel()
    time.time = lambda: get_true_time() + offset_s
    for node in cluster.nodes:
        cluster.start_node(node)
    battery.tasks = [asyncio.create_task(battery.maintain_connection()), asyncio.create_task(battery.report_seconds())]
    await wait_until(cluster.is_ready, 120, "all nodes to be ready")
    await add_events("y")
    assert time.time() < issue_s + 3, "the restart took longer than the margin of issued_at"
    await sleep_until(issue_s)
    second = (await client.send_request("/v1/instructions", request))[1]
    await asyncio.sleep(2)
    return second["outcome"] == "accepted", f"after a final refusal, the same body is {second['outcome']}, and the battery gives {battery.get_power_w(time.time())} W"


run_scenario(run_resend, __doc__)
