"""Samples where the processes of one Linux host spend their time, and summarizes the samples of many hosts."""

import gzip
import http.client
import json
import math
import os
import ssl
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
ROLES = ("api", "dispatch", "metering", "settler", "gateway")
# The states of a thread, in ticks. "disk" is estimated from the threads that a sample finds in uninterruptible sleep.
STATES = ("user", "kernel", "disk", "runnable")
DISK_INDEX = STATES.index("disk")
STATUS_TIMEOUT_S = 2

Sample = dict[str, Any]


def sleep_until(epoch_s: float) -> None:
    time.sleep(max(0.0, epoch_s - time.time()))


def read_stat(path: Path) -> tuple[str, list[str]]:
    name, _, fields = path.read_text().partition("(")[2].rpartition(")")
    return name, fields.split()


def read_process_usage(process_id: int) -> Sample:
    """Returns the resident memory, the CPU ticks of the process, and the ticks in STATES of its threads by name."""
    ticks_by_thread: dict[str, list[int]] = defaultdict(lambda: [0] * len(STATES))
    for task in Path(f"/proc/{process_id}/task").iterdir():
        name, fields = read_stat(task / "stat")
        runnable_ticks = int((task / "schedstat").read_text().split()[1]) * TICKS_PER_S // 10**9
        disk_ticks = TICKS_PER_S if fields[0] == "D" else 0
        for index, ticks in enumerate((int(fields[11]), int(fields[12]), disk_ticks, runnable_ticks)):
            ticks_by_thread[name.rstrip("0123456789-#")][index] += ticks
    _, fields = read_stat(Path(f"/proc/{process_id}/stat"))
    resident_mb = int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20
    return {"ticks": int(fields[11]) + int(fields[12]), "rss_mb": resident_mb, "threads": ticks_by_thread}


def sample_usage(file_path: Path, get_process_ids: Callable[[], dict[str, int]], seconds: range, origin_s: int) -> None:
    with gzip.open(file_path, "wt") as file:
        for second in seconds:
            sleep_until(origin_s + second)
            stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
            usage_by_name: Sample = {"stolen": {"ticks": stolen_ticks, "rss_mb": 0, "threads": {}}}
            for name, process_id in get_process_ids().items():
                try:
                    usage_by_name[name] = read_process_usage(process_id)
                except (FileNotFoundError, ProcessLookupError):
                    continue  # The process or one of its threads has just ended.
            print(json.dumps({"second": second, "usage": usage_by_name}), file=file)


def sample_status(file_path: Path, host: str, port: int, credentials: Path, seconds: range, origin_s: int) -> None:
    """Records a node's /status. A second in which it does not answer has no sample."""
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    connection = http.client.HTTPSConnection(host, port, timeout=STATUS_TIMEOUT_S, context=context)
    with gzip.open(file_path, "wt") as file:
        for second in seconds:
            if time.time() > origin_s + second + 1:
                continue
            sleep_until(origin_s + second)
            try:
                connection.request("GET", "/status")
                print(json.dumps({"second": second, "status": json.load(connection.getresponse())}), file=file)
            except (OSError, http.client.HTTPException):
                connection.close()


def read_samples(path: Path) -> list[Sample]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def list_usage_changes(directory: Path) -> Iterator[tuple[int, str, Sample, Sample]]:
    """Yields the start of a second, a process, and its usage before and after. A restart leaves out that second."""
    for path in directory.rglob("usage.jsonl.gz"):
        for earlier, later in pairwise(read_samples(path)):
            for name, after in later["usage"].items():
                before = earlier["usage"].get(name)
                if before and before["ticks"] <= after["ticks"]:
                    yield earlier["second"], name, before, after


def subtract_thread_ticks(before: Sample, after: Sample, thread: str) -> list[int]:
    zeros = [0] * len(STATES)
    earlier, later = before["threads"].get(thread, zeros), after["threads"].get(thread, zeros)
    return [ticks if index == DISK_INDEX else max(0, ticks - earlier[index]) for index, ticks in enumerate(later)]


