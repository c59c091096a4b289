"""Measures what a grid operator uses, on a local cluster with 330 regions and 4,200 zones.

Usage, from the repository root: operator_benchmark.py VTN OUTPUT_DIRECTORY
VTN is the example server of go-openadr; see docs/openadr.md. Prints one JSON line for each phase:
OpenADR beside the direct API, declarations without and with bookings, and the telemetry throughout.
"""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from console_benchmark import wait_until

REGION_IDS = [f"region-{index}" for index in range(330)]
TARGET_IDS = REGION_IDS[:300]
DIRECT_IDS = REGION_IDS[300:]
BATTERY_COUNT = 18_000
REQUESTS_PER_MINUTE = 2_000
COLD_SECONDS = 20
WINDOW_SECONDS = 60
BASE_PORT = 7400
API_PORT = BASE_PORT + 2
SERVER_PORT = BASE_PORT - 1
WEBHOOK_PORTS = [BASE_PORT - 2, BASE_PORT - 3]
METRICS_PORTS = [BASE_PORT - 4, BASE_PORT - 5]


class Client:
    """Keeps one connection for each thread."""

    def __init__(self, port: int, tls: ssl.SSLContext | None = None) -> None:
        self.port = port
        self.tls = tls
        self.headers = {"Content-Type": "application/json"}
        self.connections = threading.local()

    def send(self, path: str, body: object = None) -> bytes:
        if not hasattr(self.connections, "value"):
            self.connections.value = (
                http.client.HTTPSConnection("127.0.0.1", self.port, context=self.tls)
                if self.tls
                else http.client.HTTPConnection("127.0.0.1", self.port)
            )
        data = body if body is None or isinstance(body, str) else json.dumps(body)
        connection = self.connections.value
        try:
            connection.request(
                "GET" if body is None else "POST", path, data, self.headers
            )
            response = connection.getresponse()
            content = bytes(response.read())
        except OSError:
            connection.close()
            raise
        if response.status >= 300:
            raise OSError(f"{path} returned HTTP {response.status}: {content[:300]!r}")
        return content

    def fetch_json(self, path: str, body: object = None) -> Any:
        return json.loads(self.send(path, body))


def run_rubicell(*arguments: object) -> str:
    return subprocess.check_output(["bin/rubicell", *map(str, arguments)], text=True)


@contextlib.contextmanager
def start_process(log_file: Path, *command: object) -> Iterator[None]:
    with log_file.open("w") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        try:
            yield
        finally:
            process.terminate()


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat(timespec="milliseconds")


