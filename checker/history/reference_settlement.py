"""Reference for pay-as-instructed/5 and gb-balancing/4 (docs/spec/baselines.md): one region in one period."""

import math
from collections import Counter
from dataclasses import dataclass
from fractions import Fraction
from itertools import accumulate, pairwise
from typing import NamedTuple

from .records import METER_STEP_J, PERIOD_S, Json

PRICE_DIVISOR = 3_600_000_000_000
GB_WINDOW_S = 60

Baseline = dict[int, int]  # Joules by second of the period, for the seconds that have a baseline.


@dataclass(frozen=True)
class Span:
    """Times are in ms from the start of the period. displaced_by is an entry index, or 0 for a span in force."""

    instruction_index: int
    start_ms: int
    end_ms: int
    points: tuple[tuple[int, int], ...]  # (time in ms, level in W)
    price: int
    is_cease: bool
    displaced_by: int

    def overlaps_period(self) -> bool:
        return self.end_ms > 0 and self.start_ms < 1000 * PERIOD_S

    def is_accepted(self) -> bool:
        return self.overlaps_period() and not self.is_cease


@dataclass
class Meter:
    """One battery. Seconds count from the start of the period, and energies_j holds the eligible readings."""

    enrolled_seconds: range
    ratings_w: dict[int, int]  # By direction: 1 for export, -1 for import.
    energies_j: dict[int, int]
    offline_from_s: float = math.inf
    own_use_w: int = 0


class Assessment(NamedTuple):
    direction: int
    seconds: list[int]
    instructed_j: int
    least_j: int
    greatest_j: int
    capped_j: int
    missing_count: int


class Pair(NamedTuple):
    pair_id: int
    band_w: int
    offer_price: int
    bid_price: int


def clamp_value(value: int, lower: float, upper: float) -> int:
    return int(max(lower, min(upper, value)))


def round_half_away(value: Fraction) -> int:
    magnitude = int(abs(value) + Fraction(1, 2))
    return magnitude if value >= 0 else -magnitude


def round_amounts(values: list[int]) -> list[int]:
    totals = [round_half_away(Fraction(total, PRICE_DIVISOR)) for total in accumulate(values, initial=0)]
    return [later - earlier for earlier, later in pairwise(totals)]


def get_segment_value(first_s: int, last_s: int, first_w: int, last_w: int, second: int) -> int:
    length = last_s - first_s
    numerator = 2 * length * first_w + (last_w - first_w) * (2 * (second - first_s) + 1)
    return round_half_away(Fraction(numerator, 2 * length))


def expand_segments(segments: list[tuple[int, ...]]) -> Baseline:
    return {
        second: get_segment_value(first_s, last_s, first_w, last_w, second)
        for first_s, last_s, first_w, last_w in segments
        for second in range(max(0, first_s), min(PERIOD_S, last_s))
    }


