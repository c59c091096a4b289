"""A leader whose link to the gateways drops for 0.6 s in every 1.6 s hands over late, and refuses feasible instructions.

The followers reach every node throughout. An instruction of 1 kW for 20 kW of batteries is sent every 100 ms, and those
from 3 s after the fault's start are counted. --control cuts the same link without interruption, which causes a handover.
It needs root and nftables, in a network namespace of its own.
"""

import asyncio
import collections
import time

from harness import Cluster, format_time, run_scenario

FAULT_DURATION_S = 20


async def run_flapping_link(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    await cluster.start_cluster(gateway_count=2, api_count=2)
    await cluster.start_batteries({"a0": "a", "a1": "a"}, gateway={"a1": "gateway-1"})
    clients = [cluster.create_api_client("operator", index) for index in range(2)]
    details = set()

    async def submit_instruction(step: int) -> str:
        await asyncio.sleep(step / 10)
        request = {"instruction_id": f"i{step}", "issued_at": format_time(time.time()), "regions": ["a"]}
        request |= {"power_w": 1000 + step, "duration_s": 20, "price_per_mwh": 100}
        answers = await asyncio.gather(*(client.send_request("/v1/instructions", request) for client in clients))
        details.update(answer["detail"].split(", but ")[-1] for _, answer in answers if answer.get("reason") == "insufficient_capacity")
        return min(answer.get("reason", "accepted") for _, answer in answers)

    await asyncio.sleep(5)
    leader = await cluster.find_leader()
    links = [link for gateway in cluster.list_nodes("gateway") for link in ((leader, gateway), (gateway, leader))]
    outcomes = asyncio.gather(*map(submit_instruction, range(10 * FAULT_DURATION_S)))
    while not outcomes.done():
        await asyncio.to_thread(cluster.set_link_rules, links)
        await asyncio.sleep(0.6)
        if not is_control:
            await asyncio.to_thread(cluster.set_link_rules, [])
        await asyncio.sleep(1)
    counts = collections.Counter(outcomes.result()[30:])
    print(*details, sep="\n")
    return counts["insufficient_capacity"] > 0, f"outcomes from 3 s after the fault: {dict(counts)}; leader {leader}, then {await cluster.find_leader()}"


run_scenario(run_flapping_link, __doc__)
