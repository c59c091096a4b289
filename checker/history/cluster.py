"""Creates and controls a local cluster through bin/rubicell, process ids and nftables."""

import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from .records import AGGREGATOR_PERCENT, PERIOD_S, Enrolment, Json
from .transports import HOST, HttpClient, create_tls_context

RUBICELL = "bin/rubicell"
API_NODES = ["api-0", "api-1"]
GATEWAY_NODES = ["gateway-0", "gateway-1"]
SETTLER_NODES = ["settler-0", "settler-1", "settler-2"]
# Indexed by journal id.
JOURNAL_NODES = [[f"dispatch-{index}" for index in range(5)]] + [
    [f"metering-{shard}-{index}" for index in range(3)] for shard in range(2)
]
REPLICA_NODES = [node for nodes in JOURNAL_NODES for node in nodes]
ALL_NODES = REPLICA_NODES + API_NODES + GATEWAY_NODES + SETTLER_NODES
SMALL_RETENTION_TOML = "\n[journal]\nsegment_kib = 64\n\n[settler]\nretained_seals = 2\n"
# Each node runs under its own group id, by which nftables identifies the connections that it opens.
GROUP_IDS = {node: 52_000 + index for index, node in enumerate(ALL_NODES)}
NFTABLES_TABLE = "inet check_history"


def has_private_loopback() -> bool:
    return [name for _, name in socket.if_nameindex()] == ["lo"]


def format_fleet_file(enrolments: Iterable[Enrolment]) -> str:
    rows = ["battery_id,region_id,max_charge_w,max_discharge_w,capacity_wh,hub_id,zone_id,household_id"] + [
        f"{item.battery_id},{item.region_id},{item.rating_w},{item.rating_w},{item.capacity_wh},"
        f"{item.hub_id},{item.zone_id},{item.household_id}"
        for item in enrolments
    ]
    return "\n".join(rows) + "\n"


def run_command(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300, check=False
    )
    if check and result.returncode:
        raise RuntimeError(f"{' '.join(command)} exited with status {result.returncode}: {result.stdout}")
    return result


