"""Reference for pay-as-instructed/2 and gb-balancing/2 (docs/spec/algorithms.md): one region in one period."""

from dataclasses import dataclass
from fractions import Fraction
from itertools import accumulate, pairwise

from .records import Json

PRICE_DIVISOR = 3_600_000_000_000


@dataclass(frozen=True)
class Span:
    """Times are in ms from the start of the period. displaced_by is an entry index, or 0 for a span in force."""

    instruction_index: int
    start_ms: int
    end_ms: int
    points: tuple[tuple[int, int], ...]  # (time in ms, level in W)
    price: int
    displaced_by: int = 0


def round_half_away(value: Fraction) -> int:
    magnitude = int(abs(value) + Fraction(1, 2))
    return magnitude if value >= 0 else -magnitude


def round_amounts(values: list[int]) -> list[int]:
    totals = [round_half_away(Fraction(total, PRICE_DIVISOR)) for total in accumulate(values, initial=0)]
    return [later - earlier for earlier, later in pairwise(totals)]


def integrate_level(span: Span, second: int) -> int:
    energy_j = Fraction(0)
    for (first_ms, first_w), (last_ms, last_w) in pairwise(span.points):
        start_ms, end_ms = max(first_ms, span.start_ms, 1000 * second), min(last_ms, span.end_ms, 1000 * second + 1000)
        if start_ms < end_ms:
            fraction = Fraction(start_ms + end_ms - 2 * first_ms, 2 * (last_ms - first_ms))
            energy_j += (first_w + (last_w - first_w) * fraction) * Fraction(end_ms - start_ms, 1000)
    return round_half_away(energy_j)


def compute_reversal_charge(second_terms: list[list[tuple[int, int]]], delivered_j: int) -> int:
    """Step 5 of pay-as-instructed under /3."""
    reversal = reversed_j = 0
    for terms in second_terms:
        export_j, import_j = (sum(max(0, sign * energy_j) for energy_j, _ in terms) for sign in (1, -1))
        export_value, import_value = (sum(j * price for j, price in terms if sign * j > 0) for sign in (1, -1))
        larger_j, larger_value = (export_j, export_value) if export_j > import_j else (import_j, import_value)
        net_value = round_half_away(Fraction(larger_value * abs(export_j - import_j), larger_j)) if larger_j else 0
        reversal += max(0, export_value + import_value - net_value)
        reversed_j += min(export_j, import_j)
    return (
        round_half_away(Fraction(reversal * (reversed_j - 2 * delivered_j), reversed_j))
        if reversed_j > 2 * delivered_j
        else 0
    )


