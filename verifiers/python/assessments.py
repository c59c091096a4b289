"""Measures regions against their baselines under the baseline rule: docs/spec/algorithms.md."""

from array import array
from collections import defaultdict
from dataclasses import dataclass

from encoding import JsonObject, format_decimals
from market import Market, RegionMarket
from profiles import compute_baseline, compute_imported_baseline, integrate_seconds, iterate_span, subtract_baseline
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


def _get_window_seconds(registry: Registry) -> int:
    return registry.get_ruleset().parameters.get("assessment_window_s", 60)


class RegionPlan:
    """One region's baseline, and the seconds that are assessed together. All are by second offset."""

    def __init__(self, registry: Registry, schedule: RegionSchedule, market: RegionMarket) -> None:
        period_seconds = registry.genesis.period_seconds
        start_s = registry.period * period_seconds
        start_ms, end_ms = 1000 * start_s, 1000 * (start_s + period_seconds)
        self.baseline = compute_baseline(market, period_seconds)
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


def find_offline_batteries(registry: Registry, market: Market) -> dict[int, int]:
    """Return, by battery index, the first window in which a battery counts as offline."""
    period_seconds, window_s = registry.genesis.period_seconds, _get_window_seconds(registry)
    start_s = registry.period * period_seconds
    battery_counts: defaultdict[int, int] = defaultdict(int)
    for battery in registry.batteries:
        battery_counts[battery.region_index] += battery.is_enrolled(start_s + period_seconds - 1)
    allowances = {region: count // 10 for region, count in battery_counts.items()}
    first_windows: dict[int, int] = {}
    for time_ms, battery_indexes in market.offline_lists:
        window = max(0, -((1000 * start_s - time_ms) // (1000 * window_s)))
        for index in battery_indexes if window * window_s < period_seconds else []:
            if 0 <= index < len(registry.batteries) and index not in first_windows:
                battery = registry.batteries[index]
                if battery.is_enrolled(start_s + period_seconds - 1) and allowances[battery.region_index]:
                    allowances[battery.region_index] -= 1
                    first_windows[index] = window
    return first_windows


def _compute_peak_joules(battery: Battery, start_s: int, end_s: int) -> dict[int, int]:
    """Return 110% of the greatest rating in the Unix seconds [start_s, end_s), by direction."""
    seconds = [start_s, *(from_s for from_s, _ in battery.rating_changes if start_s < from_s < end_s)]
    charge_w, discharge_w = (max(values) for values in zip(*map(battery.get_rating, seconds)))
    return {-1: 110 * charge_w // 100, 1: 110 * discharge_w // 100}


def compute_deliveries(
    registry: Registry, plan: RegionPlan, battery_indexes: list[int], sums: AssessmentSums, offline: dict[int, int]
) -> dict[AssessmentKey, Delivery]:
    """Assess one region, whose batteries have the `battery_indexes`."""
    start_s = registry.period * registry.genesis.period_seconds
    end_s = start_s + registry.genesis.period_seconds
    enrolled = [
        (index, battery, _compute_peak_joules(battery, start_s, end_s))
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
            if index in offline and offline[index] <= window:
                lower_j = max(lower_j, min(0, baseline_j // len(enrolled)))
            energy_j, missing_count = direction * energies[index], expected_count - counts[index]
            delivery.min_j += max(lower_j, min(upper_j, energy_j - missing_count * (peak_j[-direction] + METER_STEP_J)))
            delivery.max_j += max(lower_j, min(upper_j, energy_j + missing_count * (peak_j[direction] + METER_STEP_J)))
            delivery.missing_count += missing_count
            delivery.capped_j += max(0, energy_j - upper_j)
    return deliveries


def format_assessment(
    plan: RegionPlan, market: RegionMarket, period_seconds: int, deliveries: list[Delivery], offline_count: int
) -> JsonObject:
    imported_count = len(compute_imported_baseline(market, period_seconds))
    members: JsonObject = {
        "seconds_with_imported_baseline": imported_count,
        "seconds_without_baseline": plan.uncovered_second_count,
        "offline_batteries": offline_count,
        "instructed_j": str(sum(abs(joules) for joules in plan.deviations.values())),
        "delivered_j": str(sum(delivery.min_j for delivery in deliveries)),
        **format_decimals(
            baseline_j=sum(compute_baseline(market, period_seconds).values()),
            capped_j=sum(delivery.capped_j for delivery in deliveries),
            readings_missing=sum(delivery.missing_count for delivery in deliveries),
        ),
    }
    if market.measurement and imported_count < period_seconds:
        members["measured_baseline"] = format_decimals(**market.measurement._asdict())
    return members