def print_cores(directory: Path, interval_s: int) -> None:
    """Prints each role's cores and memory, and the busiest dispatch node thread, for each interval."""
    totals: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for second, name, before, after in list_usage_changes(directory):
        row, role = totals[second // interval_s * interval_s], name.partition("-")[0]
        row[role] += (after["ticks"] - before["ticks"]) / TICKS_PER_S / interval_s
        row["server_gb"] += after["rss_mb"] / 1024 / interval_s if role in ROLES else 0
        if role == "dispatch":
            row[name] += sum(subtract_thread_ticks(before, after, "node")[:2]) / TICKS_PER_S / interval_s
    print("second server_cores", *ROLES, "leader_thread server_gb simulator_cores stolen_cores")
    for start_s, row in sorted(totals.items()):
        leader = max((value for name, value in row.items() if name.startswith("dispatch-")), default=0)
        cores = [row[role] for role in ROLES]
        values = (sum(cores), *cores, leader, row["server_gb"], row["fleet"], row["stolen"])
        print(start_s, *(f"{value:.2f}" for value in values))


def print_thread_states(directory: Path, phase_starts_s: list[int]) -> None:
    """Prints the mean number of threads in each state, for the threads that take 2% of a core in each process."""
    totals: dict[tuple[int, str, str], list[int]] = defaultdict(lambda: [0] * len(STATES))
    active_seconds: dict[tuple[int, str], int] = defaultdict(int)
    for second, name, before, after in list_usage_changes(directory):
        phase, role = max(start_s for start_s in phase_starts_s if start_s <= second), name.partition("-")[0]
        if role in ROLES and after["ticks"] > before["ticks"]:
            active_seconds[phase, role] += 1
            for thread in after["threads"]:
                for index, ticks in enumerate(subtract_thread_ticks(before, after, thread)):
                    totals[phase, role, thread][index] += ticks
    print("from_second role thread", *STATES)
    for (phase, role, thread), ticks_by_state in sorted(totals.items()):
        shares = [ticks / TICKS_PER_S / active_seconds[phase, role] for ticks in ticks_by_state]
        if sum(shares[:3]) >= 0.02:
            print(phase, role, thread.replace(" ", "_"), *(f"{share:.2f}" for share in shares))


def measure_reconnection_s(host_directory: Path, loss_s: int) -> float:
    """Returns how long a host's gateways took to accept 99% as many connections as its silent gateway had."""
    lost_count = 0
    accepted_by_second: dict[int, int] = defaultdict(int)
    for path in host_directory.glob("gateway-*.status.jsonl.gz"):
        for earlier, later in pairwise(read_samples(path)):
            if later["status"]["uptime_s"] < earlier["status"]["uptime_s"]:
                lost_count += earlier["status"]["connections"]
                break
            accepted_count = later["status"]["connections_accepted"] - earlier["status"]["connections_accepted"]
            accepted_by_second[later["second"]] += accepted_count
    seconds = sorted(second for second in accepted_by_second if second > loss_s)
    totals = zip(seconds, accumulate(accepted_by_second[second] for second in seconds), strict=True)
    return next((second - loss_s for second, total in totals if total >= 0.99 * lost_count), math.inf)


def print_reconnection_times(directory: Path, loss_s: int) -> None:
    host_directories = {path.parent for path in directory.rglob("gateway-*.status.jsonl.gz")}
    seconds_by_host = {path.name: measure_reconnection_s(path, loss_s) for path in host_directories}
    ordered = sorted(seconds_by_host.values())
    slowest = sorted(seconds_by_host.items(), key=lambda item: -item[1])[:6]
    print(f"reconnected_s: first {ordered[0]}, half {statistics.median_low(ordered)}", end=", ")
    print(f"90% {ordered[len(ordered) * 9 // 10]}, last {ordered[-1]}; slowest hosts {slowest}")
