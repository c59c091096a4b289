"""All versions of pay-as-instructed and gb-balancing: docs/spec/algorithms.md.

Each settle function returns a region's net pence and its algorithm-specific statement member.
"""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from encoding import JsonObject, format_decimals
from period_inputs import PeriodInputs, RegionInputs
from registry import PAY_AS_INSTRUCTED_3
from schedules import NOT_DISPLACED, RegionSchedule
from spans import Span

PRICE_DIVISOR = 3_600_000_000_000


def divide_rounded(numerator: int, denominator: int) -> int:
    """Divide by a positive `denominator`, rounding halves away from zero."""
    magnitude = (2 * abs(numerator) + denominator) // (2 * denominator)
    return magnitude if numerator >= 0 else -magnitude


class _AmountRounder:
    """Converts a region's amounts to pence in order. Version 2 rounds their running sum, and returns its increase."""

    def __init__(self, inputs: PeriodInputs) -> None:
        self._rounds_once = inputs.ruleset.is_version_2
        self._scaled_total = 0

    def round_amount(self, scaled_amount: int) -> int:
        previous = self._scaled_total if self._rounds_once else 0
        self._scaled_total = previous + scaled_amount
        return divide_rounded(self._scaled_total, PRICE_DIVISOR) - divide_rounded(previous, PRICE_DIVISOR)


def _integrate_seconds(instruction: Span, start_ms: int, end_ms: int) -> dict[int, int]:
    """Return the instructed joules by second offset in the period [start_ms, end_ms)."""
    fractions: dict[int, tuple[int, int]] = {}
    for (first_ms, first_w), (last_ms, last_w) in pairwise(instruction.points):
        lower_ms = max(first_ms, instruction.start_ms, start_ms)
        limit_ms = min(last_ms, instruction.end_ms, end_ms)
        duration_ms = last_ms - first_ms
        while lower_ms < limit_ms:
            second = (lower_ms - start_ms) // 1000
            upper_ms = min(limit_ms, start_ms + 1000 * (second + 1))
            # The integral of a linear level is the interval's length times the level at its midpoint.
            scaled_level = 2 * duration_ms * first_w + (last_w - first_w) * (lower_ms + upper_ms - 2 * first_ms)
            numerator, denominator = (upper_ms - lower_ms) * scaled_level, 2000 * duration_ms
            sum_numerator, sum_denominator = fractions.get(second, (0, 1))
            fractions[second] = sum_numerator * denominator + numerator * sum_denominator, sum_denominator * denominator
            lower_ms = upper_ms
    return {second: divide_rounded(*fraction) for second, fraction in fractions.items()}


def _compute_reversal_charge(parts_by_second: dict[int, list[tuple[int, int]]], delivered_j: int) -> int:
    """Return the charge of /3 in joules x price. A part is one instruction's non-zero joules and its price."""
    reversal_value = reversed_j = 0
    for parts in parts_by_second.values():
        net_j = sum(joules for joules, _ in parts)
        net_direction_parts = [(joules, price) for joules, price in parts if (joules > 0) == (net_j > 0)]
        gross_j = abs(sum(joules for joules, _ in net_direction_parts))
        net_value = divide_rounded(abs(net_j) * sum(joules * price for joules, price in net_direction_parts), gross_j)
        reversal_value += max(0, sum(joules * price for joules, price in parts) - net_value)
        reversed_j += gross_j - abs(net_j)
    unpaid_j = reversed_j - 2 * delivered_j
    return divide_rounded(reversal_value * unpaid_j, reversed_j) if unpaid_j > 0 else 0


