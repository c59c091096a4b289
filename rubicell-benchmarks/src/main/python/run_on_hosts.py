#!/usr/bin/env python3
"""Runs one step of a benchmark on separate Linux hosts, which lose and regain a site. See docs/separate-hosts.md."""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from dataclasses import asdict, dataclass
from datetime import UTC, datetime
from pathlib import Path

import host_usage
from host_usage import sleep_until

SITE_COUNT = 3
CORE_HOSTS_PER_SITE = 3
DISPATCH_REPLICA_COUNT = 5
SIMULATORS_PER_HOST = 3  # Each needs two descriptors for a battery that fails over.
WARM_UP_S = 15
READY_TIMEOUT_S = 420
SIMULATOR_OPTIONS = "-Xms1g -Xmx6g -XX:ConcGCThreads=2 -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"


@dataclass
class Layout:
    nodes_by_host: dict[str, list[str]]
    edge_hosts: list[str]
    client_host: str


@dataclass
class Host:
    """One host's part of a run. Its files are in data_directory, and its logs and samples in output_directory."""

    name: str
    command: str
    layout: Layout
    data_directory: Path
    output_directory: Path

    def get_nodes(self) -> list[str]:
        return self.layout.nodes_by_host.get(self.name, [])

    def get_run_options(self) -> list[str]:
        return [f"--cluster={self.data_directory}/cluster", f"--workload={self.data_directory}/workload"]

    def get_process_id(self, name: str) -> int:
        return int((self.data_directory / f"{name}.pid").read_text())

    def start_process(self, name: str, command: list[str]) -> None:
        with (self.output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        new_file = self.data_directory / f"{name}.pid.new"  # The sampler reads the file meanwhile.
        new_file.write_text(str(process.pid))
        new_file.replace(self.data_directory / f"{name}.pid")

    def start_node(self, node: str) -> None:
        self.start_process(node, [self.command, "node", f"{self.data_directory}/cluster/hosts/{self.name}/{node}"])

    def assign_gateway_cpus(self, gateways: list[str]) -> None:
        """The running gateways share one CPU for each, so that a lost site's CPUs are lost too."""
        cpus = sorted(os.sched_getaffinity(0))[: len(gateways)]
        for gateway in gateways:
            command = ["taskset", "--all-tasks", "-pc", ",".join(map(str, cpus)), str(self.get_process_id(gateway))]
            subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=False)


def get_site(node: str) -> int:
    return int(node.rpartition("-")[2]) % SITE_COUNT


def create_layout(hosts: list[str], shard_count: int) -> Layout:
    """The first host is the client's, the next nine have the replicas, and each other has one gateway of each site."""
    client_host, core_hosts = hosts[0], hosts[1 : 1 + SITE_COUNT * CORE_HOSTS_PER_SITE]
    edge_hosts = hosts[1 + len(core_hosts) :]
    if not edge_hosts:
        sys.exit(f"--hosts needs at least {2 + SITE_COUNT * CORE_HOSTS_PER_SITE} names, but has {len(hosts)}")
    nodes_by_host = {}
    for site in range(SITE_COUNT):
        first, second, third = core_hosts[site * CORE_HOSTS_PER_SITE : (site + 1) * CORE_HOSTS_PER_SITE]
        nodes_by_host[first] = [f"dispatch-{site}", f"api-{site}"]
        has_second_replica = site + SITE_COUNT < DISPATCH_REPLICA_COUNT
        # The settlers share a host, so that their archive can be a local directory.
        settlers = [f"settler-{index}" for index in range(SITE_COUNT)]
        nodes_by_host[second] = [f"dispatch-{site + SITE_COUNT}"] if has_second_replica else settlers
        nodes_by_host[third] = [f"metering-{shard}-{site}" for shard in range(shard_count)]
    for index, host in enumerate(edge_hosts):
        nodes_by_host[host] = [f"gateway-{index * SITE_COUNT + site}" for site in range(SITE_COUNT)]
    return Layout(nodes_by_host, edge_hosts, client_host)


