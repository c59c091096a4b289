"""Runs the cluster, its clients and the faults, and returns the recorded history."""

import asyncio
import gc
import json
import multiprocessing
import pickle
import random
import shutil
import time
from collections import defaultdict
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from pathlib import Path

from .api_clients import (
    BOOKING,
    CALM,
    CLIENT_REGIONS,
    BookingOperator,
    FleetAdministrator,
    GridOperator,
    change_ruleset,
    create_ruleset,
    download_statements,
    follow_events,
    import_first_baselines,
    import_market_inputs,
    read_final_feeds,
    sample_regions,
    sample_schedules,
    start_gb_balancing,
)
from .cluster import ALL_NODES, GATEWAY_NODES, Cluster
from .faults import FaultInjector
from .fleet import FleetProcess, Outage, create_enrolments
from .meter_corrections import correct_meters
from .records import PERIOD_S, Enrolment, History, get_time
from .resizing import rebalance_shards
from .restrictions import change_restrictions
from .telemetry import follow_telemetry, sample_declarations

FLEET_PROCESS_COUNT = 2
STATEMENT_TIMEOUT_S = 100
START_TIMEOUT_S = 180
FINAL_QUIET_S = 20


@dataclass(frozen=True)
class Options:
    seed: int
    duration_s: int
    base_port: int
    battery_count: int
    fault_names: list[str]
    has_small_retention: bool
    has_partitions: bool
    has_fleet_changes: bool
    has_spare_shard: bool
    is_gb_balancing: bool


def create_outages(duration_s: int, generator: random.Random) -> list[Outage]:
    """Returns cellular outages that end within duration_s. The longer ones outlast a period and its grace."""
    outages, offset_s = [], generator.uniform(15, 40)
    while offset_s + 50 < duration_s:
        outages.append(Outage(get_time() + offset_s, generator.choice((12, 40, 50)), 0.3))
        offset_s += generator.uniform(70, 110)
    return outages


def plan_fleet(cluster: Cluster, history: History, options: Options, stop_path: Path) -> list[FleetProcess]:
    identities: dict[tuple[str, str], list[Enrolment]] = defaultdict(list)
    for item in history.enrolments.values():
        identities[("hub", item.hub_id) if item.hub_id else ("battery", item.battery_id)].append(item)
    clients = [(cluster.issue_certificate(*identity), enrolments) for identity, enrolments in identities.items()]
    outages = create_outages(options.duration_s, random.Random(options.seed))
    return [
        FleetProcess(
            dict(clients[index::FLEET_PROCESS_COUNT]),
            cluster.get_client_ports(GATEWAY_NODES),
            outages,
            options.seed,
            get_time() + options.duration_s,
            stop_path,
            stop_path.with_name(f"fleet-{index}.pickle"),
        )
        for index in range(FLEET_PROCESS_COUNT)
    ]


async def wait_for_last_statement(history: History) -> None:
    period, deadline = int(get_time()) // PERIOD_S, get_time() + STATEMENT_TIMEOUT_S
    while not any(download.period >= period for download in history.downloads):
        if get_time() > deadline:
            history.liveness_failures.append(f"period={period} has no statement after {STATEMENT_TIMEOUT_S} s")
            return
        await asyncio.sleep(0.5)
    await asyncio.sleep(2)


async def run_clients(
    cluster: Cluster, history: History, options: Options, processes: list[BaseProcess], stop_path: Path
) -> None:
    operators = [
        (BookingOperator if name in (BOOKING, CALM) else GridOperator)(name, cluster, history, options.seed)
        for name in CLIENT_REGIONS
    ]
    administrator = FleetAdministrator(cluster, history, options.seed)
    administrator.is_running = options.has_fleet_changes
    history.rulesets.append((0, create_ruleset(PERIOD_S, 30, 15_000_000, 200)))
    if options.is_gb_balancing:
        await start_gb_balancing(cluster, history)
    await change_ruleset(cluster, history, 0)
    await import_first_baselines(cluster, history, options.seed)
    injector = FaultInjector(cluster, history, operators, options.seed)
    await asyncio.sleep(5)  # Batteries connect and report before the first instruction.
    async with asyncio.TaskGroup() as group:
        observers = [
            group.create_task(observe(cluster, history))
            for observe in (
                download_statements,
                follow_events,
                follow_telemetry,
                sample_declarations,
                sample_regions,
                sample_schedules,
            )
        ]
        senders = [group.create_task(grid_operator.send_instructions()) for grid_operator in operators]
        observers.append(group.create_task(change_ruleset(cluster, history, options.duration_s / 2)))
        senders.append(group.create_task(administrator.change_fleet()))
        end_time = get_time() + options.duration_s
        senders.append(group.create_task(import_market_inputs(cluster, history, options.seed, end_time)))
        if options.has_fleet_changes:
            senders += [
                group.create_task(send(cluster, history, options.seed, end_time))
                for send in (change_restrictions, correct_meters, rebalance_shards)
            ]
        await injector.inject_faults(options.fault_names, end_time)
        await asyncio.sleep(5)
        administrator.is_running = False
        for grid_operator in operators:
            grid_operator.is_running = False
        await asyncio.gather(*senders)
        await asyncio.sleep(FINAL_QUIET_S)
        stop_path.touch()
        while any(process.is_alive() for process in processes):
            await asyncio.sleep(0.2)
        await asyncio.gather(wait_for_last_statement(history), *(item.look_up_outcomes() for item in operators))
        await read_final_feeds(cluster, history)
        await asyncio.sleep(1)
        for task in observers:
            task.cancel()