class Cluster:
    def __init__(self, directory: Path, base_port: int, has_partitions: bool, has_spare_shard: bool) -> None:
        self.has_spare_shard = has_spare_shard
        self.has_partitions = has_partitions
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.directory = directory
        self.base_port = base_port
        self.admin_clients: dict[str, HttpClient] = {}

    def run_rubicell(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_command(RUBICELL, *arguments, "--cluster", self.directory, check=check)

    def create_cluster(self, has_small_retention: bool) -> None:
        """With has_spare_shard, the replicas of shard 1 are configured, but `cluster add-shard` has not run."""
        options = ("--period-s", PERIOD_S, "--base-port", self.base_port, "--shards", 1 if self.has_spare_shard else 2)
        self.run_rubicell("cluster", "init", *options)
        path = self.directory / "cluster.toml"
        text = path.read_text() + SMALL_RETENTION_TOML * has_small_retention
        if self.has_spare_shard:
            text = text.replace("'gateway-0'", ", ".join(map(repr, [*JOURNAL_NODES[2], "gateway-0"])))
        if text != path.read_text():
            path.write_text(text)
            self.run_rubicell("cluster", "update")

    def import_fleet(self, enrolments: list[Enrolment]) -> None:
        path = self.directory / "fleet.csv"
        path.write_text(format_fleet_file(enrolments))
        self.run_rubicell("fleet", "import", path)

    def issue_certificate(self, role: str, name: str) -> Path:
        authority, directory = self.directory / "authority", self.directory / "credentials" / name
        directory.mkdir()
        shutil.copy(authority / "ca.pem", directory)
        run_command(
            *(
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "ec",
                "-pkeyopt",
                "ec_paramgen_curve:P-256",
                "-nodes",
                "-days",
                "365",
            ),
            *("-config", os.devnull, "-subj", f"/OU={role}/CN={name}"),
            *("-addext", "keyUsage=critical,digitalSignature", "-addext", "extendedKeyUsage=clientAuth"),
            *("-CA", authority / "ca.pem", "-CAkey", authority / "key.pem"),
            *("-keyout", directory / "key.pem", "-out", directory / "certificate.pem"),
        )
        return directory

    def get_first_port(self, node: str) -> int:
        role, *numbers = node.split("-")
        offset = {"api": 0, "dispatch": 30, "settler": 51, "metering": 72 + 9 * int(numbers[0]), "gateway": 360}[role]
        return self.base_port + offset + 3 * int(numbers[-1])

    def get_client_ports(self, nodes: list[str]) -> list[int]:
        return [self.get_first_port(node) + 2 for node in nodes]

    def create_api_clients(self, credentials_name: str) -> list[HttpClient]:
        context = create_tls_context(self.directory / "credentials" / credentials_name)
        return [HttpClient(port, context, index) for index, port in enumerate(self.get_client_ports(API_NODES))]

    def get_node_directory(self, node: str) -> Path:
        return self.directory / "hosts" / HOST / node

    def get_pid(self, node: str) -> int | None:
        process = self.processes.get(node)
        return process.pid if process and process.poll() is None else None

    def get_log_path(self, node: str) -> Path:
        return self.directory / f"{node}.log"

    def start_nodes(self, nodes: list[str]) -> None:
        for node in nodes:
            if self.get_pid(node) is None:
                with self.get_log_path(node).open("ab") as log_file:
                    self.processes[node] = subprocess.Popen(
                        [RUBICELL, "node", self.get_node_directory(node)],
                        stdin=subprocess.DEVNULL,
                        stdout=log_file,
                        stderr=subprocess.STDOUT,
                        group=GROUP_IDS[node] if self.has_partitions else None,
                    )

    def set_blocked_links(self, links: Iterable[tuple[str, str]], loss_percent: int = 100) -> None:
        """Drops loss_percent of the packets from the first node of each link to the second. Client ports stay open."""
        if not self.has_partitions:
            return
        verdict = "drop" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent} drop"
        rules = [f"meta skgid {group_id} ct state new ct mark set {group_id}" for group_id in GROUP_IDS.values()]
        for sender, receiver in sorted(links):
            for direction, opener, acceptor in (("original", sender, receiver), ("reply", receiver, sender)):
                first_port = self.get_first_port(acceptor)
                ports = f"{{ {first_port}, {first_port + 2} }}"
                rules.append(
                    f"ct mark {GROUP_IDS[opener]} ct direction {direction} meta l4proto tcp "
                    f"ct original proto-dst {ports} jump blocked"
                )
        marking_rules, blocking_rules = rules[: len(GROUP_IDS)], rules[len(GROUP_IDS) :]
        script = [f"add table {NFTABLES_TABLE}", f"flush table {NFTABLES_TABLE}", f"table {NFTABLES_TABLE} {{"]
        script += ["chain blocked {", verdict, "}"]
        script += ["chain output {", "type filter hook output priority 0;", *marking_rules, "}"]
        script += ["chain input {", "type filter hook input priority 0;", *blocking_rules, "}", "}"]
        subprocess.run(["nft", "-f", "-"], input="\n".join(script) + "\n", text=True, check=True)

    def stop_cluster(self) -> None:
        self.send_signal(ALL_NODES, signal.SIGKILL)
        for process in self.processes.values():
            process.wait()
        if self.has_partitions:
            run_command("nft", "delete", "table", *NFTABLES_TABLE.split(), check=False)

    def send_signal(self, nodes: list[str], signal_number: signal.Signals) -> None:
        for pid in [self.get_pid(node) for node in nodes]:
            if pid is not None:
                os.kill(pid, signal_number)

    async def get_statuses(self, nodes: list[str]) -> dict[str, Json]:
        """Returns each node's /status, or an empty object if it does not answer within 1 s."""
        if not self.admin_clients:
            context = create_tls_context(self.directory / "credentials" / "viewer")
            self.admin_clients = {node: HttpClient(self.get_first_port(node) + 1, context) for node in ALL_NODES}
        requests = [self.admin_clients[node].request_json("/status", timeout_s=1) for node in nodes]
        return {node: attempt.body for node, attempt in zip(nodes, await asyncio.gather(*requests))}

    def run_payout(self, bundles_directory: Path, output_directory: Path) -> subprocess.CompletedProcess[str]:
        options = ("--aggregator-percent", AGGREGATOR_PERCENT, "--output", output_directory)
        trust_path = self.directory / "trusted-keys.pem"
        return run_command(RUBICELL, "payout", bundles_directory, "--trust", trust_path, *options, check=False)

    def run_verifiers(self, bundle_path: Path, *options: object) -> list[tuple[str, int, str]]:
        """Returns the name, exit status and output of each verifier."""
        commands = {"java": [RUBICELL, "verify"], "python": [sys.executable, "-B", "verifiers/python/verify.py"]}
        trust_path = self.directory / "trusted-keys.pem"
        results = {
            name: run_command(*command, bundle_path, "--trust", trust_path, *options, check=False)
            for name, command in commands.items()
        }
        return [(name, result.returncode, result.stdout) for name, result in results.items()]
