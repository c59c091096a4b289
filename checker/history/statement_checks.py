"""Compares each revision with its sealed readings and with the reference settlement (docs/spec/baselines.md)."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from fractions import Fraction
from typing import Any

from . import reference_settlement as reference
from .journal import Journal, JournalInstruction, JournalReading, MarketEntry, Registration, Statement
from .records import GB_BALANCING, PERIOD_S, History, Json
from .report import Report
from .spans import Span, compute_spans


@dataclass(frozen=True)
class RegionInputs:
    """The inputs of one region in one revision. spans are in index order, and market_entries are the period's."""

    period: int
    region_id: str
    ruleset: Json
    members: dict[str, Registration]
    readings: list[JournalReading]
    spans: list[reference.Span]
    market_entries: list[MarketEntry]


def get_ruleset(history: History, period: int) -> Json:
    rulesets = sorted(history.rulesets, key=lambda item: item[0])
    return [ruleset for effective_period, ruleset in rulesets if effective_period <= period][-1]


def select_counted_readings(readings: list[JournalReading]) -> list[JournalReading]:
    """Returns the first reading of each battery and second that is not early or, without one, the first early one."""
    counted: dict[tuple[str, int], JournalReading] = {}
    for reading in sorted(readings, key=lambda item: (item.is_early, item.time_ms)):
        counted.setdefault((reading.battery_id, reading.second), reading)
    return list(counted.values())


def correct_readings(readings: list[JournalReading], market_entries: list[MarketEntry]) -> list[JournalReading]:
    """Applies the last row of each battery and second to its original value (docs/spec/meter-corrections.md)."""
    rows = [row for entry in market_entries if entry.entry_type == 68 for row in entry.values]
    rules = {(name, second): rule for name, start_s, end_s, *rule in rows for second in range(start_s, end_s)}

    def correct_reading(reading: JournalReading) -> JournalReading:
        scale_ppm, offset_j = rules[reading.battery_id, reading.second]
        energy_j = reference.round_half_away(Fraction(reading.energy_j * scale_ppm, 1_000_000)) + offset_j
        return reading._replace(energy_j=reference.clamp_value(energy_j, -(2**31), 2**31 - 1))

    return [correct_reading(item) if (item.battery_id, item.second) in rules else item for item in readings]