def verify_bundles(cluster: Cluster, history: History, output_directory: Path) -> None:
    """Runs both verifiers on all bundles with all receipts, then on a copy with one flipped bit in a reading."""
    bundles_directory, receipts_path = output_directory / "bundles", output_directory / "receipts.jsonl"
    acceptances = [submission.get_acceptance() for submission in history.submissions] + history.late_acceptances
    receipts_path.write_text("".join(json.dumps(attempt.body) + "\n" for attempt in acceptances if attempt))
    for name, status, output in cluster.run_verifiers(bundles_directory, "--receipts", receipts_path):
        history.verifier_results.append((name, False, status, output))
    for source_path in sorted(bundles_directory.glob("*/seals/*/journal-1-period-*.payloads"))[:1]:
        altered_directory = shutil.copytree(source_path.parents[2], output_directory / "altered-bundle")
        content = source_path.read_bytes()
        altered_path = altered_directory / source_path.relative_to(source_path.parents[2])
        altered_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        for name, status, output in cluster.run_verifiers(altered_directory):
            history.verifier_results.append((name, True, status, output))


def record_history(options: Options, output_directory: Path) -> History:
    """Writes the bundles and history.pickle to output_directory. Always stops the processes that it started."""
    cluster = Cluster(output_directory / "cluster", options.base_port, options.has_partitions, options.has_spare_shard)
    history = History(0, create_enrolments(options.battery_count, random.Random(options.seed)))
    stop_path = output_directory / "stop-fleet"
    processes: list[BaseProcess] = []
    cluster.create_cluster(options.has_small_retention)
    try:
        cluster.set_blocked_links([])
        cluster.start_nodes(ALL_NODES)
        deadline = get_time() + START_TIMEOUT_S
        while (status := cluster.run_rubicell("cluster", "status", check=False)).returncode:
            if get_time() > deadline:
                raise TimeoutError(f"the cluster is not ready after {START_TIMEOUT_S} s: {status.stdout}")
            time.sleep(2)
        cluster.import_fleet([item for item in history.enrolments.values() if not item.is_enrolled_late])
        for name in CLIENT_REGIONS:
            cluster.issue_certificate("operator", name)
        plans = plan_fleet(cluster, history, options, stop_path)
        history.started_at = get_time()
        for plan in plans:
            processes.append(multiprocessing.get_context("fork").Process(target=plan.run_process))
            processes[-1].start()
        gc.disable()  # A full collection would delay the recorded response times.
        asyncio.run(run_clients(cluster, history, options, processes, stop_path))
        export = cluster.run_rubicell("export", "--all", "--output", output_directory / "bundles", check=False)
        if export.returncode:
            history.liveness_failures.append(f"export exited with status {export.returncode}: {export.stdout[-500:]}")
    finally:
        for node in ALL_NODES:
            if history.started_at and cluster.get_pid(node) is None:
                history.liveness_failures.append(f"{node} is not running at the end")
        cluster.stop_cluster()
        for process in processes:
            process.kill()
    for plan in plans:
        fleet_history = pickle.loads(plan.result_path.read_bytes())
        history.readings += fleet_history.readings
        history.setpoints += fleet_history.setpoints
        history.protocol_errors += fleet_history.protocol_errors
        history.attachments += fleet_history.attachments
        history.reboots += fleet_history.reboots
        history.power_limits += fleet_history.power_limits
    verify_bundles(cluster, history, output_directory)
    if (payout := cluster.run_payout(output_directory / "bundles", output_directory / "payout")).returncode:
        history.liveness_failures.append(f"payout exited with status {payout.returncode}: {payout.stdout[-500:]}")
    else:
        history.payout_csv = (output_directory / "payout" / "payout.csv").read_text()
    (output_directory / "history.pickle").write_bytes(pickle.dumps(history))
    return history
