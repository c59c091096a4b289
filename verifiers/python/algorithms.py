"""All versions of pay-as-instructed and gb-balancing: docs/spec/algorithms.md.

Each settle function returns a region's net pence and its algorithm-specific statement member.
"""

from collections import defaultdict
from collections.abc import Iterator

from assessments import Delivery, RegionPlan
from encoding import JsonObject, format_decimals
from market import Pair, create_ladder
from period_inputs import PeriodInputs, RegionInputs
from profiles import (
    compute_imported_baseline,
    divide_rounded,
    integrate_seconds,
    iterate_profile,
    iterate_span,
    round_up,
    subtract_baseline,
)
from schedules import NOT_DISPLACED, RegionSchedule

PRICE_DIVISOR = 3_600_000_000_000


class _AmountRounder:
    """Converts a region's amounts to pence in order. Version 2 rounds their running sum, and returns its increase."""

    def __init__(self, inputs: PeriodInputs) -> None:
        self._rounds_once = inputs.ruleset.is_version_2
        self._scaled_total = 0

    def round_amount(self, scaled_amount: int) -> int:
        previous = self._scaled_total if self._rounds_once else 0
        self._scaled_total = previous + scaled_amount
        return divide_rounded(self._scaled_total, PRICE_DIVISOR) - divide_rounded(previous, PRICE_DIVISOR)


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


def settle_pay_as_instructed(
    inputs: PeriodInputs, region: RegionInputs, deliveries: dict[tuple[int, int], Delivery]
) -> tuple[int, JsonObject]:
    """`deliveries` are by window and direction, and are used only under the baseline rule."""
    accepted_indexes = {span.entry_index for span, _ in region.schedule.accepted_spans}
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
        if not region.plan:
            energies = integrate_seconds(instruction, start_ms, end_ms)
        elif instruction.entry_index in accepted_indexes:
            energies = subtract_baseline(instruction, start_ms, end_ms, region.plan.baseline)
        else:
            energies = {}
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
    for (window, direction), seconds in assessments.items():
        instructed_j = abs(sum(instructed_by_second[second] for second in seconds))
        if region.plan:
            measured_j = deliveries[window, direction].min_j
        else:
            measured_j = direction * sum(region.attributed_by_second[second] for second in seconds)
        shortfall = min(instructed_j, max(0, instructed_j - measured_j))
        highest_price = max(direction * price for second in seconds for _, price in parts_by_second[second])
        rate = max(parameters["non_delivery_price"], highest_price)
        delivered_instructed_j += instructed_j - shortfall
        if shortfall * 10_000 > instructed_j * parameters["tolerance_bp"]:
            shortfall_j += shortfall
            scaled_charge += shortfall * rate
    if inputs.ruleset.version_number >= 3:
        scaled_charge += _compute_reversal_charge(parts_by_second, delivered_instructed_j)
    charge_pence = -rounder.round_amount(-scaled_charge)
    totals = format_decimals(amount_pence=amount_pence, shortfall_j=shortfall_j, non_delivery_charge_pence=charge_pence)
    return amount_pence - charge_pence, {"pay_as_instructed": {"lines": lines, **totals}}


def _iterate_instruction_changes(schedule: RegionSchedule, baseline: list[int], start_s: int) -> Iterator[int]:
    """Yield every change of a second's scheduled joules under gb-balancing/1."""
    values = baseline
    for instruction in schedule.instructions.values():
        unchanged_count = max(round_up(instruction.start_ms, start_s), 0)
        instructed = values[:unchanged_count] + baseline[unchanged_count:]
        for second, joules in iterate_profile(instruction, start_s, range(len(baseline))):
            instructed[second] = joules
        has_expired_successor = instruction.entry_index in schedule.indexes_with_expired_successor
        for new_values in [instructed, baseline] if has_expired_successor else [instructed]:
            yield from (new - old for new, old in zip(new_values, values) if new != old)
            values = new_values


