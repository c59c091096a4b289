"""Compares measured baselines with the readings of the seconds that they name: docs/spec/bundles.md."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Literal

from assessments import compute_peak_joules, find_offline_batteries
from bundle import Bundle
from columns import decode_readings
from encoding import JsonObject, format_decimals
from entries import DISPATCH_JOURNAL, Entry
from market import Measurement
from replay import Replay, replay_bundle

MAX_AGE_S = 600

Source = tuple[Bundle, Replay]
Verdict = Literal["match", "mismatch", "unchecked"]


@dataclass
class _Claim:
    region_index: int
    measurement: Measurement
    use_s: int
    """The last Unix second from which the statement uses the measurement."""
    batteries: frozenset[int]
    own_use_w: dict[int, int]
    """By battery index, for the offline ones."""
    is_revised: bool
    """Whether it is compared with corrected readings."""
    verdict: Verdict = "match"
    is_final: bool = False
    energies: dict[int, dict[int, int]] = field(default_factory=dict)
    """By compared second and battery index."""

    @property
    def compared_seconds(self) -> range:
        return range(self.measurement.start_s - 2, self.measurement.end_s + 2)

    def compare_energies(self, extra_w: int = 0) -> None:
        allowed_w, total_count, expected = [], 0, len(self.batteries)
        for energies in self.energies.values():
            values = (self.own_use_w | energies).values()
            total_count += len(values)
            if values and 2 * len(values) >= expected:
                margin = sum(abs(value) for value in values) * (20 * expected - 19 * len(values)) // (20 * len(values))
                allowed_w += [sum(values) - margin - extra_w, sum(values) + margin + extra_w]
        if not allowed_w:
            self.verdict = "unchecked"
        else:
            self.verdict = "match" if min(allowed_w) <= self.measurement.power_w <= max(allowed_w) else "mismatch"
        self.is_final = self.verdict == "match" and 20 * total_count >= 19 * expected * len(self.energies)


def _list_claims(replay: Replay) -> list[_Claim]:
    inputs, registry = replay.inputs, replay.inputs.registry
    if not inputs.ruleset.has_baseline_rule:
        return []
    offline = find_offline_batteries(registry, inputs.market)
    batteries_by_region: defaultdict[int, set[int]] = defaultdict(set)
    for index, battery in enumerate(registry.batteries):
        if battery.expected_count:
            batteries_by_region[battery.region_index].add(index)
    claims = []
    for region in sorted(range(len(registry.region_ids)), key=registry.region_ids.__getitem__):
        plan, batteries = inputs.get_region(region).plan, frozenset(batteries_by_region[region])
        own_use_w = {index: offline[index].own_use_w for index in batteries & offline.keys()}
        offsets = {measurement: offset for offset, measurement in plan.measurements.items()} if plan else {}
        revised = plan.revised_measurements if plan else set()
        claims += [
            _Claim(region, item, inputs.start_s + offset, batteries, own_use_w, item in revised) for item, offset in offsets.items()
        ]
    return claims


def _is_instructed(replay: Replay, region_index: int, start_s: int, end_s: int, counts_ceases: bool) -> bool:
    """Return whether a span is in force in the part of the Unix seconds [start_s, end_s) that lies in the period."""
    inputs = replay.inputs
    start_ms, end_ms = 1000 * max(start_s, inputs.start_s), 1000 * min(end_s, inputs.start_s + inputs.period_seconds)
    return region_index < len(inputs.registry.region_ids) and any(
        (counts_ceases or not span.is_cease) and max(span.start_ms, start_ms) < min(span.end_ms, end_ms)
        for span in inputs.get_region(region_index).schedule.instructions.values()
    )


def _add_readings(replay: Replay, claims: list[tuple[_Claim, set[int]]], is_timely: bool, entry: Entry) -> None:
    """Each claim has the regions that were instructed during its measurement."""
    inputs, time_s = replay.inputs, entry.header.time_ms // 1000
    if is_timely:
        claims = [item for item in claims if item[0].measurement.start_s - 2 <= time_s < item[0].measurement.end_s + 12]
    if not claims:
        return
    readings, is_early = decode_readings(entry.payload, inputs.period_seconds)
    for claim, instructed_regions in [] if is_early else claims:
        for battery_index, second, energy, _ in readings:
            if (
                battery_index in claim.batteries
                and inputs.start_s + second in claim.energies
                and inputs.registry.batteries[battery_index].region_index not in instructed_regions
            ):
                value = replay.corrections.correct_energy(battery_index, second, energy) if claim.is_revised else energy
                claim.energies[inputs.start_s + second].setdefault(battery_index, value)


def _visit_readings(bundle: Bundle, replay: Replay, visitor: Callable[[Entry], None]) -> None:
    for number in sorted({item.seal_number for item in replay.ranges}):
        seal = bundle.read_seal(number)
        for journal, headers in enumerate(bundle.read_ranges(seal)):
            if journal != DISPATCH_JOURNAL:
                bundle.visit_entries(seal, headers, replay.period, visitor)


def _compare_claims(
    claims: list[_Claim], period_seconds: int, find_source: Callable[[int], Source | None], is_timely: bool
) -> None:
    claims_by_period: defaultdict[int, list[_Claim]] = defaultdict(list)
    for claim in claims:
        claim.energies = {second: {} for second in claim.compared_seconds}
        for period in {second // period_seconds for second in claim.compared_seconds}:
            claims_by_period[period].append(claim)
    for period, period_claims in sorted(claims_by_period.items()):
        source = find_source(period)
        if source is None:
            for claim in period_claims:
                claim.verdict = "mismatch" if claim.is_final and claim.verdict == "mismatch" else "unchecked"
                claim.is_final = True
            continue
        bundle, replay = source
        targets = []
        for claim in period_claims:
            regions, (_, start_s, end_s) = range(len(replay.inputs.registry.region_ids)), claim.measurement
            targets.append((claim, {item for item in regions if _is_instructed(replay, item, start_s, end_s, False)}))
            if claim.region_index in targets[-1][1]:
                claim.verdict, claim.is_final = "mismatch", True
        _visit_readings(bundle, replay, partial(_add_readings, replay, targets, is_timely))
    for claim in claims:
        if not claim.is_final:
            claim.compare_energies()


def _excuse_changed_batteries(claims: list[_Claim], bundle: Bundle, replay: Replay) -> None:
    """Make a mismatch unchecked if batteries that have begun or ceased to report since can explain it."""
    inputs, reporting = replay.inputs, set[int]()

    def add_batteries(entry: Entry) -> None:
        reporting.update(reading[0] for reading in decode_readings(entry.payload, inputs.period_seconds)[0])

    _visit_readings(bundle, replay, add_batteries)
    for claim in claims:
        measured = set[int]().union(*claim.energies.values())
        changed = ((claim.batteries & reporting) - measured) | ((measured & claim.own_use_w.keys()) - reporting)
        batteries = [inputs.registry.batteries[index] for index in changed if not claim.own_use_w.get(index)]
        end_s = inputs.start_s + inputs.period_seconds
        claim.compare_energies(sum(max(compute_peak_joules(item, inputs.start_s, end_s).values()) for item in batteries))
        claim.verdict, claim.is_final = "unchecked" if claim.verdict == "match" else "mismatch", False


def _check_age(claim: _Claim, replay: Replay, find_source: Callable[[int], Source | None]) -> Verdict:
    start_s = claim.use_s - MAX_AGE_S
    if not replay.inputs.ruleset.has_own_use_rule or not claim.batteries or claim.measurement.end_s >= start_s:
        return "match"
    for period in range(replay.period, start_s // replay.inputs.period_seconds - 1, -1):
        source = find_source(period)
        if source is None:
            return "unchecked"
        if _is_instructed(source[1], claim.region_index, start_s, claim.use_s, True):
            return "match"
    return "mismatch"


class BaselineAudit:
    """Call add_replay for each verified bundle, in order of period and revision, and then create_members."""

    def __init__(self) -> None:
        self._verdicts: dict[int, list[tuple[Verdict, JsonObject]]] = {}
        self._directories: dict[int, Path] = {}
        self._recent: dict[int, Source] = {}
        """A baseline is usually measured in the previous period, which then needs no second replay."""
        self._matches: set[tuple[int, Measurement, frozenset[int]]] = set()
        """The final matches of the last statement."""

    def add_replay(self, bundle: Bundle, replay: Replay) -> None:
        period, period_seconds = replay.period, replay.inputs.period_seconds
        self._directories[period] = bundle.directory
        self._recent = {key: source for key, source in self._recent.items() if key == period - 1}
        if replay.inputs.ruleset.has_baseline_rule:
            self._recent[period] = (bundle, replay)
        claims = _list_claims(replay)
        for claim in claims:
            if not claim.batteries:
                claim.verdict, claim.is_final = "mismatch" if claim.measurement.power_w else "match", True
            elif claim.compared_seconds[-1] // period_seconds > period:
                claim.verdict, claim.is_final = "mismatch", True
            else:
                claim.is_final = (claim.region_index, claim.measurement, claim.batteries) in self._matches
        for is_timely in (True, False):
            _compare_claims([claim for claim in claims if not claim.is_final], period_seconds, self._find_source, is_timely)
        mismatches = [claim for claim in claims if claim.verdict == "mismatch" and not claim.is_final]
        if mismatches and replay.inputs.ruleset.has_own_use_rule:
            _excuse_changed_batteries(mismatches, bundle, replay)
        self._matches = {
            (claim.region_index, claim.measurement, claim.batteries)
            for claim in claims
            if claim.is_final and claim.verdict == "match"
        }
        self._verdicts[period] = []
        for claim in claims:
            age = _check_age(claim, replay, self._find_source)
            members = {
                "region_id": replay.inputs.registry.region_ids[claim.region_index],
                **format_decimals(period=period, **claim.measurement._asdict()),
            }
            self._verdicts[period].append((claim.verdict if age == "match" or claim.verdict == "mismatch" else age, members))

    def create_members(self) -> JsonObject:
        verdicts = [item for _, items in sorted(self._verdicts.items()) for item in items]
        return {
            "mismatched_baselines": [members for verdict, members in verdicts if verdict == "mismatch"],
            "unchecked_baselines": [members for verdict, members in verdicts if verdict == "unchecked"],
        }

    def _find_source(self, period: int) -> Source | None:
        if period in self._recent or period not in self._directories:
            return self._recent.get(period)
        bundle = Bundle(self._directories[period])
        return bundle, replay_bundle(bundle)