def check_statements(history: History, journal: Journal, report: Report) -> None:
    """P3 and P4: every revision has the totals of its sealed readings, and the reference implementation's money."""
    model, entries = compute_spans(journal), {entry.index: entry for entry in journal.instructions}
    period_readings: dict[int, list[JournalReading]] = defaultdict(list)
    for reading in journal.readings:
        period_readings[reading.second // PERIOD_S].append(reading)
    displaced_spans = [span for spans in model.displaced.values() for span in spans]
    for (period, revision), statement in journal.statements.items():
        document, ruleset = statement.document, get_ruleset(history, period)
        seal_number = int(document["seal"]["number"])
        closing_seal = int(journal.statements.get((period, 0), statement).document["seal"]["number"])
        closing_index, last_index = journal.cuts[closing_seal, 0][0], journal.cuts[seal_number, 0][0]
        market_entries = [
            entry
            for entry in journal.market_entries
            if entry.period == period and entry.index <= (closing_index if entry.entry_type in (55, 108) else last_index)
        ]
        sealed_readings = [item for item in period_readings[period] if item.seal_number <= seal_number]
        readings = correct_readings(select_counted_readings(sealed_readings), market_entries)
        check_totals(statement, readings, report)
        for region in document["regions"]:
            region_id = region["region_id"]
            members = {
                name: item
                for name, item in journal.registry.items()
                if item.index <= last_index and item.get_region_id(period) == region_id
            }
            in_force = model.get_region_spans(region_id, closing_index)
            spans = [convert_span(journal, entries, period, span, 0) for span in in_force]
            if ruleset["algorithm"] == GB_BALANCING:
                displaced = [item for item in displaced_spans if item.region_id == region_id]
                displaced = [item for item in displaced if item.cut_by <= closing_index]
                spans += [convert_span(journal, entries, period, span, span.cut_by) for span in displaced]
            spans.sort(key=lambda item: item.instruction_index)
            region_readings = [item for item in readings if item.battery_id in members]
            inputs = RegionInputs(period, region_id, ruleset, members, region_readings, spans, market_entries)
            check_region(inputs, region, f"{period=} {revision=} {region_id=}", report)


def find_differences(expected: Any, actual: Any, path: str = "") -> list[str]:
    """Compares the members that expected has. A statement writes most integers as decimal strings."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        items = [(name, value, actual.get(name)) for name, value in expected.items()]
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        items = [(index, *values) for index, values in enumerate(zip(expected, actual))]
    else:
        return [] if str(expected) == str(actual) else [f"{path}: {expected=} {actual=}"]
    return [line for name, left, right in items for line in find_differences(left, right, f"{path}/{name}")]


def check_region(inputs: RegionInputs, region: Json, label: str, report: Report) -> None:
    energy, attributed_j = classify_readings(inputs)
    expected_count = sum(len(item.get_expected_seconds(inputs.period)) for item in inputs.members.values())
    totals = {"energy": energy, "readings_counted": len(inputs.readings), "readings_expected": expected_count}
    differences = find_differences(totals, region)
    report.require_condition(not differences, "P3_WRONG_TOTAL", label, differences)
    parameters, accepted = inputs.ruleset["parameters"], [span for span in inputs.spans if span.is_accepted()]
    imported = select_imported_baseline(inputs, accepted)
    baseline = select_measured_baseline(inputs, accepted, imported) | imported
    if inputs.ruleset["algorithm"] == GB_BALANCING:
        meters = create_meters(inputs, reference.GB_WINDOW_S)
        expected = reference.settle_gb_balancing(accepted, baseline, meters, *select_prices(inputs, accepted))
    else:
        meters = create_meters(inputs, parameters["assessment_window_s"])
        expected = reference.settle_pay_as_instructed(inputs.spans, baseline, meters, attributed_j, parameters)
    offline_count = sum(meter.offline_from_s < math.inf for meter in meters)
    expected["assessment"] |= {
        "baseline_j": sum(baseline.values()),
        "seconds_with_imported_baseline": len(imported),
        "offline_batteries": offline_count,
    }
    differences = find_differences(expected, region)
    report.require_condition(not differences, "P4_MONEY", label, differences)
    # An instruction earns nothing in a second without a baseline, so the leader must have journaled one.
    unpaid_seconds = [
        second
        for second in range(PERIOD_S)
        if second not in baseline and any(span.start_ms <= 1000 * second < span.end_ms for span in accepted)
    ]
    report.require_condition(not unpaid_seconds, "P4_NO_BASELINE", label, unpaid_seconds)
    report.counts["oracle_regions"] += 1
    report.counts["regions_with_imported_baseline"] += bool(imported)
    report.counts["offline_batteries"] += offline_count


def check_totals(statement: Statement, readings: list[JournalReading], report: Report) -> None:
    document = statement.document
    label = f"period={document['period']} revision={document['revision']}"
    energies_j: dict[str, list[int]] = defaultdict(list)
    for reading in readings:
        energies_j[reading.battery_id].append(reading.energy_j)
    rows = {row["battery_id"]: (int(row["readings_counted"]), int(row["metered_j"])) for row in statement.battery_rows}
    for battery_id in rows.keys() | energies_j.keys():
        expected_row = (len(energies_j[battery_id]), sum(energies_j[battery_id]))
        report.require_condition(
            rows.get(battery_id) == expected_row, "P3_WRONG_TOTAL", label, battery_id, expected_row
        )
    net_pence = sum(int(region["net_pence"]) for region in document["regions"])
    expected = (len(readings), sum(reading.energy_j for reading in readings), net_pence)
    actual = (int(document["readings"]["counted"]), int(document["energy"]["metered_j"]), int(document["net_pence"]))
    report.require_condition(actual == expected, "P3_WRONG_TOTAL", label, expected, actual)


def classify_readings(inputs: RegionInputs) -> tuple[dict[str, int], dict[int, int]]:
    """Returns a region's `energy` member, and its attributed energy by instruction index."""
    spans = {span.instruction_index: span for span in inputs.spans if not span.displaced_by}
    grace_ms, attributed_j = 1000 * inputs.ruleset["parameters"]["attribution_grace_s"], Counter[int]()
    energy = dict.fromkeys(("metered_j", "attributed_j", "uninstructed_j", "invalid_reference_j", "ineligible_j"), 0)
    for reading in inputs.readings:
        is_eligible, span = (
            inputs.members[reading.battery_id].is_eligible(reading),
            spans.get(reading.instruction_index),
        )
        offset_ms = 1000 * (reading.second % PERIOD_S)
        if is_eligible and span and span.start_ms - 1000 - grace_ms < offset_ms < span.end_ms + grace_ms:
            attributed_j[reading.instruction_index] += reading.energy_j
            energy["attributed_j"] += reading.energy_j
        else:
            energy["invalid_reference_j" if reading.instruction_index else "uninstructed_j"] += reading.energy_j
        energy["metered_j"] += reading.energy_j
        energy["ineligible_j"] += 0 if is_eligible else reading.energy_j
    return energy, attributed_j


def convert_span(
    journal: Journal, entries: dict[int, JournalInstruction], period: int, span: Span, displaced_by: int
) -> reference.Span:
    origin_ms, entry = period * PERIOD_S * 1000, entries[span.instruction_index]
    levels = journal.splits[entry.index, span.region_id].get_level_profile()
    points = tuple((entry.start_ms + offset_ms - origin_ms, level_w) for offset_ms, level_w in levels)
    times_ms = (span.start_ms - origin_ms, span.end_ms - origin_ms)
    return reference.Span(entry.index, *times_ms, points, entry.price, entry.is_cease(), displaced_by)


def create_meters(inputs: RegionInputs, window_s: int) -> list[reference.Meter]:
    origin_s, meters = inputs.period * PERIOD_S, {}
    for battery_id, item in inputs.members.items():
        ratings = [item.get_rating(second) for second in range(origin_s, origin_s + PERIOD_S)]
        ratings_w = {-1: max(charge_w for charge_w, _ in ratings), 1: max(discharge_w for _, discharge_w in ratings)}
        seconds = item.get_enrolled_seconds(inputs.period)
        meters[battery_id] = reference.Meter(range(seconds.start - origin_s, seconds.stop - origin_s), ratings_w, {})
    for reading in inputs.readings:
        if inputs.members[reading.battery_id].is_eligible(reading):
            meters[reading.battery_id].energies_j[reading.second - origin_s] = reading.energy_j
    candidates = {name: meter for name, meter in meters.items() if PERIOD_S - 1 in meter.enrolled_seconds}
    for entry in inputs.market_entries:
        offset_ms = entry.time_ms - 1000 * origin_s
        starts_s = [start for start in range(0, PERIOD_S, window_s) if offset_ms < 1000 * min(start + window_s, PERIOD_S)]
        for battery_id, own_use_w in entry.values if entry.entry_type == 108 and starts_s else []:
            if battery_id in candidates:
                meter = candidates.pop(battery_id)
                meter.offline_from_s, meter.own_use_w = starts_s[0], own_use_w
    return list(meters.values())


def select_imported_baseline(inputs: RegionInputs, accepted: list[reference.Span]) -> reference.Baseline:
    segments = []
    for entry in inputs.market_entries:
        values = [item[1:] for item in entry.values if item[0] == inputs.region_id]
        has_begun = entry.time_ms >= inputs.period * PERIOD_S * 1000
        is_fixed = bool(accepted) and entry.index >= accepted[0].instruction_index
        if values and entry.entry_type == 32 and not has_begun and not is_fixed:
            segments = values
    return reference.expand_segments(segments)


def select_measured_baseline(
    inputs: RegionInputs, accepted: list[reference.Span], imported: reference.Baseline
) -> reference.Baseline:
    """Each instructed second takes the latest measurement. Any other second has that of the previous one."""
    revisions = [values for entry in inputs.market_entries if entry.entry_type == 111 for values in entry.values]
    revised_w = {values[:4]: values[4] for values in sorted(revisions, key=lambda values: int(values[5]))}
    measurements = [
        (offset_s, revised_w.get(tuple(values), values[1]))
        for entry in inputs.market_entries
        if entry.entry_type == 55 and (offset_s := entry.time_ms // 1000 - inputs.period * PERIOD_S) < PERIOD_S
        for values in entry.values
        if values[0] == inputs.region_id
    ]
    baseline: reference.Baseline = {}
    for second in range(PERIOD_S if measurements else 0):
        is_instructed = any(span.start_ms < 1000 * (second + 1) and span.end_ms > 1000 * second for span in accepted)
        if is_instructed and second not in imported:
            watts = [measurements[0][1], *(watts for offset_s, watts in measurements if offset_s <= second)][-1]
            baseline |= dict.fromkeys(range(second if baseline else 0, PERIOD_S), watts)
    return baseline


def select_prices(inputs: RegionInputs, accepted: list[reference.Span]) -> tuple[list[reference.Pair], int]:
    """Returns the ladder and the system price."""
    ladder, system_price = None, int(inputs.ruleset["parameters"]["provisional_system_price"])
    for entry in inputs.market_entries:
        values = [item[1:] for item in entry.values if item[0] == inputs.region_id]
        has_begun = entry.time_ms >= inputs.period * PERIOD_S * 1000
        is_fixed = bool(accepted) and entry.index >= accepted[0].instruction_index
        if entry.entry_type == 34:
            system_price = entry.values[0][0]
        elif values and entry.entry_type in (33, 54) and not is_fixed and (not has_begun or (accepted and not ladder)):
            if entry.entry_type == 33:
                ladder = reference.create_default_ladder(*values[-1])
            else:
                ladder = [reference.Pair(*fields) for fields in values[-1][0]]
    default_price = accepted[0].price if accepted else 0
    return ladder or reference.create_default_ladder(default_price, default_price), system_price
