"""pay-as-instructed/1 and gb-balancing/1: docs/spec/algorithms.md.

Each settle function returns a region's net pence and its algorithm-specific statement member.
"""

from collections import defaultdict
from itertools import pairwise

from encoding import JsonObject, format_decimals
from period_inputs import PeriodInputs, RegionInputs, RegionInstruction

PRICE_DIVISOR = 3_600_000_000_000


def divide_rounded(numerator: int, denominator: int) -> int:
    """Divide by a positive `denominator`, rounding halves away from zero."""
    magnitude = (2 * abs(numerator) + denominator) // (2 * denominator)
    return magnitude if numerator >= 0 else -magnitude


def _integrate_seconds(instruction: RegionInstruction, start_ms: int, end_ms: int) -> dict[int, int]:
    """Return the instructed joules by second offset in the period [start_ms, end_ms)."""
    fractions: dict[int, tuple[int, int]] = {}
    for (first_ms, first_w), (last_ms, last_w) in pairwise(instruction.points):
        lower_ms = max(first_ms, start_ms)
        limit_ms = min(last_ms, instruction.in_force_end_ms, end_ms)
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


def settle_pay_as_instructed(inputs: PeriodInputs, region: RegionInputs) -> tuple[int, JsonObject]:
    parameters = inputs.ruleset.parameters
    start_ms, end_ms = 1000 * inputs.start_s, 1000 * (inputs.start_s + inputs.period_seconds)
    instructed_by_second: defaultdict[int, int] = defaultdict(int)
    prices_by_second: defaultdict[int, set[int]] = defaultdict(set)
    lines = []
    amount_pence = 0
    for instruction in region.instructions.values():
        delivered_j = region.attributed_by_instruction[instruction.entry_index]
        if not instruction.is_in_force(start_ms, end_ms) and delivered_j == 0:
            continue
        energies = _integrate_seconds(instruction, start_ms, end_ms)
        for second, energy in energies.items():
            if energy:
                instructed_by_second[second] += energy
                prices_by_second[second].add(instruction.price)
        instructed_j = sum(energies.values())
        line_pence = divide_rounded(instructed_j * instruction.price, PRICE_DIVISOR)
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
    shortfall_j = scaled_charge = 0
    for (_, direction), seconds in assessments.items():
        instructed_j = abs(sum(instructed_by_second[second] for second in seconds))
        attributed_j = sum(region.attributed_by_second[second] for second in seconds)
        shortfall = min(instructed_j, max(0, instructed_j - direction * attributed_j))
        if shortfall * 10_000 > instructed_j * parameters["tolerance_bp"]:
            highest_price = max(direction * price for second in seconds for price in prices_by_second[second])
            shortfall_j += shortfall
            scaled_charge += shortfall * max(parameters["non_delivery_price"], highest_price)
    charge_pence = divide_rounded(scaled_charge, PRICE_DIVISOR)
    totals = format_decimals(amount_pence=amount_pence, shortfall_j=shortfall_j, non_delivery_charge_pence=charge_pence)
    return amount_pence - charge_pence, {"pay_as_instructed": {"lines": lines, **totals}}


def _write_segment(values: list[int], start: int, end: int, start_w: int, end_w: int) -> None:
    """Overwrite the part of `values` that lies in the second offsets [start, end)."""
    scale = 2 * (end - start)
    for second in range(max(start, 0), min(end, len(values))):
        values[second] = divide_rounded(scale * start_w + (end_w - start_w) * (2 * (second - start) + 1), scale)


def get_system_price(inputs: PeriodInputs) -> int:
    if inputs.system_price is None:
        return inputs.ruleset.parameters["provisional_system_price"]
    return inputs.system_price


def settle_gb_balancing(inputs: PeriodInputs, region: RegionInputs, metered_j: int) -> tuple[int, JsonObject]:
    baseline = [0] * inputs.period_seconds
    for segment in region.baseline:
        _write_segment(baseline, *segment)

    schedule = baseline
    offer_j = bid_j = 0
    for instruction in region.instructions.values():
        points = [((time_ms + 999) // 1000 - inputs.start_s, level_w) for time_ms, level_w in instruction.points]
        unchanged_count = max(points[0][0], 0)
        instructed = schedule[:unchanged_count] + baseline[unchanged_count:]
        for (start, start_w), (end, end_w) in pairwise(points):
            _write_segment(instructed, start, end, start_w, end_w)
        for new_schedule in [instructed, baseline] if instruction.has_expired_successor else [instructed]:
            changes = [new - old for new, old in zip(new_schedule, schedule) if new != old]
            offer_j += sum(change for change in changes if change > 0)
            bid_j += sum(change for change in changes if change < 0)
            schedule = new_schedule

    gap_j = sum(baseline) + offer_j + bid_j - metered_j
    non_delivered_offer_j = min(max(gap_j, 0), offer_j)
    non_delivered_bid_j = max(min(gap_j, 0), bid_j)
    imbalance_j = max(min(offer_j + bid_j, non_delivered_offer_j), non_delivered_bid_j)
    system_price = get_system_price(inputs)
    scaled_amounts = {
        "offer_pence": offer_j * region.offer_price,
        "bid_pence": bid_j * region.bid_price,
        "non_delivery_pence": -non_delivered_offer_j * max(region.offer_price - system_price, 0)
        - non_delivered_bid_j * min(region.bid_price - system_price, 0),
        "imbalance_pence": -imbalance_j * system_price,
    }
    amounts = {name: divide_rounded(value, PRICE_DIVISOR) for name, value in scaled_amounts.items()}
    members = format_decimals(
        offer_price=region.offer_price,
        bid_price=region.bid_price,
        baseline_j=sum(baseline),
        offer_j=offer_j,
        bid_j=bid_j,
        non_delivered_offer_j=non_delivered_offer_j,
        non_delivered_bid_j=non_delivered_bid_j,
        imbalance_j=imbalance_j,
        **amounts,
    )
    return sum(amounts.values()), {"gb_balancing": members}