def _iterate_span_changes(
    schedule: RegionSchedule, baseline: list[int], start_s: int
) -> Iterator[tuple[int, int, int]]:
    """Yield the second offset, and its old and new joules, for every change from gb-balancing/2 on."""
    values, displacing_indexes = list(baseline), [NOT_DISPLACED] * len(baseline)
    for span, displacing_index in schedule.accepted_spans:
        for second, joules in iterate_span(span, start_s, len(baseline)):
            previous = values[second] if displacing_indexes[second] == span.entry_index else baseline[second]
            yield from ((second, values[second], previous), (second, previous, joules))
            values[second], displacing_indexes[second] = joules, displacing_index
    for second, index in enumerate(displacing_indexes):
        if index != NOT_DISPLACED:
            yield second, values[second], baseline[second]


def get_system_price(inputs: PeriodInputs) -> int:
    if inputs.market.system_price is None:
        return inputs.ruleset.parameters["provisional_system_price"]
    return inputs.market.system_price


def _get_ladder(region: RegionInputs) -> list[Pair]:
    default_price = next((span.price for span, _ in region.schedule.accepted_spans), 0)
    return region.market.ladder or create_ladder(default_price, default_price)


def _get_innermost_prices(ladder: list[Pair]) -> tuple[int, int]:
    """Return the offer price of the lowest positive pair, and the bid price of the highest negative one."""
    return (
        min(pair for pair in ladder if pair.pair_id > 0).offer_price,
        max(pair for pair in ladder if pair.pair_id < 0).bid_price,
    )


def settle_gb_balancing(inputs: PeriodInputs, region: RegionInputs, metered_j: int) -> tuple[int, JsonObject]:
    """Settle a region under version 1 or 2."""
    imported = compute_imported_baseline(region.market, inputs.period_seconds)
    baseline = [imported.get(second, 0) for second in range(inputs.period_seconds)]
    changes: Iterator[int]
    if inputs.ruleset.is_version_2:
        changes = (new - old for _, old, new in _iterate_span_changes(region.schedule, baseline, inputs.start_s))
    else:
        changes = _iterate_instruction_changes(region.schedule, baseline, inputs.start_s)
    offer_j = bid_j = 0
    for change in changes:
        offer_j += max(change, 0)
        bid_j += min(change, 0)
    offer_price, bid_price = _get_innermost_prices(_get_ladder(region))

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


def _list_unsubmitted_pairs(ladder: list[Pair]) -> list[Pair]:
    """Return the pairs that gb-balancing/4 adds beyond each outermost pair that has a band."""
    return [Pair(pair.pair_id + step, 0, 0, 0) for pair, step in ((ladder[0], -1), (ladder[-1], 1)) if pair.band_w]


def _split_deviation(ladder: list[Pair], unsubmitted: list[Pair], baseline_j: int, deviation_j: int) -> dict[Pair, int]:
    """Return the signed part of a deviation from the baseline that lies in each pair's band."""
    parts = dict.fromkeys(ladder + unsubmitted, 0)
    pairs = ladder + unsubmitted if baseline_j * deviation_j < 0 else ladder
    side = sorted((pair for pair in pairs if pair.pair_id * deviation_j > 0), key=lambda pair: abs(pair.pair_id))
    for pair in side:
        parts[pair] = deviation_j if pair is side[-1] else max(-pair.band_w, min(pair.band_w, deviation_j))
        deviation_j -= parts[pair]
    return parts


def _get_accepted_price(pair: Pair) -> int:
    return pair.offer_price if pair.pair_id > 0 else pair.bid_price


def _allocate_non_delivery(
    in_force_j: dict[Pair, int], deliveries: dict[tuple[int, int], Delivery], system_price: int
) -> dict[Pair, int]:
    """Return each pair's signed undelivered joules. `in_force_j` ascends by pair id."""
    non_delivered_j = {}
    for direction in (1, -1):
        rates = {pair: direction * _get_accepted_price(pair) for pair in in_force_j if pair.pair_id * direction > 0}
        windows = [delivery for (_, sign), delivery in deliveries.items() if sign == direction]
        instructed_j = sum(in_force_j[pair] for pair in rates)
        costly_j = sum(in_force_j[pair] for pair, rate in rates.items() if max(rate, direction * system_price) > 0)
        least_j = instructed_j - sum(window.max_j for window in windows)
        greatest_j = instructed_j - sum(window.min_j for window in windows)
        remaining_j = max(0, least_j, min(costly_j, greatest_j))
        for pair in sorted(rates, key=rates.__getitem__, reverse=True):
            non_delivered_j[pair] = direction * min(remaining_j, in_force_j[pair])
            remaining_j -= abs(non_delivered_j[pair])
    return non_delivered_j