def prepare_run(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.input_directory
    directory.mkdir(parents=True)
    layout = create_layout(arguments.hosts, arguments.shards)
    (directory / "layout.json").write_text(json.dumps(asdict(layout)))
    rows = [f"{json.dumps(host)} = {json.dumps(nodes)}" for host, nodes in layout.nodes_by_host.items()]
    settings = ["[cluster]", 'id = "benchmark"', f"period_s = {arguments.period_s}", "close_grace_s = 5"]
    archive = ["[archive]", f"directory = {json.dumps(str(arguments.archive_directory))}"]
    topology = directory / "topology.toml"
    topology.write_text("\n".join([*settings, "[hosts]", *rows, *archive, ""]))
    command = [arguments.command, "cluster", "init", f"--topology={topology}", f"--cluster={directory}/cluster"]
    subprocess.run(command, check=True)
    shutil.make_archive(str(directory / "workload"), "zip", arguments.workload)


def start_servers(host: Host, input_directory: Path) -> None:
    shutil.copytree(input_directory / "cluster", host.data_directory / "cluster")
    if "settler-0" in host.get_nodes():
        cluster = f"--cluster={host.data_directory}/cluster/hosts/{host.name}"
        subprocess.run([host.command, "archive", "init", cluster], check=True)
    for node in host.get_nodes():
        host.start_node(node)
    shutil.unpack_archive(input_directory / "workload.zip", host.data_directory / "workload")
    if host.name == host.layout.client_host:
        subprocess.run([host.command, "simulate", "enrol", *host.get_run_options()], check=True)


def connect_fleet(host: Host, field_options: list[str]) -> None:
    """Each battery uses the three gateways of its own host, so its traffic stays off the network between the hosts."""
    with (host.data_directory / "status.json").open("w") as file:  # It has the admin ports.
        cluster = f"--cluster={host.data_directory}/cluster"
        subprocess.run([host.command, "cluster", "status", cluster, "--json"], stdout=file, check=False)
    if host.name not in host.layout.edge_hosts:
        return
    connect_start_s = time.monotonic()
    gateways = host.get_nodes()
    host.assign_gateway_cpus(gateways)
    cpus = sorted(os.sched_getaffinity(0))
    simulator_cpus = ",".join(map(str, cpus[len(gateways) :] or cpus))
    start_file = host.data_directory / "start-time"
    start_file.touch()
    os.environ["JDK_JAVA_OPTIONS"] = SIMULATOR_OPTIONS
    for index in range(SIMULATORS_PER_HOST):
        part = host.layout.edge_hosts.index(host.name) * SIMULATORS_PER_HOST + index
        command = ["taskset", "-c", simulator_cpus, host.command, "simulate", "fleet", *host.get_run_options()]
        command += [f"--history={host.data_directory}/history", "--start-from-stdin", f"--part={part}"]
        command += [f"--parts={len(host.layout.edge_hosts) * SIMULATORS_PER_HOST}", *field_options]
        command += [f"--gateway={gateway}" for gateway in gateways]
        host.start_process(
            f"fleet-{index}", ["bash", "-c", 'exec "$@" < <(tail --pid=$$ -f "$0")', str(start_file), *command]
        )
    wait_for_simulators(host, "ready")
    print(f"connected_s {time.monotonic() - connect_start_s:.0f}")


def wait_for_simulators(host: Host, prefix: str) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_S
    for index in range(SIMULATORS_PER_HOST):
        log_file = host.output_directory / f"fleet-{index}.log"
        while not any(line.startswith(prefix) for line in log_file.read_text().splitlines()):
            if time.monotonic() > deadline:
                sys.exit(f"{log_file} has no line that starts with {prefix!r} after {READY_TIMEOUT_S} s")
            time.sleep(0.5)


def lose_site(host: Host, site: int, loss_epoch_s: float, return_epoch_s: float) -> None:
    """The site's processes fall silent without closing a connection, and are later replaced by new ones."""
    lost_nodes = [node for node in host.get_nodes() if get_site(node) == site]
    gateways = [node for node in host.get_nodes() if node.startswith("gateway")]
    sleep_until(loss_epoch_s)
    for node in lost_nodes:
        os.kill(host.get_process_id(node), signal.SIGSTOP)
    host.assign_gateway_cpus([node for node in gateways if node not in lost_nodes])
    sleep_until(return_epoch_s - 1)
    for node in lost_nodes:
        os.kill(host.get_process_id(node), signal.SIGKILL)
    sleep_until(return_epoch_s)
    for node in lost_nodes:
        host.start_node(node)
    time.sleep(1)  # A JVM sizes its thread pools by the CPUs that it has at its start.
    host.assign_gateway_cpus(gateways)


def start_status_samplers(host: Host, seconds: range, start_epoch_s: int) -> None:
    credentials = host.data_directory / "cluster/credentials/viewer"
    for node in json.loads((host.data_directory / "status.json").read_text()):
        if node["node"] in host.get_nodes():
            file_path = host.output_directory / f"{node['node']}.status.jsonl.gz"
            arguments = (file_path, node["host"], node["admin_port"], credentials, seconds, start_epoch_s)
            threading.Thread(target=host_usage.sample_status, args=arguments).start()


def replay_workload(host: Host, start_epoch_s: int, lost_site: int) -> None:
    start_time = datetime.fromtimestamp(start_epoch_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    if host.name == host.layout.client_host:
        command = [host.command, "simulate", "operator", *host.get_run_options(), f"--warm-up-s={WARM_UP_S}"]
        subprocess.run([*command, f"--history={host.data_directory}/history", f"--start-at={start_time}"], check=True)
        return
    workload = host.data_directory / "workload"
    with (workload / "instructions.csv").open() as file:
        duration_s = max(int(row["offset_ms"]) for row in csv.DictReader(file)) // 1000
    with (workload / "events.csv").open() as file:
        for row in csv.DictReader(file):
            if row["target"] == "site":
                loss_epoch_s = start_epoch_s + int(row["offset_ms"]) / 1000
                return_epoch_s = loss_epoch_s + int(row["duration_ms"]) / 1000
                threading.Thread(target=lose_site, args=(host, lost_site, loss_epoch_s, return_epoch_s)).start()
    is_edge = host.name in host.layout.edge_hosts
    simulators = [f"fleet-{index}" for index in range(SIMULATORS_PER_HOST if is_edge else 0)]
    if is_edge:
        (host.data_directory / "start-time").write_text(f"{start_time}\n")
    seconds, names = range(duration_s + 1), host.get_nodes() + simulators
    start_status_samplers(host, seconds, start_epoch_s)
    usage_file = host.output_directory / "usage.jsonl.gz"
    host_usage.sample_usage(usage_file, lambda: {n: host.get_process_id(n) for n in names}, seconds, start_epoch_s)
    if is_edge:
        wait_for_simulators(host, "finished")


def summarize_run(arguments: argparse.Namespace) -> None:
    host_usage.print_cores(arguments.output_directory, arguments.interval_s)
    host_usage.print_thread_states(arguments.output_directory, [0, *arguments.phases_s])
    if arguments.phases_s:
        host_usage.print_reconnection_times(arguments.output_directory, arguments.phases_s[0])


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--command", default="bin/rubicell", help="the rubicell command (default: %(default)s)")
    parser.add_argument("--input-directory", type=Path, default=Path("build/hosts"), help="what prepare writes")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp/rubicell-run"))
    parser.add_argument("--output-directory", type=Path, default=Path("/var/tmp/rubicell-output"))
    parser.add_argument("--host", default=os.uname().nodename, help="this host's name in --hosts")
    steps = parser.add_subparsers(dest="step", required=True)
    prepare = steps.add_parser("prepare", help="create the cluster, once")
    prepare.add_argument("--workload", type=Path, required=True)
    prepare.add_argument("--hosts", nargs="+", required=True, help=create_layout.__doc__)
    prepare.add_argument("--shards", type=int, default=4)
    prepare.add_argument("--period-s", type=int, default=60)
    prepare.add_argument("--archive-directory", type=Path, default=Path("/var/tmp/rubicell-run/archive"))
    steps.add_parser("start", help="start the servers and enrol the fleet")
    steps.add_parser("connect", help="connect the fleet").add_argument("field_options", nargs="*")
    replay = steps.add_parser("replay", help="replay the workload, and sample CPU time and memory")
    replay.add_argument("--start-at", type=int, required=True, help="the Unix second of offset 0, at least 45 s ahead")
    replay.add_argument(
        "--lost-site", type=int, choices=range(SITE_COUNT), default=0, help="a node's last number modulo 3"
    )
    summarize = steps.add_parser("summarize", help="print the samples that are under --output-directory")
    summarize.add_argument("--interval-s", type=int, default=10)
    summarize.add_argument(
        "--phases-s", type=int, nargs="*", default=[], help="the second of the site's loss, and of later phases"
    )
    return parser


def main() -> None:
    arguments = create_parser().parse_args()
    if arguments.step == "prepare":
        return prepare_run(arguments)
    if arguments.step == "summarize":
        return summarize_run(arguments)
    layout = Layout(**json.loads((arguments.input_directory / "layout.json").read_text()))
    host = Host(arguments.host, arguments.command, layout, arguments.data_directory, arguments.output_directory)
    host.output_directory.mkdir(parents=True, exist_ok=True)
    if arguments.step == "start":
        return start_servers(host, arguments.input_directory)
    if arguments.step == "connect":
        return connect_fleet(host, arguments.field_options)
    return replay_workload(host, arguments.start_at, arguments.lost_site)


if __name__ == "__main__":
    main()