def settle_pay_as_instructed(
    spans: list[Span], second_energies_j: dict[int, int], delivered_j: dict[int, int], period_s: int, ruleset: Json
) -> Json:
    """spans are in force, in index order. The attributed energy is given by second and by instruction index."""
    second_totals_j = [0] * period_s
    second_prices: list[list[int]] = [[] for _ in range(period_s)]
    second_terms: list[list[tuple[int, int]]] = [[] for _ in range(period_s)]  # (energy_j, price)
    lines, values, parameters = [], [], ruleset["parameters"]
    for span in spans:
        seconds = range(max(0, span.start_ms // 1000), min(period_s, -(-span.end_ms // 1000)))
        energies_j = [integrate_level(span, second) for second in seconds]
        for second, energy_j in zip(seconds, energies_j):
            second_totals_j[second] += energy_j
            second_terms[second].append((energy_j, span.price))
            second_prices[second] += [span.price] * (energy_j != 0)
        if seconds or delivered_j.get(span.instruction_index):
            lines.append(
                (span.instruction_index, span.price, sum(energies_j), delivered_j.get(span.instruction_index, 0))
            )
            values.append(sum(energies_j) * span.price)
    total_shortfall_j = charge = total_delivered_j = 0
    window_s = parameters["assessment_window_s"]
    for window_start in range(0, period_s, window_s):
        for sign in (1, -1):
            assessed = [
                item for item in range(window_start, window_start + window_s) if sign * second_totals_j[item] > 0
            ]
            required_j = sign * sum(second_totals_j[second] for second in assessed)
            metered_j = sign * sum(second_energies_j.get(second, 0) for second in assessed)
            shortfall_j = min(required_j, max(0, required_j - metered_j))
            total_delivered_j += min(required_j, max(0, metered_j))
            if shortfall_j * 10_000 > required_j * parameters["tolerance_bp"]:
                prices = [sign * price for second in assessed for price in second_prices[second]]
                total_shortfall_j += shortfall_j
                charge += shortfall_j * max(int(parameters["non_delivery_price"]), *prices)
    if ruleset["algorithm"] == "pay-as-instructed/3":
        charge += compute_reversal_charge(second_terms, total_delivered_j)
    *amounts, charge_amount = round_amounts(values + [-charge])
    return {
        "lines": [(*line, amount) for line, amount in zip(lines, amounts)],
        "amount_pence": sum(amounts),
        "shortfall_j": total_shortfall_j,
        "non_delivery_charge_pence": -charge_amount,
        "net_pence": sum(amounts) + charge_amount,
    }


def get_segment_value(first_s: int, last_s: int, first_w: int, last_w: int, second: int) -> int:
    length = last_s - first_s
    return round_half_away(
        Fraction(2 * length * first_w + (last_w - first_w) * (2 * (second - first_s) + 1), 2 * length)
    )


def settle_gb_balancing(
    spans: list[Span], segments: list[tuple[int, ...]], prices: tuple[int, ...], metered_j: int, period_s: int
) -> Json:
    """spans are the accepted spans in index order. prices is (offer, bid, system). metered_j is the eligible energy."""
    baseline = [0] * period_s
    for first_s, last_s, first_w, last_w in segments:
        for second in range(max(0, first_s), min(period_s, last_s)):
            baseline[second] = get_segment_value(first_s, last_s, first_w, last_w, second)
    offer_j = bid_j = 0
    for second in range(period_s):
        values, last_span = [baseline[second]], None
        for span in spans:
            if span.start_ms <= 1000 * second < span.end_ms:
                if not last_span or last_span.displaced_by != span.instruction_index:
                    values.append(baseline[second])
                for (first_s, first_w), (last_s, last_w) in pairwise((-(-ms // 1000), w) for ms, w in span.points):
                    if first_s <= second < last_s:
                        values.append(get_segment_value(first_s, last_s, first_w, last_w, second))
                last_span = span
        if last_span and last_span.displaced_by:
            values.append(baseline[second])
        offer_j += sum(max(0, later - earlier) for earlier, later in pairwise(values))
        bid_j += sum(min(0, later - earlier) for earlier, later in pairwise(values))
    offer_price, bid_price, system_price = prices
    gap_j = sum(baseline) + offer_j + bid_j - metered_j
    missing_offer_j, missing_bid_j = min(max(gap_j, 0), offer_j), max(min(gap_j, 0), bid_j)
    imbalance_j = max(min(offer_j + bid_j, missing_offer_j), missing_bid_j)
    charge = missing_offer_j * max(offer_price - system_price, 0) + missing_bid_j * min(bid_price - system_price, 0)
    amounts = round_amounts([offer_j * offer_price, bid_j * bid_price, -charge, -imbalance_j * system_price])
    return dict(zip(("offer_pence", "bid_pence", "non_delivery_pence", "imbalance_pence"), amounts)) | {
        "offer_price": offer_price,
        "bid_price": bid_price,
        "baseline_j": sum(baseline),
        "offer_j": offer_j,
        "bid_j": bid_j,
        "non_delivered_offer_j": missing_offer_j,
        "non_delivered_bid_j": missing_bid_j,
        "imbalance_j": imbalance_j,
        "net_pence": sum(amounts),
    }
