"""Rebalances the metering shards during a run, and checks changes of shards and of voters."""

import asyncio
import random
from itertools import groupby

from .cluster import JOURNAL_NODES, Cluster
from .journal import Journal
from .records import PERIOD_S, History, get_time
from .report import Report

RETRY_TIMEOUT_S = 150


async def run_until_success(cluster: Cluster, history: History, *arguments: object) -> bool:
    """Repeats a command that a fault may interrupt. Returns whether it exited with 0 within RETRY_TIMEOUT_S."""
    deadline = get_time() + RETRY_TIMEOUT_S
    while (result := await asyncio.to_thread(cluster.run_rubicell, *arguments, check=False)).returncode:
        if get_time() > deadline:
            history.liveness_failures.append(f"{arguments} exited with {result.returncode}: {result.stdout[-500:]}")
            return False
        await asyncio.sleep(1)
    return True


async def rebalance_shards(cluster: Cluster, history: History, seed: int, end_time: float) -> None:
    """Adds the shard that the cluster lacks, if any, and rebalances about every second period."""
    generator = random.Random(f"{seed}-shards")
    await asyncio.sleep(generator.uniform(0, min(PERIOD_S, (end_time - get_time()) / 4)))
    if cluster.has_spare_shard:
        await run_until_success(cluster, history, "cluster", "add-shard", 1)
    client = cluster.create_api_clients("administrator")[0]
    while get_time() < end_time:
        attempt = await client.request_json("/v1/rebalance", {})
        history.rebalances.append(attempt)
        delay_s = generator.uniform(1, 3 * PERIOD_S) if attempt.status == 200 else 1
        await asyncio.sleep(min(delay_s, end_time - get_time()))


def check_shards(history: History, journal: Journal, report: Report) -> None:
    """A rebalance is journaled for a later period, and moves no reading of an earlier one."""
    require = report.require_condition
    periods = {item.effective_period for item in journal.rebalances}
    for attempt in history.rebalances:
        require(not 400 <= attempt.status < 500, "MT_REBALANCE_REFUSED", attempt)
        if attempt.status == 200 and journal.rebalances:
            require(attempt.body["effective_period"] in periods, "MT_REBALANCE_LOST", attempt, periods)
    for item in journal.rebalances:
        require(item.time_ms < 1000 * PERIOD_S * item.effective_period, "MT_REBALANCE_OF_BEGUN_PERIOD", item)
    report.counts["rebalances"] = len(journal.rebalances)
    for reading in journal.readings:
        journal_ids = journal.list_shard_journals(reading.battery_id, reading.second)
        require(reading.journal_id in journal_ids, "MT_WRONG_SHARD", reading, journal_ids)
        report.counts["readings_in_a_new_shard"] += reading.journal_id != journal_ids[0]
        report.counts["readings_in_a_former_shard"] += reading.journal_id != journal_ids[-1]


def check_voters(history: History, journal: Journal, report: Report) -> None:
    """The dispatch journal holds each change of voters in order, and its replicas report the result."""
    expected = [
        (JOURNAL_NODES[0].index(node), change.is_voter)
        for change in history.voter_changes
        for node in change.nodes
        if node in JOURNAL_NODES[0]
    ]
    # A command may change its nodes in any order, so only each replica's own changes are ordered.
    actual, expected = (sorted(items, key=lambda item: item[0]) for items in (journal.voter_changes, expected))
    actual = [item for item, _ in groupby(actual)]  # A change that a failover interrupts can have two entries.
    report.require_condition(actual == expected, "JN_WRONG_VOTER_ENTRIES", actual, expected)
    for change in history.voter_changes:
        report.counts["voter_changes"] += len(change.nodes)
        for node, voters in change.reported_voters.items():
            report.require_condition(sorted(voters) == change.expected_voters, "JN_WRONG_VOTERS", node, change)
