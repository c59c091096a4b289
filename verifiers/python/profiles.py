"""The energy of instructions and baselines in each second of a period: docs/spec/algorithms.md."""

from collections.abc import Iterable, Iterator
from itertools import pairwise

from market import Measurement, RegionMarket
from spans import Span


def divide_rounded(numerator: int, denominator: int) -> int:
    """Divide by a positive `denominator`, rounding halves away from zero."""
    magnitude = (2 * abs(numerator) + denominator) // (2 * denominator)
    return magnitude if numerator >= 0 else -magnitude


def integrate_seconds(instruction: Span, start_ms: int, end_ms: int) -> dict[int, int]:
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


def _iterate_segment(seconds: range, start: int, end: int, start_w: int, end_w: int) -> Iterator[tuple[int, int]]:
    """Yield the second offset and the joules of each of `seconds` that lies in [start, end)."""
    scale = 2 * (end - start)
    for second in range(max(start, seconds.start), min(end, seconds.stop)):
        yield second, divide_rounded(scale * start_w + (end_w - start_w) * (2 * (second - start) + 1), scale)


def round_up(time_ms: int, start_s: int) -> int:
    return (time_ms + 999) // 1000 - start_s


def iterate_profile(span: Span, start_s: int, seconds: range) -> Iterator[tuple[int, int]]:
    for (first_ms, first_w), (last_ms, last_w) in pairwise(span.points):
        yield from _iterate_segment(seconds, round_up(first_ms, start_s), round_up(last_ms, start_s), first_w, last_w)


def iterate_span(span: Span, start_s: int, period_seconds: int) -> Iterator[tuple[int, int]]:
    """Yield the gb-balancing joules of each second of the period that starts within `span`."""
    seconds = range(max(round_up(span.start_ms, start_s), 0), min(round_up(span.end_ms, start_s), period_seconds))
    return iterate_profile(span, start_s, seconds)


def compute_imported_baseline(market: RegionMarket, period_seconds: int) -> dict[int, int]:
    """Return the joules by second offset, for the seconds that a segment covers."""
    return dict(item for segment in market.segments for item in _iterate_segment(range(period_seconds), *segment))


def select_measurements(market: RegionMarket, seconds: Iterable[int]) -> dict[int, Measurement]:
    """Return the measurements that the ascending `seconds` use, each by the offset from which it applies."""
    selected: dict[int, Measurement] = {}
    previous = None
    for second in seconds if market.measurements else []:
        started = (measurement for offset, measurement in reversed(market.measurements) if offset <= second)
        if (current := next(started, market.measurements[0][1])) != previous:
            selected[second] = previous = current
    return selected


def expand_measurements(measurements: dict[int, Measurement], period_seconds: int) -> dict[int, int]:
    """Return the joules by second offset. The first measurement also covers the seconds before it."""
    bounds = [0, *list(measurements)[1:], period_seconds]
    return {
        second: measurement.power_w
        for measurement, (start, end) in zip(measurements.values(), pairwise(bounds))
        for second in range(start, end)
    }


def subtract_baseline(instruction: Span, start_ms: int, end_ms: int, baseline: dict[int, int]) -> dict[int, int]:
    """Return the instructed joules from pay-as-instructed/4 on, for the seconds that have a baseline."""
    deviations = {}
    for second, joules in integrate_seconds(instruction, start_ms, end_ms).items():
        if second in baseline:
            second_ms = start_ms + 1000 * second
            duration_ms = min(instruction.end_ms, second_ms + 1000) - max(instruction.start_ms, second_ms)
            deviations[second] = joules - divide_rounded(baseline[second] * duration_ms, 1000)
    return deviations
