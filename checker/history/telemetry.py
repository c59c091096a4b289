"""Follows the telemetry and fetches declarations, and compares them with the journal (docs/telemetry.md)."""

import asyncio
import itertools
import json
from collections import defaultdict

from .api_clients import parse_time
from .cluster import Cluster
from .journal import Journal, interpolate_power
from .records import History, Json
from .report import Report
from .spans import compute_spans
from .transports import HOST, HttpClient

SILENCE_TIMEOUT_S = 2.5
HALF_HOUR_S = 1800
# The longest time from an entry's timestamp until a leader that answers queries has applied it.
APPLY_DELAY_MS = 3000
# A sum may hold readings of this age: 5 s at a gateway, 2 s for its report, and the links' delays.
MAX_READING_AGE_S = 12


async def read_stream(client: HttpClient, samples: list[Json]) -> None:
    """Appends the samples after the last one of `samples`, until the node is silent or ends the stream."""
    async with asyncio.timeout(SILENCE_TIMEOUT_S):
        reader, writer = await client.acquire_connection()
    try:
        resumption = f"Last-Event-ID: {samples[-1]['id']}\r\n" if samples else ""
        writer.write(f"GET /v1/telemetry HTTP/1.1\r\nHost: {HOST}:{client.port}\r\n{resumption}\r\n".encode())
        if b" 200 " not in await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), SILENCE_TIMEOUT_S):
            return
        content = b""
        while length := int(await asyncio.wait_for(reader.readuntil(b"\r\n"), SILENCE_TIMEOUT_S), 16):
            content += (await asyncio.wait_for(reader.readexactly(length + 2), SILENCE_TIMEOUT_S))[:-2]
            *lines, content = content.split(b"\n")
            samples += [json.loads(line[5:]) for line in lines if line.startswith(b"data:")]
    finally:
        writer.transport.abort()


async def follow_telemetry(cluster: Cluster, history: History) -> None:
    """Keeps two streams, which start at different api nodes and change node after each failure."""

    async def follow_stream(clients: list[HttpClient]) -> None:
        history.telemetry_streams.append(samples := list[Json]())
        for client in itertools.cycle(clients):
            try:
                await read_stream(client, samples)
            except (OSError, asyncio.IncompleteReadError):
                pass
            await asyncio.sleep(0.2)

    clients = cluster.create_api_clients("viewer")
    await asyncio.gather(follow_stream(clients), follow_stream(clients[::-1]))


async def sample_declarations(cluster: Cluster, history: History) -> None:
    for client in itertools.cycle(cluster.create_api_clients("viewer")):
        if (sample := await client.request_json("/v1/declarations")).status == 200:
            history.declaration_samples.append(sample)
        await asyncio.sleep(5)


def check_streams(history: History, _: Journal, report: Report) -> None:
    """A resumed stream repeats and reorders nothing, and both streams have the same sample for an id."""
    samples_by_id: dict[int, Json] = {}
    for samples in history.telemetry_streams:
        report.require_condition(samples, "TL_NO_SAMPLES", "a stream is empty")
        for earlier, later in itertools.pairwise(samples):
            report.require_condition(earlier["id"] < later["id"], "TL_WRONG_ORDER", earlier["id"], later["id"])
            report.counts["telemetry_seconds_lost"] += later["id"] - earlier["id"] - 1
        for sample in samples:
            first = samples_by_id.setdefault(sample["id"], sample)
            is_valid = first == sample and sample["id"] == parse_time(sample["time"]) // 1000
            report.require_condition(is_valid, "TL_SAMPLES_DIFFER", first, sample)
    report.counts["telemetry_samples"] = len(samples_by_id)


def check_levels(history: History, journal: Journal, report: Report) -> None:
    """A sample names an instruction that the leader could have had in force at its time, and has that level."""
    model, entries = compute_spans(journal), {entry.index: entry for entry in journal.instructions}
    final_spans = {name: [model.get_span(key) for key in keys] for name, keys in model.region_keys.items()}
    for sample in itertools.chain.from_iterable(history.telemetry_streams):
        time_ms = parse_time(sample["time"])
        applied_index = journal.get_index_at(time_ms - APPLY_DELAY_MS)
        for region in sample["regions"] if time_ms < journal.times_ms[-1] else []:
            index, region_id = key = region["instruction_index"], region["region_id"]
            if key in model.versions:
                span = model.get_span(key, max(index, applied_index))
                level_w = interpolate_power(journal.splits[key].get_level_profile(), time_ms - entries[index].start_ms)
                is_valid = span.start_ms <= time_ms < span.end_ms and abs(region["instructed_w"] - level_w) <= 1
            else:
                is_valid = (index, region["instructed_w"]) == (0, 0) and not any(
                    span.instruction_index <= applied_index and span.start_ms <= time_ms < span.end_ms
                    for span in final_spans.get(region_id, [])
                )
            report.require_condition(is_valid, "TL_WRONG_LEVEL", time_ms, region)


def check_metered_power(history: History, journal: Journal, report: Report) -> None:
    """`metered_w` is a sum of at most one recent reading of each battery that has been in the region."""
    energies_j = defaultdict[str, dict[int, int]](dict)
    for reading in history.readings:
        if reading.is_valid and not reading.is_early:
            energies_j[reading.battery_id][reading.second] = reading.energy_j
    members = defaultdict[str, set[str]](set)
    for battery_id, registration in journal.registry.items():
        for placement in registration.placements:
            members[placement.region_id].add(battery_id)
    for sample in itertools.chain.from_iterable(history.telemetry_streams[:1]):
        seconds = range(sample["id"] - MAX_READING_AGE_S, sample["id"] + 1)
        for region in sample["regions"]:
            values = [
                [0, *(energies_j[battery_id].get(second, 0) for second in seconds)]
                for battery_id in members[region["region_id"]]
            ]
            bounds_w = sum(min(item) for item in values), sum(max(item) for item in values)
            is_valid = bounds_w[0] <= region.get("metered_w", 0) <= bounds_w[1]
            is_valid &= ("metered_w" in region) == (region["reporting_count"] > 0)
            report.require_condition(is_valid, "TL_WRONG_POWER", sample["id"], region, bounds_w)


def check_declarations(history: History, _: Journal, report: Report) -> None:
    """Declarations cover the 96 half hours after the request."""
    for sample in history.declaration_samples:
        start_s = parse_time(sample.body["start_at"]) // 1000
        is_valid = start_s % HALF_HOUR_S == 0 and sample.sent_at - 1 < start_s <= sample.completed_at + HALF_HOUR_S
        for region in sample.body["regions"]:
            limits_w = region["export_limit_w"] + region["import_limit_w"]
            is_valid &= len(region["baseline_w"]) == 96 and len(limits_w) == 192 and min(limits_w) >= 0
        report.require_condition(is_valid, "TL_WRONG_DECLARATION", sample)
