"""The links between both gateways and all dispatch replicas drop for 0.6 s in every 1.6 s, so no replica serves better.

--control drops no packet. It needs root and nftables, in a network namespace of its own.
"""

import asyncio

from harness import Cluster, run_scenario

GAP_COUNT = 8


async def run_shared_gaps(cluster: Cluster, is_control: bool) -> tuple[bool, str]:
    await cluster.start_cluster(gateway_count=2)
    await cluster.start_batteries({"a0": "a", "a1": "a"}, gateway={"a1": "gateway-1"})
    await asyncio.sleep(8)

    async def get_term() -> int:
        return (await cluster.get_status(await cluster.find_leader()))["term"]

    first_term = await get_term()
    links = [link for gateway in cluster.list_nodes("gateway") for replica in cluster.list_nodes("dispatch")
             for link in ((replica, gateway), (gateway, replica))]
    for _ in range(GAP_COUNT):
        await asyncio.to_thread(cluster.set_link_rules, [] if is_control else links)
        await asyncio.sleep(0.6)
        await asyncio.to_thread(cluster.set_link_rules, [])
        await asyncio.sleep(1)
    change_count = await get_term() - first_term
    return change_count > 0, f"the term rose by {change_count} during {GAP_COUNT} gaps that all replicas share"


run_scenario(run_shared_gaps, __doc__)
