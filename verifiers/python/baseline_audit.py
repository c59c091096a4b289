"""Compares measured baselines with the readings of the seconds that they name: docs/spec/bundles.md."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from bundle import Bundle
from columns import decode_readings
from encoding import JsonObject
from entries import DISPATCH_JOURNAL, Entry
from replay import Replay, replay_bundle


class _Measurement(NamedTuple):
    region_id: str
    start_s: int
    end_s: int

    @property
    def compared_seconds(self) -> range:
        return range(self.start_s - 2, self.end_s + 2)


@dataclass
class _Evidence:
    missing_periods: set[int]
    was_instructed: bool = False
    allowed_w: list[int] = field(default_factory=list)


def _get_measurement(claim: JsonObject) -> _Measurement:
    return _Measurement(claim["region_id"], int(claim["start_s"]), int(claim["end_s"]))


class BaselineAudit:
    """Call add_replay for each verified bundle, and then create_members."""

    def __init__(self) -> None:
        self._claims: dict[int, list[JsonObject]] = {}
        self._evidence: dict[_Measurement, _Evidence] = {}
        self._directories: dict[int, Path] = {}
        self._previous: tuple[Bundle, Replay] | None = None
        """A baseline is usually measured in the previous period, which then needs no second replay."""
        self._period_seconds = 0

    def add_replay(self, bundle: Bundle, replay: Replay) -> None:
        self._period_seconds = replay.inputs.period_seconds
        self._directories[replay.period] = bundle.directory
        self._claims[replay.period] = [
            {"period": str(replay.period), "region_id": region["region_id"], **region["assessment"]["measured_baseline"]}
            for region in replay.revision.document["regions"]
            if "measured_baseline" in region.get("assessment", {})
        ]
        for measurement in map(_get_measurement, self._claims[replay.period]):
            periods = {second // self._period_seconds for second in measurement.compared_seconds}
            self._evidence.setdefault(measurement, _Evidence(periods))
        if self._previous:
            self._examine_bundle(*self._previous)
        self._examine_bundle(bundle, replay)
        self._previous = (bundle, replay) if replay.inputs.ruleset.has_baseline_rule else None

    def create_members(self) -> JsonObject:
        """Return the report's members. Earlier periods that a measurement needs are replayed again."""
        missing_periods = {period for evidence in self._evidence.values() for period in evidence.missing_periods}
        for period in sorted(missing_periods & self._directories.keys()):
            bundle = Bundle(self._directories[period])
            self._examine_bundle(bundle, replay_bundle(bundle))
        mismatches, unchecked = [], []
        for period, claims in sorted(self._claims.items()):
            for claim in claims:
                evidence = self._evidence[_get_measurement(claim)]
                if evidence.was_instructed or int(claim["end_s"]) + 2 > (period + 1) * self._period_seconds:
                    mismatches.append(claim)
                elif evidence.missing_periods or not evidence.allowed_w:
                    unchecked.append(claim)
                elif not min(evidence.allowed_w) <= int(claim["power_w"]) <= max(evidence.allowed_w):
                    mismatches.append(claim)
        return {"mismatched_baselines": mismatches, "unchecked_baselines": unchecked}

    def _examine_bundle(self, bundle: Bundle, replay: Replay) -> None:
        inputs, registry = replay.inputs, replay.inputs.registry
        measurements: defaultdict[int, list[_Measurement]] = defaultdict(list)
        for measurement, evidence in self._evidence.items():
            if replay.period in evidence.missing_periods:
                evidence.missing_periods.remove(replay.period)
                if measurement.region_id in registry.region_ids:
                    measurements[registry.region_ids.index(measurement.region_id)].append(measurement)
        if not measurements:
            return
        energies = _collect_energies(bundle, replay, measurements)
        battery_counts: defaultdict[int, int] = defaultdict(int)
        for battery in registry.batteries:
            battery_counts[battery.region_index] += battery.expected_count > 0
        for region_index, region_measurements in measurements.items():
            expected = battery_counts[region_index]
            for measurement in region_measurements:
                evidence = self._evidence[measurement]
                start_s = max(measurement.start_s, inputs.start_s)
                end_s = min(measurement.end_s, inputs.start_s + inputs.period_seconds)
                evidence.was_instructed |= any(
                    not span.is_cease and max(span.start_ms, 1000 * start_s) < min(span.end_ms, 1000 * end_s)
                    for span in inputs.get_region(region_index).schedule.instructions.values()
                )
                for values in energies[measurement].values():
                    if 2 * len(values) >= expected:
                        weight = max(20 * expected - 19 * len(values), len(values))
                        margin = sum(abs(value) for value in values) * weight // (20 * len(values))
                        evidence.allowed_w += [sum(values) - margin, sum(values) + margin]


def _collect_energies(
    bundle: Bundle, replay: Replay, measurements: dict[int, list[_Measurement]]
) -> defaultdict[_Measurement, defaultdict[int, list[int]]]:
    """Return the readings of each measurement's compared seconds. `measurements` are by region index."""
    inputs = replay.inputs
    energies: defaultdict[_Measurement, defaultdict[int, list[int]]] = defaultdict(lambda: defaultdict(list))

    def select_measurements(candidates: Iterable[_Measurement], entry: Entry) -> list[_Measurement]:
        return [item for item in candidates if item.start_s - 2 <= entry.header.time_ms // 1000 < item.end_s + 12]

    def add_readings(entry: Entry) -> None:
        selected = {region: select_measurements(items, entry) for region, items in measurements.items()}
        if not any(selected.values()):
            return
        readings, is_early = decode_readings(entry.payload, inputs.period_seconds)
        for battery_index, second, energy, _ in [] if is_early else readings:
            for measurement in selected.get(inputs.registry.batteries[battery_index].region_index, []):
                if inputs.start_s + second in measurement.compared_seconds:
                    energies[measurement][second].append(energy)

    for number in sorted({item.seal_number for item in replay.ranges}):
        if number <= replay.closing_range.seal.number:
            seal = bundle.read_seal(number)
            for journal, headers in enumerate(bundle.read_ranges(seal)):
                if journal != DISPATCH_JOURNAL:
                    bundle.visit_entries(seal, headers, replay.period, add_readings)
    return energies