def settle_pay_as_instructed(inputs: PeriodInputs, region: RegionInputs) -> tuple[int, JsonObject]:
    parameters = inputs.ruleset.parameters
    start_ms, end_ms = 1000 * inputs.start_s, 1000 * (inputs.start_s + inputs.period_seconds)
    instructed_by_second: defaultdict[int, int] = defaultdict(int)
    parts_by_second: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
    lines = []
    amount_pence = 0
    rounder = _AmountRounder(inputs)
    for instruction in region.schedule.instructions.values():
        delivered_j = region.attributed_by_instruction[instruction.entry_index]
        if not instruction.overlaps(start_ms, end_ms) and delivered_j == 0:
            continue
        energies = _integrate_seconds(instruction, start_ms, end_ms)
        for second, energy in energies.items():
            if energy:
                instructed_by_second[second] += energy
                parts_by_second[second].append((energy, instruction.price))
        instructed_j = sum(energies.values())
        line_pence = rounder.round_amount(instructed_j * instruction.price)
        amount_pence += line_pence
        decimals = format_decimals(
            entry_index=instruction.entry_index,
            price=instruction.price,
            instructed_j=instructed_j,
            delivered_j=delivered_j,
            amount_pence=line_pence,
        )
        lines.append({"instruction_id": instruction.instruction_id, **decimals})

    assessments: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for second, energy in instructed_by_second.items():
        if energy:
            assessments[second // parameters["assessment_window_s"], 1 if energy > 0 else -1].append(second)
    shortfall_j = scaled_charge = delivered_instructed_j = 0
    for (_, direction), seconds in assessments.items():
        instructed_j = abs(sum(instructed_by_second[second] for second in seconds))
        attributed_j = sum(region.attributed_by_second[second] for second in seconds)
        shortfall = min(instructed_j, max(0, instructed_j - direction * attributed_j))
        highest_price = max(direction * price for second in seconds for _, price in parts_by_second[second])
        rate = max(parameters["non_delivery_price"], highest_price)
        delivered_instructed_j += instructed_j - shortfall
        if shortfall * 10_000 > instructed_j * parameters["tolerance_bp"]:
            shortfall_j += shortfall
            scaled_charge += shortfall * rate
    if inputs.ruleset.version == PAY_AS_INSTRUCTED_3:
        scaled_charge += _compute_reversal_charge(parts_by_second, delivered_instructed_j)
    charge_pence = -rounder.round_amount(-scaled_charge)
    totals = format_decimals(amount_pence=amount_pence, shortfall_j=shortfall_j, non_delivery_charge_pence=charge_pence)
    return amount_pence - charge_pence, {"pay_as_instructed": {"lines": lines, **totals}}


def _iterate_segment(seconds: range, start: int, end: int, start_w: int, end_w: int) -> Iterator[tuple[int, int]]:
    """Yield the second offset and the joules of each of `seconds` that lies in [start, end)."""
    scale = 2 * (end - start)
    for second in range(max(start, seconds.start), min(end, seconds.stop)):
        yield second, divide_rounded(scale * start_w + (end_w - start_w) * (2 * (second - start) + 1), scale)


def _round_up(time_ms: int, start_s: int) -> int:
    return (time_ms + 999) // 1000 - start_s


def _iterate_profile(span: Span, start_s: int, seconds: range) -> Iterator[tuple[int, int]]:
    for (first_ms, first_w), (last_ms, last_w) in pairwise(span.points):
        yield from _iterate_segment(seconds, _round_up(first_ms, start_s), _round_up(last_ms, start_s), first_w, last_w)


def _iterate_instruction_changes(schedule: RegionSchedule, baseline: list[int], start_s: int) -> Iterator[int]:
    """Yield every change of a second's scheduled joules under gb-balancing/1."""
    values = baseline
    for instruction in schedule.instructions.values():
        unchanged_count = max(_round_up(instruction.start_ms, start_s), 0)
        instructed = values[:unchanged_count] + baseline[unchanged_count:]
        for second, joules in _iterate_profile(instruction, start_s, range(len(baseline))):
            instructed[second] = joules
        has_expired_successor = instruction.entry_index in schedule.indexes_with_expired_successor
        for new_values in [instructed, baseline] if has_expired_successor else [instructed]:
            yield from (new - old for new, old in zip(new_values, values) if new != old)
            values = new_values


def _iterate_span_changes(schedule: RegionSchedule, baseline: list[int], start_s: int) -> Iterator[int]:
    """Yield every change of a second's scheduled joules under gb-balancing/2."""
    values, displacing_indexes = list(baseline), [NOT_DISPLACED] * len(baseline)
    for span, displacing_index in schedule.accepted_spans:
        seconds = range(max(_round_up(span.start_ms, start_s), 0), min(_round_up(span.end_ms, start_s), len(baseline)))
        for second, joules in _iterate_profile(span, start_s, seconds):
            previous = values[second] if displacing_indexes[second] == span.entry_index else baseline[second]
            yield from (previous - values[second], joules - previous)
            values[second], displacing_indexes[second] = joules, displacing_index
    yield from (
        joules - value for joules, value, index in zip(baseline, values, displacing_indexes) if index != NOT_DISPLACED
    )


def get_system_price(inputs: PeriodInputs) -> int:
    if inputs.system_price is None:
        return inputs.ruleset.parameters["provisional_system_price"]
    return inputs.system_price


def settle_gb_balancing(inputs: PeriodInputs, region: RegionInputs, metered_j: int) -> tuple[int, JsonObject]:
    baseline = [0] * inputs.period_seconds
    for segment in region.baseline:
        for second, joules in _iterate_segment(range(len(baseline)), *segment):
            baseline[second] = joules

    iterate_changes = _iterate_span_changes if inputs.ruleset.is_version_2 else _iterate_instruction_changes
    offer_j = bid_j = 0
    for change in iterate_changes(region.schedule, baseline, inputs.start_s):
        offer_j += max(change, 0)
        bid_j += min(change, 0)
    default_price = next((span.price for span, _ in region.schedule.accepted_spans), 0)
    offer_price, bid_price = region.prices or (default_price, default_price)

    gap_j = sum(baseline) + offer_j + bid_j - (metered_j - region.ineligible_j)
    non_delivered_offer_j = min(max(gap_j, 0), offer_j)
    non_delivered_bid_j = max(min(gap_j, 0), bid_j)
    imbalance_j = max(min(offer_j + bid_j, non_delivered_offer_j), non_delivered_bid_j)
    system_price = get_system_price(inputs)
    scaled_amounts = {
        "offer_pence": offer_j * offer_price,
        "bid_pence": bid_j * bid_price,
        "non_delivery_pence": -non_delivered_offer_j * max(offer_price - system_price, 0)
        - non_delivered_bid_j * min(bid_price - system_price, 0),
        "imbalance_pence": -imbalance_j * system_price,
    }
    rounder = _AmountRounder(inputs)
    amounts = {name: rounder.round_amount(value) for name, value in scaled_amounts.items()}
    net_pence = sum(amounts.values())
    unbounded = {"offer_j": offer_j, "bid_j": bid_j, **{name: amounts.pop(name) for name in ("offer_pence", "bid_pence")}}
    members = format_decimals(
        offer_price=offer_price,
        bid_price=bid_price,
        baseline_j=sum(baseline),
        non_delivered_offer_j=non_delivered_offer_j,
        non_delivered_bid_j=non_delivered_bid_j,
        imbalance_j=imbalance_j,
        **amounts,
    )
    return net_pence, {"gb_balancing": members | {name: str(value) for name, value in unbounded.items()}}