def summarize_values(values: list[float]) -> dict[str, float]:
    values = sorted(values)
    return {
        "count": len(values),
        "p50": round(values[len(values) // 2], 1),
        "p99": round(values[len(values) * 99 // 100], 1),
        "max": round(values[-1], 1),
    }


def print_result(phase: str, **values: object) -> None:
    print(json.dumps({"phase": phase, **values}), flush=True)


@contextlib.contextmanager
def start_cluster(directory: Path) -> Iterator[Client]:
    """Yields an operator's client once the simulated batteries are available."""
    os.environ["RUBICELL_CLUSTER"] = str(directory / "cluster")
    workload = directory / "workload"
    options = f"--scale={BATTERY_COUNT / 180_000} --batteries-per-connection=200 --zones=4200 --duration-s=900 --seed=1"
    run_rubicell(
        "simulate",
        "workload",
        "--workload=evening",
        f"--output={workload}",
        *options.split(),
    )
    run_rubicell("cluster", "init", "--shards=1", f"--base-port={BASE_PORT}")
    credentials = next((directory / "cluster").glob("*/operator"))
    tls = ssl.create_default_context(cafile=credentials / "ca.pem")
    tls.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    api = Client(API_PORT, tls)
    try:
        run_rubicell("cluster", "up")
        run_rubicell("fleet", "import", workload / "fleet.csv")
        arguments = [
            "simulate",
            "fleet",
            f"--workload={workload}",
            f"--history={directory}/history",
        ]
        with start_process(directory / "fleet.log", "bin/rubicell", *arguments):
            wait_until(
                lambda: (
                    sum(
                        region["available_count"]
                        for region in api.fetch_json("/v1/regions")["regions"]
                    )
                    > 0.9 * BATTERY_COUNT
                )
            )
            yield api
    finally:
        run_rubicell("cluster", "down")


def send_at_rate(seconds: int, task: Callable[[int], float]) -> list[float]:
    """Runs `task` at random times, without waiting for earlier ones."""
    with ThreadPoolExecutor(8) as executor:
        futures = []
        send_time = time.monotonic()
        for index in range(seconds * REQUESTS_PER_MINUTE // 60):
            send_time += random.expovariate(REQUESTS_PER_MINUTE / 60)
            time.sleep(max(0, send_time - time.monotonic()))
            futures.append(executor.submit(task, index))
    return [future.result() for future in futures]


def read_buckets(port: int) -> Counter[float]:
    pattern = r'acknowledgement_seconds_bucket\{le="(.*)"\} (\d+)'
    text = Client(port).send("/metrics").decode()
    return Counter(
        {1000 * float(bound): int(count) for bound, count in re.findall(pattern, text)}
    )


def configure_server(server: Client) -> str:
    """Returns the id of a new program."""
    form_client = Client(SERVER_PORT)
    form_client.headers = {"Content-Type": "application/x-www-form-urlencoded"}
    form = "grant_type=client_credentials&client_id=operator&client_secret=secret"
    wait_until(lambda: form_client.send("/auth/server"))
    server.headers["Authorization"] = (
        "Bearer " + form_client.fetch_json("/auth/token", form)["access_token"]
    )
    server.send(
        "/vens",
        {
            "objectType": "BL_VEN_REQUEST",
            "clientID": "fleet",
            "venName": "fleet",
            "targets": TARGET_IDS,
        },
    )
    return str(server.fetch_json("/programs", {"programName": "benchmark"})["id"])


def write_configuration(directory: Path, index: int, program_id: str) -> Path:
    (directory / "secret").write_text("secret")
    file = directory / f"openadr-{index}.toml"
    file.write_text(
        f"""server_url = "http://127.0.0.1:{SERVER_PORT}"
client_name = "fleet"
client_id = "fleet"
client_secret_file = "secret"
listen = "127.0.0.1:{WEBHOOK_PORTS[index]}"
webhook_url = "http://127.0.0.1:{WEBHOOK_PORTS[index]}/webhook"
metrics_listen = "127.0.0.1:{METRICS_PORTS[index]}"
program = [{{id = "{program_id}", price_per_mwh = 100}}]
"""
        + "".join(
            f'[[target]]\nname = "{name}"\nregion_id = "{name}"\n'
            for name in TARGET_IDS
        )
    )
    return file


def list_booking_delays(
    directory: Path, post_times_by_id: dict[str, float]
) -> list[float]:
    """Returns the milliseconds from each event's POST until either instance logged its booking."""
    delays_by_id = dict.fromkeys(post_times_by_id, float("inf"))
    for log_file in directory.glob("openadr-*.log"):
        pattern = r'"timestamp":(\d+).*"event (\w+): booked'
        for timestamp, event_id in re.findall(pattern, log_file.read_text()):
            if event_id in delays_by_id:
                delay_millis = int(timestamp) - 1000 * post_times_by_id[event_id]
                delays_by_id[event_id] = min(delays_by_id[event_id], delay_millis)
    return list(delays_by_id.values())


def measure_openadr(api: Client, server_program: str, directory: Path) -> None:
    """Two instances follow events for now, while other regions get instructions directly."""
    server = Client(SERVER_PORT)
    options = f"-addr 127.0.0.1:{SERVER_PORT} -insecure-webhooks -client operator:secret:bl -client fleet:secret:ven"
    with contextlib.ExitStack() as stack:
        stack.enter_context(
            start_process(directory / "vtn.log", server_program, *options.split())
        )
        program_id = configure_server(server)
        for index in range(len(WEBHOOK_PORTS)):
            file = write_configuration(directory, index, program_id)
            stack.enter_context(
                start_process(file.with_suffix(".log"), "bin/rubicell", "openadr", file)
            )
        wait_until(
            lambda: len(server.fetch_json("/subscriptions")) == len(WEBHOOK_PORTS)
        )

        post_times_by_id: dict[str, float] = {}

        def post_event(index: int) -> float:
            start_time = time.time()
            payload = {"type": "DISPATCH_SETPOINT", "values": [-random.randint(5, 20)]}
            event = server.fetch_json(
                "/events",
                {
                    "programID": program_id,
                    "targets": [TARGET_IDS[index % len(TARGET_IDS)]],
                    "intervalPeriod": {
                        "start": "0001-01-01T00:00:00Z",
                        "duration": "PT30S",
                    },
                    "intervals": [{"id": 0, "payloads": [payload]}],
                },
            )
            post_times_by_id[event["id"]] = start_time
            return 1000 * (time.time() - start_time)

        def submit_directly(index: int) -> float:
            start_time = time.time()
            api.send(
                "/v1/instructions",
                {
                    "instruction_id": f"direct-{time.time_ns()}",
                    "issued_at": format_time(start_time),
                    "regions": [DIRECT_IDS[index % len(DIRECT_IDS)]],
                    "power_w": 1000 * random.randint(5, 20),
                    "duration_s": 30,
                    "price_per_mwh": "100",
                },
            )
            return 1000 * (time.time() - start_time)

        for seconds in [COLD_SECONDS, WINDOW_SECONDS]:
            post_times_by_id.clear()
            old_buckets = list(map(read_buckets, METRICS_PORTS))
            with ThreadPoolExecutor(1) as executor:
                events = executor.submit(send_at_rate, seconds, post_event)
                direct_millis = send_at_rate(seconds, submit_directly)
            time.sleep(1)
            buckets = sum(
                (
                    read_buckets(port) - old
                    for port, old in zip(METRICS_PORTS, old_buckets)
                ),
                Counter[float](),
            )
            count = buckets[float("inf")]
            print_result(
                "openadr" if seconds == WINDOW_SECONDS else "openadr_cold",
                event_count=len(events.result()),
                acknowledgement_count=count,
                p50_at_most_ms=min(
                    bound for bound in buckets if buckets[bound] >= 0.5 * count
                ),
                p99_at_most_ms=min(
                    bound for bound in buckets if buckets[bound] >= 0.99 * count
                ),
                post_ms=summarize_values(events.result()),
                from_post_ms=summarize_values(
                    list_booking_delays(directory, post_times_by_id)
                ),
                direct_ms=summarize_values(direct_millis),
            )


def measure_declarations(api: Client, phase: str) -> None:
    results = {}
    for name, path in [
        ("first_ms", ""),
        ("json_ms", ""),
        ("csv_ms", ".csv"),
        ("one_region_ms", "?regions=region-0"),
    ]:
        start_time = time.monotonic()
        api.send("/v1/declarations" + path)
        results[name] = round(1000 * (time.monotonic() - start_time))
    print_result(phase, **results)


def book_regions(api: Client) -> None:
    """Books 48 half hours in each region, which reverse every 4 hours."""
    declarations = api.fetch_json("/v1/declarations")
    start_time = datetime.fromisoformat(declarations["start_at"]).timestamp() + 1800
    outcomes: Counter[str] = Counter()
    begin_time = time.monotonic()
    for region in declarations["regions"]:
        watts = min(region["export_limit_w"][0], region["import_limit_w"][0]) // 6
        blocks = [
            {
                "instruction_id": f"{region['region_id']}-{index}",
                "issued_at": format_time(time.time()),
                "regions": [region["region_id"]],
                "power_w": watts if index // 8 % 2 == 0 else -watts,
                "start_at": format_time(start_time + 1800 * index),
                "duration_s": 1800,
                "price_per_mwh": "100",
            }
            for index in range(48)
        ]
        answer = api.fetch_json("/v1/instruction-batches", {"instructions": blocks})
        outcomes.update(
            outcome.get("reason", "accepted") for outcome in answer["outcomes"]
        )
    print_result("booking", seconds=round(time.monotonic() - begin_time, 1), **outcomes)


def kill_leader(directory: Path) -> None:
    leader = re.findall(
        r"(?m)^(dispatch\S+) .* leader ", run_rubicell("cluster", "status")
    )[0]
    pid_file = next(directory.glob(f"cluster/hosts/*/{leader}/node.pid"))
    os.kill(int(pid_file.read_text().split()[0]), signal.SIGKILL)


@contextlib.contextmanager
def measure_telemetry(api: Client) -> Iterator[None]:
    """An age is that of a region's readings when its sample reaches this process."""
    lines: list[tuple[float, bytes]] = []
    connection = http.client.HTTPSConnection("127.0.0.1", api.port, context=api.tls)
    connection.request("GET", "/v1/telemetry")
    response = connection.getresponse()
    threading.Thread(
        target=lambda: lines.extend((time.time(), line) for line in response),
        daemon=True,
    ).start()
    yield
    samples = [
        (arrival, json.loads(line[6:]))
        for arrival, line in list(lines)
        if line.startswith(b"data: ")
    ]
    ages_millis: list[float] = []
    coverages = []
    for arrival, sample in samples:
        delay_millis = 1000 * (
            arrival - datetime.fromisoformat(sample["time"]).timestamp()
        )
        ages_millis += [
            delay_millis + region["age_ms"]
            for region in sample["regions"]
            if "age_ms" in region
        ]
        coverages.append(
            sum(region["reporting_count"] for region in sample["regions"])
            / BATTERY_COUNT
        )
    print_result(
        "telemetry",
        missing_count=samples[-1][1]["id"] - samples[0][1]["id"] + 1 - len(samples),
        min_coverage=round(min(coverages), 3),
        interval_ms=summarize_values(
            [
                1000 * (later[0] - earlier[0])
                for earlier, later in itertools.pairwise(samples)
            ]
        ),
        age_ms=summarize_values(ages_millis),
    )


def main() -> None:
    directory = Path(sys.argv[2]).resolve()
    directory.mkdir(parents=True)
    with start_cluster(directory) as api, measure_telemetry(api):
        measure_openadr(api, sys.argv[1], directory)
        measure_declarations(api, "declarations")
        book_regions(api)
        kill_leader(directory)
        time.sleep(2)
        measure_declarations(api, "declarations_with_bookings_after_failover")


if __name__ == "__main__":
    main()