def assess_delivery(
    deviations_j: list[int], baseline: Baseline, meters: list[Meter], window_s: int
) -> list[Assessment]:
    assessments = []
    for window_start in range(0, PERIOD_S, window_s):
        window = range(window_start, min(PERIOD_S, window_start + window_s))
        for sign in (1, -1):
            seconds = [second for second in window if sign * deviations_j[second] > 0]
            baseline_j = sign * sum(baseline[second] for second in seconds)
            least_j, greatest_j, capped_j, missing_count = -baseline_j, -baseline_j, 0, 0
            for meter in meters:
                count = sum(second in meter.enrolled_seconds for second in seconds)
                if not count:
                    continue
                energies_j = [sign * meter.energies_j[second] for second in seconds if second in meter.energies_j]
                total_j, missing = sum(energies_j), count - len(energies_j)
                forward_w, opposite_w = (110 * meter.ratings_w[direction] // 100 for direction in (sign, -sign))
                lower_j, upper_j = -(count * opposite_w + METER_STEP_J), count * forward_w + METER_STEP_J
                worst_j = total_j - missing * (opposite_w + METER_STEP_J)
                best_j = total_j + missing * (forward_w + METER_STEP_J)
                if missing and meter.offline_from_s <= window_start:
                    own_use_w = clamp_value(sign * meter.own_use_w, -opposite_w, forward_w)
                    assumed_j = (total_j + missing * own_use_w, count * own_use_w)
                    worst_j, best_j = max(worst_j, min(assumed_j)), min(best_j, max(assumed_j))
                least_j += clamp_value(worst_j, lower_j, upper_j)
                greatest_j += clamp_value(best_j, lower_j, upper_j)
                capped_j += max(0, total_j - upper_j)
                missing_count += missing
            if seconds:
                instructed_j = sign * sum(deviations_j[second] for second in seconds)
                assessments.append(
                    Assessment(sign, seconds, instructed_j, least_j, greatest_j, capped_j, missing_count)
                )
    return assessments


def summarize_assessments(assessments: list[Assessment]) -> Json:
    return {
        "instructed_j": sum(item.instructed_j for item in assessments),
        "delivered_j": sum(item.least_j for item in assessments),
        "capped_j": sum(item.capped_j for item in assessments),
        "readings_missing": sum(item.missing_count for item in assessments),
    }


def integrate_deviation(span: Span, second: int, baseline: Baseline) -> int:
    """Returns the span's part of a second's deviation under pay-as-instructed."""
    if second not in baseline or not span.is_accepted():
        return 0
    from_ms, until_ms = max(span.start_ms, 1000 * second), min(span.end_ms, 1000 * second + 1000)
    energy_j = Fraction(0)
    for (first_ms, first_w), (last_ms, last_w) in pairwise(span.points):
        start_ms, end_ms = max(first_ms, from_ms), min(last_ms, until_ms)
        if start_ms < end_ms:
            fraction = Fraction(start_ms + end_ms - 2 * first_ms, 2 * (last_ms - first_ms))
            energy_j += (first_w + (last_w - first_w) * fraction) * Fraction(end_ms - start_ms, 1000)
    return round_half_away(energy_j) - round_half_away(Fraction(baseline[second] * max(0, until_ms - from_ms), 1000))


def compute_reversal_charge(second_terms: list[list[tuple[int, int]]], delivered_j: int) -> int:
    """Step 5 of pay-as-instructed in docs/spec/algorithms.md."""
    reversal = reversed_j = 0
    for terms in second_terms:
        export_j, import_j = (sum(max(0, sign * energy_j) for energy_j, _ in terms) for sign in (1, -1))
        export_value, import_value = (sum(j * price for j, price in terms if sign * j > 0) for sign in (1, -1))
        larger_j, larger_value = (export_j, export_value) if export_j > import_j else (import_j, import_value)
        net_value = round_half_away(Fraction(larger_value * abs(export_j - import_j), larger_j)) if larger_j else 0
        reversal += max(0, export_value + import_value - net_value)
        reversed_j += min(export_j, import_j)
    if reversed_j <= 2 * delivered_j:
        return 0
    return round_half_away(Fraction(reversal * (reversed_j - 2 * delivered_j), reversed_j))


def settle_pay_as_instructed(
    spans: list[Span], baseline: Baseline, meters: list[Meter], attributed_j: dict[int, int], parameters: Json
) -> Json:
    """spans are in force, in index order. attributed_j is by instruction index. Returns members of a statement's region."""
    second_terms: list[list[tuple[int, int]]] = [[] for _ in range(PERIOD_S)]  # (energy_j, price)
    lines = []
    for span in spans:
        if span.overlaps_period() or attributed_j.get(span.instruction_index):
            energies_j = [integrate_deviation(span, second, baseline) for second in range(PERIOD_S)]
            for terms, energy_j in zip(second_terms, energies_j):
                terms += [(energy_j, span.price)] if energy_j else []
            line = {"entry_index": span.instruction_index, "price": span.price, "instructed_j": sum(energies_j)}
            lines.append(line | {"delivered_j": attributed_j.get(span.instruction_index, 0)})
    deviations_j = [sum(energy_j for energy_j, _ in terms) for terms in second_terms]
    assessments = assess_delivery(deviations_j, baseline, meters, parameters["assessment_window_s"])
    total_shortfall_j = charge = 0
    for item in assessments:
        shortfall_j = clamp_value(item.instructed_j - item.least_j, 0, item.instructed_j)
        if shortfall_j * 10_000 > item.instructed_j * parameters["tolerance_bp"]:
            prices = [item.direction * price for second in item.seconds for _, price in second_terms[second]]
            total_shortfall_j += shortfall_j
            charge += shortfall_j * max(int(parameters["non_delivery_price"]), *prices)
    delivered_j = sum(clamp_value(item.least_j, 0, item.instructed_j) for item in assessments)
    charge += compute_reversal_charge(second_terms, delivered_j)
    *amounts, charge_amount = round_amounts([line["instructed_j"] * line["price"] for line in lines] + [-charge])
    money = {
        "lines": [line | {"amount_pence": amount} for line, amount in zip(lines, amounts)],
        "amount_pence": sum(amounts),
        "shortfall_j": total_shortfall_j,
        "non_delivery_charge_pence": -charge_amount,
    }
    net_pence = sum(amounts) + charge_amount
    return {"pay_as_instructed": money, "assessment": summarize_assessments(assessments), "net_pence": net_pence}


def create_default_ladder(offer_price: int, bid_price: int) -> list[Pair]:
    return [Pair(-1, 0, bid_price, bid_price), Pair(1, 0, offer_price, offer_price)]


def list_unsubmitted_pairs(ladder: list[Pair]) -> list[Pair]:
    return [Pair(ladder[index].pair_id + sign, 0, 0, 0) for index, sign in ((0, -1), (-1, 1)) if ladder[index].band_w]


def split_deviation(ladder: list[Pair], baseline_j: int, deviation_j: int) -> dict[int, int]:
    """Returns each pair's part of deviation_j, by pair id. An unsubmitted pair lies only against the baseline's sign."""
    parts_j = {}
    ladder = sorted(ladder + [pair for pair in list_unsubmitted_pairs(ladder) if pair.pair_id * baseline_j < 0])
    for sign in (1, -1):
        pairs, start_j = [pair for pair in ladder[::sign] if sign * pair.pair_id > 0], 0
        for pair in pairs:
            width_j = math.inf if pair is pairs[-1] else pair.band_w
            parts_j[pair.pair_id] = sign * clamp_value(sign * deviation_j - start_j, 0, width_j)
            start_j += pair.band_w
    return parts_j


def list_scheduled_deviations(spans: list[Span], second: int, baseline_j: int) -> list[int]:
    """Returns the successive values of one second of the schedule, less its baseline."""
    deviations_j, last_span = [0], None
    for span in spans:
        if span.start_ms <= 1000 * second < span.end_ms:
            if not last_span or last_span.displaced_by != span.instruction_index:
                deviations_j.append(0)
            for (first_s, first_w), (last_s, last_w) in pairwise((-(-ms // 1000), w) for ms, w in span.points):
                if first_s <= second < last_s:
                    deviations_j.append(get_segment_value(first_s, last_s, first_w, last_w, second) - baseline_j)
            last_span = span
    return deviations_j + [0] * bool(last_span and last_span.displaced_by)


def settle_gb_balancing(
    spans: list[Span], baseline: Baseline, meters: list[Meter], ladder: list[Pair], system_price: int
) -> Json:
    """spans are the accepted spans in index order. Returns members of a statement's region."""
    offers_j, bids_j, volumes_j, undelivered_j = (Counter[int]() for _ in range(4))
    deviations_j = [0] * PERIOD_S
    for second, baseline_j in baseline.items():
        scheduled_j = list_scheduled_deviations(spans, second, baseline_j)
        parts_j = [split_deviation(ladder, baseline_j, deviation_j) for deviation_j in scheduled_j]
        for earlier, later in pairwise(parts_j):
            for pair_id in later:
                change_j = later[pair_id] - earlier[pair_id]
                (offers_j if change_j > 0 else bids_j)[pair_id] += change_j
        deviations_j[second] = scheduled_j[-1]
        volumes_j.update({pair_id: abs(part_j) for pair_id, part_j in parts_j[-1].items()})
    unsubmitted = list_unsubmitted_pairs(ladder)
    ladder = sorted(ladder + [pair for pair in unsubmitted if offers_j[pair.pair_id] or bids_j[pair.pair_id]])
    assessments, charge = assess_delivery(deviations_j, baseline, meters, GB_WINDOW_S), 0
    for sign in (1, -1):
        pairs = [pair for pair in ladder if sign * pair.pair_id > 0]
        rates = {pair.pair_id: pair.offer_price if sign > 0 else -pair.bid_price for pair in pairs}
        instructed_j = sum(volumes_j[pair_id] for pair_id in rates)
        costly_j = sum(volumes_j[pair_id] for pair_id, rate in rates.items() if max(rate, sign * system_price) > 0)
        least_j = sum(item.least_j for item in assessments if item.direction == sign)
        greatest_j = sum(item.greatest_j for item in assessments if item.direction == sign)
        remaining_j = clamp_value(costly_j, instructed_j - greatest_j, instructed_j - least_j)
        remaining_j = clamp_value(remaining_j, 0, instructed_j)
        for pair_id, rate in sorted(rates.items(), key=lambda item: (-item[1], item[0])):
            share_j = min(remaining_j, volumes_j[pair_id])
            remaining_j -= share_j
            undelivered_j[pair_id] = sign * share_j
            charge += share_j * max(rate - sign * system_price, 0)
    values = [
        value
        for pair in ladder
        for value in (offers_j[pair.pair_id] * pair.offer_price, bids_j[pair.pair_id] * pair.bid_price)
    ]
    amounts = round_amounts([*values, -charge, -undelivered_j.total() * system_price])
    pair_members = [
        pair._asdict()
        | {"offer_j": offers_j[pair.pair_id], "bid_j": bids_j[pair.pair_id]}
        | {"non_delivered_j": undelivered_j[pair.pair_id], "offer_pence": offer_pence, "bid_pence": bid_pence}
        for pair, offer_pence, bid_pence in zip(ladder, amounts[::2], amounts[1::2])
    ]
    money = {
        name: sum(item[name] for item in pair_members) for name in ("offer_j", "bid_j", "offer_pence", "bid_pence")
    } | {
        "pairs": pair_members,
        "offer_price": next(pair.offer_price for pair in ladder if pair.pair_id > 0),
        "bid_price": next(pair.bid_price for pair in ladder[::-1] if pair.pair_id < 0),
        "baseline_j": sum(baseline.values()),
        "non_delivered_offer_j": sum(max(0, share_j) for share_j in undelivered_j.values()),
        "non_delivered_bid_j": sum(min(0, share_j) for share_j in undelivered_j.values()),
        "imbalance_j": undelivered_j.total(),
        "non_delivery_pence": amounts[-2],
        "imbalance_pence": amounts[-1],
    }
    return {"gb_balancing": money, "assessment": summarize_assessments(assessments), "net_pence": sum(amounts)}
