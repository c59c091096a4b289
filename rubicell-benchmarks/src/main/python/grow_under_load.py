#!/usr/bin/env python3
"""Grows a local cluster from 3 dispatch replicas and 1 shard to 5 and 4, and rotates its authority, under load.

It kills a node during each step. It exits with 1 unless every instruction is accepted within 500 ms, every reading
counts once, and the load lasts until the last step has ended. See docs/replicas.md.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

RUBICELL = Path(__file__).resolve().parents[4] / "bin/rubicell"
MAX_ACK_MS = 500
STEP_TIMEOUT_S = 180
WARM_UP_S = 15

FIRST_NODES = [
    *("api-0", "api-1", "gateway-0", "gateway-1", "gateway-2"),
    *(f"{prefix}-{index}" for prefix in ("dispatch", "metering-0", "settler") for index in range(3)),
]


class GrowingCluster:
    """A cluster on loopback that is changed only through the documented commands."""

    def __init__(self, directory: Path, period_s: int) -> None:
        self.directory = directory / "cluster"
        self.start_time = time.time()
        self.killed_nodes: list[str] = []
        topology_file = directory / "topology.toml"
        topology_file.write_text(
            f'[cluster]\nid = "growth"\nperiod_s = {period_s}\n[hosts]\n"127.0.0.1" = {json.dumps(FIRST_NODES)}\n'
        )
        self.run_command("cluster", "init", "--topology", topology_file)

    def log_progress(self, text: str) -> None:
        print(f"{time.time() - self.start_time:6.1f} s  {text}", file=sys.stderr, flush=True)

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        command = [str(argument) for argument in (RUBICELL, *arguments, "--cluster", self.directory)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def run_command(self, *arguments: object, retries: bool = False) -> str:
        """With `retries`, repeats a command that fails, as an administrator does while a node is down."""
        deadline = time.time() + STEP_TIMEOUT_S
        while True:
            process = self.start_command(*arguments)
            output = process.communicate()[0]
            if process.returncode == 0:
                return output
            if not retries or time.time() > deadline:
                raise RuntimeError(f"{arguments} exited with {process.returncode}: {output}")
            if arguments[:2] != ("cluster", "status"):
                self.log_progress(f"repeating {arguments[1]}: {output.splitlines()[-1][:250]}")
            time.sleep(1)

    def add_nodes(self, nodes: list[str]) -> None:
        file = self.directory / "cluster.toml"
        names = "".join(f"'{node}', " for node in nodes)
        file.write_text(file.read_text().replace("'api-0', ", f"'api-0', {names}", 1))
        self.run_command("cluster", "update")
        self.run_command("cluster", "up", *nodes)

    def fetch_status(self) -> list[dict[str, Any]]:
        """Waits until every node is ready."""
        output = self.run_command("cluster", "status", "--json", retries=True)
        return list(json.loads(output[output.index("[ {") :]))

    def find_leader(self, prefix: str) -> str:
        rows = self.fetch_status()
        return next(str(row["node"]) for row in rows if str(row["node"]).startswith(prefix) and row["role"] == "leader")

    def run_step(self, description: str, victim: str, delay_s: float, step: Callable[[], object]) -> None:
        """Kills `victim` with SIGKILL `delay_s` after `step` has begun, or at its end, and restarts it a second later."""
        self.log_progress(description)
        step_end = threading.Event()

        def kill_and_restart() -> None:
            step_end.wait(delay_s)
            os.kill(int((self.directory / "hosts/127.0.0.1" / victim / "node.pid").read_text().split()[0]), signal.SIGKILL)
            self.killed_nodes.append(victim)
            self.log_progress(f"killed {victim}")
            time.sleep(1)
            self.run_command("cluster", "up", victim)

        with ThreadPoolExecutor(1) as executor:
            restart = executor.submit(kill_and_restart)
            try:
                step()
            finally:
                step_end.set()
            restart.result()
        self.fetch_status()


def change_cluster(cluster: GrowingCluster, generator: random.Random) -> None:
    def run_step(description: str, victim: str, *command: object) -> None:
        delay_s = generator.uniform(0.5, 2.5)
        cluster.run_step(description, victim, delay_s, lambda: cluster.run_command(*command, retries=True))

    cluster.add_nodes(["dispatch-3", "dispatch-4"])
    for node in ("dispatch-3", "dispatch-4"):
        run_step(f"add {node}", cluster.find_leader("dispatch"), "cluster", "add-voter", node, "--reason", "growth")

    cluster.add_nodes([f"metering-{shard}-{index}" for shard in (1, 2, 3) for index in range(3)])
    for shard in (1, 2, 3):
        run_step(f"add shard {shard}", cluster.find_leader(f"metering-{shard - 1}"), "cluster", "add-shard", shard)
    run_step("rebalance", cluster.find_leader("metering-0"), "cluster", "rebalance", "--wait")

    run_step("add an authority", "settler-0", "authority", "add")
    run_step("move the clients", "gateway-0", "authority", "move-clients")
    run_step("move the nodes", "api-0", "authority", "move-nodes")
    run_step("retire the authority", cluster.find_leader("dispatch"), "authority", "retire")
    cluster.run_command("authority", "status", retries=True)


def list_failures(report: dict[str, Any], status: list[dict[str, Any]], spare_s: float) -> list[str]:
    voter_counts = {len(row["voters"]) for row in status if row["node"].startswith("dispatch")}
    # A shard that has received no readings holds little more than the first entries of its terms.
    idle_replicas = [row["node"] for row in status if row["node"].startswith("metering") and row["commit_index"] < 100]
    instructions, readings = report["instructions"], report["readings"]
    conditions = {
        f"an instruction was not accepted: {instructions}": instructions["accepted"] == instructions["submitted"] > 0,
        f"an acknowledgement took {report['ack_ms']['max']} ms": report["ack_ms"]["max"] <= MAX_ACK_MS,
        f"the history has violations: {report['violations_by_kind']}": report["violations"] == 0,
        f"the readings differ: {readings}": readings["counted"] == readings["acknowledged"] > 0,
        f"the dispatch replicas report {voter_counts} voters": voter_counts == {5},
        f"{idle_replicas} have stored no readings": not idle_replicas,
        f"the load ended {-spare_s:.0f} s before the last step; raise --duration-s": spare_s > 0,
    }
    return [failure for failure, is_met in conditions.items() if not is_met]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster, its logs and report.json")
    parser.add_argument("--scale", default="0.05", help="of 180,000 batteries (default: %(default)s)")
    parser.add_argument("--batteries-per-connection", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=210, help="of the load (default: %(default)s)")
    parser.add_argument("--period-s", type=int, default=10, help="the settlement period (default: %(default)s)")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    options = parser.parse_args()
    directory = options.directory.resolve()
    directory.mkdir(parents=True)
    subprocess.run(
        [
            *(RUBICELL, "simulate", "workload", "--workload=stress", f"--scale={options.scale}"),
            *(f"--duration-s={options.duration_s}", f"--seed={options.seed}", f"--output={directory / 'workload'}"),
            f"--batteries-per-connection={options.batteries_per_connection}",
        ],
        check=True,
    )
    workload, history = f"--workload={directory / 'workload'}", f"--history={directory / 'history'}"
    cluster = GrowingCluster(directory, options.period_s)
    clients = []
    try:
        cluster.run_command("cluster", "up")
        cluster.run_command("simulate", "enrol", workload)
        start_time = time.time() + WARM_UP_S + 10 + 100 * float(options.scale) / options.batteries_per_connection
        start_at = "--start-at=" + datetime.fromtimestamp(start_time, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        clients.append(cluster.start_command("simulate", "fleet", workload, history, start_at))
        clients.append(cluster.start_command("simulate", "operator", workload, history, start_at, f"--warm-up-s={WARM_UP_S}"))
        time.sleep(start_time - time.time())
        cluster.start_time = start_time
        change_cluster(cluster, random.Random(options.seed))
        spare_s = start_time + options.duration_s - time.time()
        status = cluster.fetch_status()
        cluster.log_progress("waiting for the end of the load")
        for client in clients:
            output = client.communicate()[0]
            if client.returncode != 0:
                raise RuntimeError(f"{client.args!r} exited with {client.returncode}: {output}")
        report_file = directory / "report.json"
        check = ("simulate", "check", workload, history, f"--bundles={directory / 'bundles'}", f"--report={report_file}")
        print(cluster.start_command(*check).communicate()[0][-2000:], file=sys.stderr)
    finally:
        for client in clients:
            client.kill()
        cluster.run_command("cluster", "down")
    report = json.loads(report_file.read_text())
    summary = {key: report[key] for key in ("instructions", "ack_ms", "readings", "violations")}
    print(json.dumps({"seed": options.seed, **summary, "killed_nodes": cluster.killed_nodes}))
    failures = list_failures(report, status, spare_s)
    print("\n".join(["FAIL", *failures]) if failures else "PASS")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
