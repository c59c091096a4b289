"""Measures regions against their baselines under the baseline rule: docs/spec/algorithms.md."""

from array import array
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from encoding import JsonObject, format_decimals
from market import Market, RegionMarket
from profiles import (
    compute_imported_baseline,
    expand_measurements,
    integrate_seconds,
    iterate_span,
    round_up,
    select_measurements,
    subtract_baseline,
)
from registry import METER_STEP_J, Battery, Registry
from schedules import NOT_DISPLACED, RegionSchedule

AssessmentKey = tuple[int, int]
"""The window's number and the direction."""


@dataclass
class Delivery:
    """Joules from the baseline, positive in the assessment's direction."""

    min_j: int
    max_j: int
    missing_count: int = 0
    capped_j: int = 0


class OfflineBattery(NamedTuple):
    first_window: int
    own_use_w: int


def _get_window_seconds(registry: Registry) -> int:
    return registry.get_ruleset().parameters.get("assessment_window_s", 60)


class RegionPlan:
    """One region's baseline, and the seconds that are assessed together. All are by second offset."""

    def __init__(self, registry: Registry, schedule: RegionSchedule, market: RegionMarket) -> None:
        period_seconds = registry.genesis.period_seconds
        start_s = registry.period * period_seconds
        start_ms, end_ms = 1000 * start_s, 1000 * (start_s + period_seconds)
        imported = compute_imported_baseline(market, period_seconds)
        measured_seconds = set(range(period_seconds)) - imported.keys()
        if registry.get_ruleset().has_own_use_rule:
            measured_seconds &= {
                second
                for span, _ in schedule.accepted_spans
                for second in range(max(span.start_ms // 1000 - start_s, 0), min(round_up(span.end_ms, start_s), period_seconds))
            }
        self.imported_second_count = len(imported)
        originals = select_measurements(market, sorted(measured_seconds))
        self.measurements = {offset: market.revise_measurement(item) for offset, item in originals.items()}
        self.revised_measurements = {item for offset, item in self.measurements.items() if item != originals[offset]}
        self.baseline = expand_measurements(self.measurements, period_seconds) | imported
        self.deviations: defaultdict[int, int] = defaultdict(int)
        instructed_seconds: set[int] = set()
        for span in (span for span, index in schedule.accepted_spans if index == NOT_DISPLACED):
            if registry.get_ruleset().is_gb_balancing:
                levels = dict(iterate_span(span, start_s, period_seconds))
                parts = {second: levels[second] - self.baseline[second] for second in levels if second in self.baseline}
            else:
                levels = integrate_seconds(span, start_ms, end_ms)
                parts = subtract_baseline(span, start_ms, end_ms, self.baseline)
            instructed_seconds.update(levels)
            for second, joules in parts.items():
                self.deviations[second] += joules
        self.uncovered_second_count = len(instructed_seconds - self.baseline.keys())
        self.key_by_second = {
            second: (second // _get_window_seconds(registry), 1 if joules > 0 else -1)
            for second, joules in sorted(self.deviations.items())
            if joules
        }


class AssessmentSums:
    """The energy and the number of the eligible readings in each assessment, by battery index."""

    def __init__(self) -> None:
        self._sums: dict[AssessmentKey, tuple[array[int], array[int]]] = {}

    def get_sums(self, key: AssessmentKey, battery_count: int) -> "tuple[array[int], array[int]]":
        if key not in self._sums:
            self._sums[key] = array("q"), array("h")
        sums = self._sums[key]
        if len(sums[0]) < battery_count:
            for values in sums:
                values.extend(bytes(battery_count - len(values)))
        return sums


def find_offline_batteries(registry: Registry, market: Market) -> dict[int, OfflineBattery]:
    """Return the batteries that count as offline, by battery index."""
    period_seconds, window_s = registry.genesis.period_seconds, _get_window_seconds(registry)
    start_s = registry.period * period_seconds
    battery_counts: defaultdict[int, int] = defaultdict(int)
    for battery in registry.batteries:
        battery_counts[battery.region_index] += battery.is_enrolled(start_s + period_seconds - 1)
    divisor = 1 if registry.get_ruleset().has_own_use_rule else 10
    allowances = {region: count // divisor for region, count in battery_counts.items()}
    offline: dict[int, OfflineBattery] = {}
    for time_ms, listed in market.offline_lists:
        offset_ms = max(0, time_ms - 1000 * start_s)
        window, remainder_ms = divmod(offset_ms, 1000 * window_s)
        if remainder_ms and not registry.get_ruleset().has_own_use_rule:
            window += 1
        for index, own_use_w in listed if max(1000 * window * window_s, offset_ms) < 1000 * period_seconds else []:
            if 0 <= index < len(registry.batteries) and index not in offline:
                battery = registry.batteries[index]
                if battery.is_enrolled(start_s + period_seconds - 1) and allowances[battery.region_index]:
                    allowances[battery.region_index] -= 1
                    offline[index] = OfflineBattery(window, own_use_w)
    return offline


def compute_peak_joules(battery: Battery, start_s: int, end_s: int) -> dict[int, int]:
    """Return 110% of the greatest rating in the Unix seconds [start_s, end_s), by direction."""
    seconds = [start_s, *(from_s for from_s, _ in battery.rating_changes if start_s < from_s < end_s)]
    charge_w, discharge_w = (max(values) for values in zip(*map(battery.get_rating, seconds)))
    return {-1: 110 * charge_w // 100, 1: 110 * discharge_w // 100}


def compute_deliveries(
    registry: Registry,
    plan: RegionPlan,
    battery_indexes: list[int],
    sums: AssessmentSums,
    offline: dict[int, OfflineBattery],
) -> dict[AssessmentKey, Delivery]:
    """Assess one region, whose batteries have the `battery_indexes`."""
    start_s = registry.period * registry.genesis.period_seconds
    end_s = start_s + registry.genesis.period_seconds
    enrolled = [
        (index, battery, compute_peak_joules(battery, start_s, end_s))
        for index in battery_indexes
        if (battery := registry.batteries[index]).is_enrolled(end_s - 1)
    ]
    seconds_by_key: defaultdict[AssessmentKey, list[int]] = defaultdict(list)
    for second, key in plan.key_by_second.items():
        seconds_by_key[key].append(second)
    deliveries = {}
    for (window, direction), seconds in seconds_by_key.items():
        baseline_j = direction * sum(plan.baseline[second] for second in seconds)
        delivery = deliveries[window, direction] = Delivery(-baseline_j, -baseline_j)
        energies, counts = sums.get_sums((window, direction), len(registry.batteries))
        for index, battery, peak_j in enrolled:
            expected_count = len(seconds)
            if not battery.is_enrolled(start_s + seconds[0]):
                expected_count = sum(battery.is_enrolled(start_s + second) for second in seconds)
            if expected_count == 0:
                continue
            upper_j = expected_count * peak_j[direction] + METER_STEP_J
            lower_j = -expected_count * peak_j[-direction] - METER_STEP_J
            energy_j, missing_count = direction * energies[index], expected_count - counts[index]
            min_j = energy_j - missing_count * (peak_j[-direction] + METER_STEP_J)
            max_j = energy_j + missing_count * (peak_j[direction] + METER_STEP_J)
            if index in offline and offline[index].first_window <= window:
                if not registry.get_ruleset().has_own_use_rule:
                    lower_j = max(lower_j, min(0, baseline_j // len(enrolled)))
                elif missing_count:
                    own_use_w = max(-peak_j[-direction], min(peak_j[direction], direction * offline[index].own_use_w))
                    assumed_j = (energy_j + missing_count * own_use_w, expected_count * own_use_w)
                    min_j, max_j = max(min_j, min(assumed_j)), min(max_j, max(assumed_j))
            delivery.min_j += max(lower_j, min(upper_j, min_j))
            delivery.max_j += max(lower_j, min(upper_j, max_j))
            delivery.missing_count += missing_count
            delivery.capped_j += max(0, energy_j - upper_j)
    return deliveries


def format_assessment(plan: RegionPlan, start_s: int, deliveries: list[Delivery], offline_count: int) -> JsonObject:
    members: JsonObject = {
        "seconds_with_imported_baseline": plan.imported_second_count,
        "seconds_without_baseline": plan.uncovered_second_count,
        "offline_batteries": offline_count,
        "instructed_j": str(sum(abs(joules) for joules in plan.deviations.values())),
        "delivered_j": str(sum(delivery.min_j for delivery in deliveries)),
        **format_decimals(
            baseline_j=sum(plan.baseline.values()),
            capped_j=sum(delivery.capped_j for delivery in deliveries),
            readings_missing=sum(delivery.missing_count for delivery in deliveries),
        ),
    }
    for offset, measurement in plan.measurements.items():
        if "measured_baseline" in members:
            change = format_decimals(from_s=start_s + offset, **measurement._asdict())
            members.setdefault("baseline_changes", []).append(change)
        else:
            members["measured_baseline"] = format_decimals(**measurement._asdict())
    return members