def settle_ladder(
    inputs: PeriodInputs, region: RegionInputs, plan: RegionPlan, deliveries: dict[tuple[int, int], Delivery]
) -> tuple[int, JsonObject]:
    """Settle a region from gb-balancing/3 on."""
    ladder, system_price = _get_ladder(region), get_system_price(inputs)
    unsubmitted = _list_unsubmitted_pairs(ladder) if inputs.ruleset.has_own_use_rule else []
    baseline = [plan.baseline.get(second, 0) for second in range(inputs.period_seconds)]
    offers_j, bids_j, in_force_j = (dict.fromkeys(sorted(ladder + unsubmitted), 0) for _ in range(3))
    for second, old, new in _iterate_span_changes(region.schedule, baseline, inputs.start_s):
        if old != new and second in plan.baseline:
            old_parts = _split_deviation(ladder, unsubmitted, baseline[second], old - baseline[second])
            for pair, joules in _split_deviation(ladder, unsubmitted, baseline[second], new - baseline[second]).items():
                (offers_j if new > old else bids_j)[pair] += joules - old_parts[pair]
    for second, deviation_j in plan.deviations.items():
        for pair, joules in _split_deviation(ladder, unsubmitted, baseline[second], deviation_j).items():
            in_force_j[pair] += abs(joules)
    non_delivered_j = _allocate_non_delivery(in_force_j, deliveries, system_price)

    rounder = _AmountRounder(inputs)
    totals = dict.fromkeys(["offer_j", "bid_j", "offer_pence", "bid_pence"], 0)
    pairs: list[JsonObject] = []
    for pair in (pair for pair in in_force_j if pair in ladder or offers_j[pair] or bids_j[pair]):
        unbounded = {
            "offer_j": offers_j[pair],
            "bid_j": bids_j[pair],
            "offer_pence": rounder.round_amount(offers_j[pair] * pair.offer_price),
            "bid_pence": rounder.round_amount(bids_j[pair] * pair.bid_price),
        }
        totals = {name: total + unbounded[name] for name, total in totals.items()}
        decimals = format_decimals(
            band_w=pair.band_w,
            offer_price=pair.offer_price,
            bid_price=pair.bid_price,
            non_delivered_j=non_delivered_j[pair],
        )
        pairs.append({"pair_id": pair.pair_id, **decimals, **{name: str(value) for name, value in unbounded.items()}})
    margins = (joules * (_get_accepted_price(pair) - system_price) for pair, joules in non_delivered_j.items())
    non_delivery_pence = rounder.round_amount(-sum(max(margin, 0) for margin in margins))
    imbalance_j = sum(non_delivered_j.values())
    imbalance_pence = rounder.round_amount(-imbalance_j * system_price)
    offer_price, bid_price = _get_innermost_prices(ladder)
    members = format_decimals(
        offer_price=offer_price,
        bid_price=bid_price,
        baseline_j=sum(baseline),
        non_delivered_offer_j=sum(max(joules, 0) for joules in non_delivered_j.values()),
        non_delivered_bid_j=sum(min(joules, 0) for joules in non_delivered_j.values()),
        imbalance_j=imbalance_j,
        non_delivery_pence=non_delivery_pence,
        imbalance_pence=imbalance_pence,
    )
    net_pence = totals["offer_pence"] + totals["bid_pence"] + non_delivery_pence + imbalance_pence
    return net_pence, {"gb_balancing": {"pairs": pairs, **members, **{name: str(value) for name, value in totals.items()}}}
