"""Checks decisions, spans, queries and the feed against the span model (docs/bookings.md, docs/operator-api.md)."""

import math
import re
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from itertools import accumulate, pairwise

from .api_clients import parse_time
from .journal import CEASE_PROFILE, Journal, JournalInstruction, Refusal, interpolate_power
from .records import PERIOD_S, Attempt, History, Json, Submission
from .report import Report
from .spans import Span, SpanModel, SplitTimeline, compute_spans, cut_span

MAX_HOLD_MS = 5000
# The noise of a reading, and a gateway's rounding of own use.
METER_NOISE_W = 100
# The largest difference between journal time and the clients' clock, which share one host.
CLOCK_TOLERANCE_MS = 250
# A re-split that is due within 20 ms is missing once the leader has appended entries in this many 100 ms intervals.
MAX_ACTIVE_INTERVALS = 15


def create_index_bound(history: History) -> Callable[[float], int]:
    """Returns a function from a time to the highest entry index that any client had been told of before it."""
    attempts = [item.get_decision() for item in history.submissions]
    attempts += [item.attempts[-1] for item in history.admin_commands if item.attempts]
    attempts += history.schedule_samples + history.region_samples
    answers = sorted((item.completed_at, item.body["index"]) for item in attempts if item and "index" in item.body)
    indexes = list(accumulate((index for _, index in answers), max, initial=0))
    return lambda time: indexes[bisect_left(answers, (time, 0))]


def expand_parts(parts: Iterable[Json]) -> list[tuple[int, str, int, int]]:
    return sorted(
        (part["instruction_index"], region_id, parse_time(part["start_at"]), parse_time(part["end_at"]))
        for part in parts
        for region_id in part["regions"]
    )


def list_parts(spans: Iterable[Span]) -> list[tuple[int, str, int, int]]:
    return sorted((span.instruction_index, span.region_id, span.start_ms, span.end_ms) for span in spans)


def list_deficits(deficits: Iterable[Json]) -> list[tuple[int, str, int]]:
    return sorted((item["instruction_index"], item["region_id"], item["missing_wh"]) for item in deficits)


def get_power_signs(journal: Journal, span: Span) -> set[int]:
    """Returns the signs of the region's level within span: 1 for export, -1 for import, and none for 0 W."""
    split = journal.splits[span.instruction_index, span.region_id]
    first_ms, end_ms = span.start_ms - split.start_ms, span.end_ms - split.start_ms
    powers_w = [
        interpolate_power(split.get_level_profile(), offset_ms)
        for boundary_ms in (first_ms, end_ms, *split.offsets_ms)
        for offset_ms in (boundary_ms - 1, boundary_ms)
        if first_ms <= offset_ms < end_ms
    ]
    return {1 if power_w > 0 else -1 for power_w in powers_w if power_w}


def get_baseline_signs(journal: Journal, region_id: str, booking: JournalInstruction) -> set[int]:
    """Returns the signs of the baselines that were imported before booking for region_id and a period of its span."""
    periods = range(booking.start_ms // (1000 * PERIOD_S), (booking.get_end_ms() - 1) // (1000 * PERIOD_S) + 1)
    return {
        1 if power_w > 0 else -1
        for entry in journal.market_entries
        if entry.entry_type == 32 and entry.period in periods and entry.index < booking.index
        for name, _, _, *powers_w in entry.values
        for power_w in powers_w
        if name == region_id and power_w
    }


def can_increase_deficit(
    journal: Journal, model: SpanModel, submission: Submission, refusal: Refusal, region_ids: list[str]
) -> bool:
    """IN17: returns whether submission displaces power opposite to that of the later booking in refusal.detail.

    A level of 0 W also displaces an imported baseline. A measured one provides no energy or room (docs/bookings.md).
    """
    start_ms = submission.start_at_ms
    if start_ms is None or start_ms <= refusal.time_ms:
        return False
    if refusal.available_w != 0 and all(power_w == refusal.available_w for _, power_w in submission.profile):
        return False  # IN7: available_w would be accepted.
    identity = (refusal.index, "", refusal.time_ms, refusal.instruction_id, "", "", submission.issued_at_ms)
    booking = JournalInstruction(*identity, region_ids, [], start_ms=start_ms, profile=submission.profile)
    named_indexes = {entry.index for entry in journal.instructions if f"'{entry.instruction_id}'" in refusal.detail}
    for region_id in region_ids:
        has_power = any(power_w for _, power_w in submission.profile)
        displaced_signs = set() if has_power else get_baseline_signs(journal, region_id, booking)
        for span in model.get_region_spans(region_id, refusal.index):
            remainder, displaced = cut_span(span, booking)
            displaced_signs |= get_power_signs(journal, displaced)
            is_named_later = span.instruction_index in named_indexes and remainder.start_ms >= booking.get_end_ms()
            if is_named_later and any(-sign in displaced_signs for sign in get_power_signs(journal, remainder)):
                return True
    return False


def compute_max_home_output(history: History, journal: Journal, region_ids: list[str], direction: int) -> int:
    """Bounds the own use in that direction of all batteries that were ever in the regions, as a gateway measures it."""
    homes = [
        history.enrolments[battery_id]
        for battery_id, item in journal.registry.items()
        if battery_id in history.enrolments and {item.region_id, *(name for _, name in item.moves)} & set(region_ids)
    ]
    return sum(max(0, direction * home.home_w) + METER_NOISE_W + home.meter_step_j for home in homes)


def is_outside_stated_range(submission: Submission, refusal: Refusal, get_max_home_w: Callable[[int], int]) -> bool:
    """IN7: returns whether submission exceeds available_w, or is below a least level that the homes can force."""
    powers_w = [power_w for _, power_w in submission.profile]
    peak_w = max((abs(power_w) for power_w in powers_w), default=0)

    def is_within_homes(power_w: int) -> bool:
        return abs(power_w) <= get_max_home_w(1 if power_w > 0 else -1)

    least_match = re.search(r"allow no less than (-?\d+) W", refusal.detail)
    if least_match:
        return peak_w < abs(int(least_match[1])) <= abs(refusal.available_w) and is_within_homes(int(least_match[1]))
    is_opposite = all(power_w * refusal.available_w < 0 for power_w in powers_w)
    return is_within_homes(refusal.available_w) if is_opposite else abs(refusal.available_w) < peak_w


def check_decisions(history: History, journal: Journal, report: Report) -> None:
    """IN5, IN8, IN14, IN15, IN16: each acceptance and each refusal has the documented cause."""
    require = report.require_condition
    submissions = {submission.get_id(): submission for submission in history.submissions}
    latest_issued_ms: dict[str, int] = defaultdict(int)
    sequences: dict[tuple[str, str, int], int] = {}  # By (region_id, client_id, issued_at_ms).
    decided_indexes: dict[str, int] = {}
    model = compute_spans(journal)
    for decision in journal.list_decisions():
        submission = submissions.get(decision.instruction_id)
        if submission is None or decision.instruction_id in decided_indexes:
            continue
        request, age_ms = submission.request, decision.time_ms - submission.issued_at_ms
        region_ids = journal.region_ids if request.get("regions") == ["*"] else request.get("regions", [])
        client_id, sequence = submission.get_sequence() or ("", 0)
        later_ids = [
            name
            for name in region_ids
            if latest_issued_ms[name] > submission.issued_at_ms
            or sequences.get((name, client_id, submission.issued_at_ms), 0) > sequence
        ]
        is_cease, is_cancellation = submission.profile == CEASE_PROFILE, "cancel" in request
        has_ended = False
        if not is_cease and submission.start_at_ms is not None:
            has_ended = submission.start_at_ms + submission.profile[-1][0] <= decision.time_ms
        is_target_known = request.get("cancel") in decided_indexes
        if isinstance(decision, JournalInstruction):
            require(-1000 <= age_ms <= 5000 and not has_ended, "IN5_WRONGLY_ACCEPTED", decision, f"{age_ms=}")
            require(is_target_known or not is_cancellation, "IN15_UNKNOWN_TARGET_ACCEPTED", decision)
            is_overtaken = any(issued_ms == submission.issued_at_ms for _, issued_ms in journal.overtakes)
            has_skipped = sorted(decision.skipped_region_ids) == sorted(later_ids) or is_overtaken
            require(has_skipped, "IN14_WRONG_SKIPPED_REGIONS", decision, later_ids)
            report.counts["cancellations" if is_cancellation else "ceases" if is_cease else "instructions"] += 1
            report.counts["bookings"] += decision.start_ms > decision.time_ms
            report.counts["partial_ceases"] += bool(decision.skipped_region_ids)
            report.counts["remainders"] += bool(decision.requested_profile)
            for region_id in [] if is_cancellation else decision.region_ids:
                latest_issued_ms[region_id] = submission.issued_at_ms
                sequences[region_id, client_id, submission.issued_at_ms] = sequence
        else:
            is_overtaken = any(
                index < decision.index and issued_ms == submission.issued_at_ms
                for index, issued_ms in journal.overtakes
            )
            is_out_of_order = later_ids == region_ids if is_cease else bool(later_ids)
            causes = {
                "expired": age_ms > 5000 or has_ended,
                "issued_in_future": age_ms < -1000,
                "out_of_order": not is_cancellation and (is_out_of_order or is_overtaken),
                "unknown_region": not set(region_ids) <= set(journal.region_ids),
                "unknown_instruction": is_cancellation and not is_target_known,
                "insufficient_capacity": not is_cease
                and not is_cancellation
                and (
                    is_outside_stated_range(submission, decision, partial(compute_max_home_output, history, journal, region_ids))
                    or can_increase_deficit(journal, model, submission, decision, region_ids)
                ),
            }
            require(causes.get(decision.reason), "IN5_WRONGLY_REFUSED", decision, request)
            report.counts[f"refused_{decision.reason}"] += 1
        decided_indexes[decision.instruction_id] = decision.index
    for instruction_ids, attempt in history.batches:
        outcomes = attempt.body.get("outcomes", [])
        if outcomes and all("index" in outcome for outcome in outcomes):
            indexes = [outcome["index"] for outcome in outcomes]
            is_ordered = [outcome["instruction_id"] for outcome in outcomes] == instruction_ids
            require(is_ordered and indexes == sorted(indexes), "IN8_BATCH_REORDERED", instruction_ids, indexes)


def get_possible_states(spans: list[Span], entry: JournalInstruction, lookup: Attempt) -> set[str]:
    """Returns the states that the instruction can have had during lookup. `ended` is superseded or cancelled."""
    first_ms = int(1000 * lookup.sent_at) - CLOCK_TOLERANCE_MS
    last_ms = int(1000 * lookup.completed_at) + CLOCK_TOLERANCE_MS
    spans = [span for span in spans if not span.is_empty()]
    boundaries_ms = [time_ms for span in spans for time_ms in (span.start_ms, span.end_ms)]
    states = set()
    for time_ms in [first_ms] + [time_ms for time_ms in boundaries_ms if first_ms < time_ms <= last_ms]:
        if any(span.start_ms <= time_ms < span.end_ms for span in spans):
            states.add("active")
        elif any(time_ms < span.start_ms for span in spans):
            states.add("scheduled")
        else:
            states.add("completed" if any(span.end_ms == entry.get_end_ms() for span in spans) else "ended")
    return states


def check_status(
    model: SpanModel, entry: JournalInstruction, lookup: Attempt, index_range: tuple[int, int], report: Report
) -> None:
    """The status must be that after one of the entries in index_range."""
    keys, body = [(entry.index, region_id) for region_id in entry.region_ids], lookup.body
    actual = sorted(
        (
            name,
            parse_time(part["start_at"]),
            parse_time(part["end_at"]),
            part.get("cut_by", {}).get("instruction_index", 0),
        )
        for part in body.get("spans", [])
        for name in part["regions"]
    )
    changed_indexes = {
        index for key in keys for index, _ in model.versions[key] if index_range[0] < index <= index_range[1]
    }
    candidates = [[model.get_span(key, index) for key in keys] for index in sorted({index_range[0], *changed_indexes})]
    matches = [
        spans
        for spans in candidates
        if actual
        == sorted((item.region_id, item.start_ms, item.end_ms, item.cut_by) for item in spans if not item.is_empty())
    ]
    report.require_condition(matches, "IN20_WRONG_SPANS", lookup, candidates)
    state = "ended" if body.get("state") in ("superseded", "cancelled") else body.get("state")
    if matches:
        is_possible = any(state in get_possible_states(spans, entry, lookup) for spans in matches)
        report.require_condition(is_possible, "IN20_WRONG_STATE", lookup, matches)
        ended_by = body.get("ended_by", {}).get("instruction_index")
        cutters = {span.cut_by for spans in matches for span in spans}
        report.require_condition(
            ended_by in cutters if state == "ended" else not ended_by, "IN20_WRONG_ENDED_BY", lookup
        )


def check_spans(history: History, journal: Journal, report: Report) -> None:
    """IN11 to IN15, IN18, IN20, IN23, SE5: acceptances and statuses agree with the span rule."""
    require, model = report.require_condition, compute_spans(journal)
    entries = {entry.instruction_id: entry for entry in journal.instructions}
    cancellation_indexes = {entry.index for entry in journal.instructions if entry.target_id}
    get_index_bound = create_index_bound(history)
    for submission in history.submissions:
        entry = entries.get(submission.get_id())
        if entry is None:
            continue
        require(entry.caller == f"operator:{submission.client_name}", "SE5_WRONG_CALLER", entry)
        for attempt in submission.attempts + submission.lookups:
            body = attempt.body
            if body.get("outcome") != "accepted":
                continue
            expected = list_parts(model.displaced[entry.index])
            require(expand_parts(body.get("displaced", [])) == expected, "IN12_WRONG_DISPLACED", attempt, expected)
            require(
                list_deficits(body.get("at_risk", [])) == sorted(entry.at_risk), "IN18_WRONG_AT_RISK", attempt, entry
            )
            has_skipped = sorted(body.get("skipped_regions", [])) == sorted(entry.skipped_region_ids)
            require(has_skipped, "IN14_WRONG_SKIPPED_REGIONS", attempt, entry)
            if "receipt" in body:
                require(body["receipt"]["request_digest"] == entry.request_digest, "IN11_WRONG_DIGEST", attempt, entry)
            else:
                require(body.get("caller") == entry.caller, "SE5_WRONG_CALLER", attempt)
            if entry.target_id:
                continue
            times_ms = (parse_time(body["start_at"]), parse_time(body["end_at"]))
            require(times_ms == (entry.start_ms, entry.get_end_ms()), "IN12_WRONG_TIMES", attempt, entry)
            if "receipt" not in body:
                first_index = max(entry.index, get_index_bound(attempt.sent_at))
                last_index = journal.get_index_at(1000 * attempt.completed_at + CLOCK_TOLERANCE_MS)
                check_status(model, entry, attempt, (first_index, last_index), report)
                is_cancelled = body.get("ended_by", {}).get("instruction_index") in cancellation_indexes
                require(is_cancelled == (body.get("state") == "cancelled"), "IN20_WRONG_STATE", attempt)
        report.counts["displaced_parts"] += len(model.displaced[entry.index])
        report.counts["at_risk_bookings"] += len(entry.at_risk)


def check_queries(history: History, journal: Journal, report: Report) -> None:
    """IN23: schedules and regions reflect every earlier answer, and equal the model at their own index and time."""
    require, model = report.require_condition, compute_spans(journal)
    get_index_bound = create_index_bound(history)
    final_spans = {name: [model.get_span(key) for key in keys] for name, keys in model.region_keys.items()}
    entries = {entry.index: entry for entry in journal.instructions}

    def get_open_spans(region_id: str, index: int, time_ms: int) -> list[Span]:
        keys = [
            (span.instruction_index, region_id)
            for span in final_spans.get(region_id, [])
            if span.instruction_index <= index and (span.end_ms > time_ms or span.cut_by > index)
        ]
        spans = [span for key in keys if not (span := model.get_span(key, index)).is_empty() and span.end_ms > time_ms]
        return sorted(spans, key=lambda span: span.start_ms)

    def get_level_w(span: Span, time_ms: int) -> float:
        profile = journal.splits[span.instruction_index, span.region_id].get_level_profile()
        return float(interpolate_power(profile, time_ms - entries[span.instruction_index].start_ms))

    for sample in history.schedule_samples + history.region_samples:
        body = sample.body
        index, time_ms = body["index"], parse_time(body["time"])
        require(index >= get_index_bound(sample.sent_at), "IN23_STALE_QUERY", sample, get_index_bound(sample.sent_at))
        if index > len(journal.times_ms):
            continue
        if "spans" in body:
            spans = get_open_spans(body["region_id"], index, time_ms)
            expected = [
                (
                    span.instruction_index,
                    span.start_ms,
                    span.end_ms,
                    "active" if span.start_ms <= time_ms else "scheduled",
                )
                for span in spans
            ]
            actual = [
                (item["instruction_index"], parse_time(item["start_at"]), parse_time(item["end_at"]), item["state"])
                for item in body["spans"]
            ]
            require(actual == expected, "IN23_WRONG_SCHEDULE", sample, expected)
            for span, item in zip(spans, body["spans"] if actual == expected else []):
                error_w = abs(item["profile"][0]["power_w"] - get_level_w(span, span.start_ms))
                has_length = item["profile"][-1]["offset_ms"] == span.end_ms - span.start_ms
                require(error_w <= 1 and has_length, "IN23_WRONG_SCHEDULE", item, span)
        for region in body.get("regions", []):
            spans = [span for span in get_open_spans(region["region_id"], index, time_ms) if span.start_ms <= time_ms]
            expected_w = get_level_w(spans[0], time_ms) if spans else 0
            require(abs(region["instructed_w"] - expected_w) <= 1, "IN23_WRONG_REGION", index, time_ms, region, spans)
            members = [item.get_placement(index) for item in journal.registry.values()]
            member_count = sum(item.region_id == region["region_id"] for item in members if item)
            require(region["battery_count"] == member_count, "FL6_WRONG_BATTERY_COUNT", index, region, member_count)
            # Readings lag by about 2 s, so a battery that has just left the region may still be covered.
            recent_count = sum(
                any(
                    placement.region_id == region["region_id"] and placement.first_index <= index
                    for placement in item.placements
                    if placement.end_index > journal.get_index_at(time_ms - 10_000)
                )
                for item in journal.registry.values()
            )
            require(region["reporting_count"] <= recent_count, "DL14_BATTERIES_COUNTED_TWICE", time_ms, region)


def check_feed(history: History, journal: Journal, report: Report) -> None:
    """IN24: the feed is ordered, is the same on both api nodes afterwards, and reports each change to a booking."""
    require, model = report.require_condition, compute_spans(journal)
    mutable_members = ("state", "spans", "ended_by", "delivery", "max_shortfall_w", "unsent")

    def list_fixed_members(events: list[Json]) -> list[Json]:
        events = [event for event in events if event["index"] <= len(journal.times_ms)]
        return [{name: value for name, value in event.items() if name not in mutable_members} for event in events]

    for page in history.feed_errors:
        require(False, "IN24_FEED_NOT_RESUMED", page)
    indexes = [event["index"] for event in history.events]
    require(indexes == sorted(indexes), "IN24_FEED_CHANGED", "the indexes are not ascending")
    live_events = list_fixed_members(history.events)
    for events in map(list_fixed_members, history.final_feeds):
        difference = next((pair for pair in zip(live_events, events) if pair[0] != pair[1]), None)
        require(events == live_events, "IN24_FEED_CHANGED", len(live_events), len(events), difference)
    # `unsent` may only change from false to true, and its final value must agree with the feed's `unsent` events.
    live_flagged = {event["index"] for event in history.events if event.get("unsent")}
    for events in history.final_feeds:
        flagged = {event["index"] for event in events if event.get("unsent")}
        reported = {
            item["instruction_index"]
            for event in events
            if event["event"] == "unsent"
            for item in event["instructions"]
        }
        # An event after the last seal may have been committed between two pages, after its outcome was read.
        sealed = {
            item["instruction_index"]
            for event in events
            if event["event"] == "unsent" and event["index"] <= len(journal.times_ms)
            for item in event["instructions"]
        }
        require(sealed <= flagged <= reported, "IN22_WRONG_UNSENT_FLAG", sorted(flagged ^ reported))
        require(live_flagged <= flagged, "IN22_WRONG_UNSENT_FLAG", sorted(live_flagged - flagged))
    events_by_cause: dict[tuple[int, str], list[Json]] = defaultdict(list)
    for event in history.events:
        events_by_cause[event["index"], event["event"]].append(event)
    entries = {entry.index: entry for entry in journal.instructions}
    for entry in journal.instructions:
        actual, displaced = expand_parts(events_by_cause[entry.index, "displaced"]), model.displaced[entry.index]
        # A booking is an instruction that has not started, in that region or in any.
        required = [
            span
            for span in displaced
            if model.get_span((span.instruction_index, span.region_id), entry.index - 1).start_ms > entry.time_ms
            and entries[span.instruction_index].start_ms > entry.time_ms
        ]
        is_reported = set(list_parts(required)) <= set(actual) <= set(list_parts(displaced))
        require(is_reported, "IN24_WRONG_DISPLACED_EVENT", entry.instruction_id, actual, displaced)
        actual_deficits = list_deficits(events_by_cause[entry.index, "at_risk"])
        require(actual_deficits == sorted(entry.at_risk), "IN18_WRONG_AT_RISK", entry, actual_deficits)


def check_resplits(history: History, journal: Journal, report: Report) -> None:
    """DL9, DL13, IN12, IN15: a re-split carries its instruction's level, and gives power only within its span."""
    require, model = report.require_condition, compute_spans(journal)
    requests = [item.request for item in history.restrictions]
    restriction_starts_ms = {parse_time(request["start_at"]) for request in requests if "start_at" in request}
    for (index, region_id), split in journal.splits.items():
        if split.kind == "stop":
            require(not any(split.levels_w), "P2_DISPLACED_START", index, region_id, split)
        if split.kind != "resplit":
            continue
        key = (split.instruction_index, region_id)
        has_power = any(any(column) for column in split.setpoints_w)
        # In a region that never had an instruction, a stop or a hold at a reserve has instruction_index 0.
        require(key in model.versions or not (key[0] or has_power), "P2_DISPLACED_START", index, region_id, split)
        if key not in model.versions:
            continue
        span, original = model.get_span(key, index), journal.splits[key]
        if not span.start_ms <= split.time_ms < span.end_ms:
            require(not has_power, "P2_DISPLACED_START", index, split, span)
            continue
        points = [(original.start_ms + offset_ms, level_w) for offset_ms, level_w in original.get_level_profile()]
        expected = points[bisect_right(points, (split.time_ms, math.inf)) - 1 :]
        actual = [
            (split.start_ms + offset_ms, level_w + shortfall_w)
            for offset_ms, level_w, shortfall_w in zip(split.offsets_ms, split.levels_w, split.shortfalls_w)
        ]
        # A ramp may have further points, up to 8 in all, which are interpolated (docs/spec/setpoints.md).
        ends_early = actual[-1][0] + 1000 in restriction_starts_ms and actual[-1][0] < expected[-1][0]
        ramps = [(start[0], end[0]) for start, end in pairwise(expected) if start[1] != end[1]]
        for time_ms, level_w in actual:
            if len(actual) <= 8 and any(start_ms < time_ms < end_ms for start_ms, end_ms in ramps):
                error_w = abs(level_w - interpolate_power(original.get_level_profile(), time_ms - original.start_ms))
                if error_w <= (3 if ends_early else 2):
                    expected = sorted([*expected, (time_ms, level_w)], key=lambda point: point[0])
        if ends_early:
            last_w = interpolate_power(original.get_level_profile(), actual[-1][0] - original.start_ms)
            expected = [point for point in expected if point[0] < actual[-1][0]]
            expected += actual[-1:] if abs(actual[-1][1] - last_w) <= 2 else []
        if actual[0][0] <= split.time_ms:  # A further point up to the header's time makes the earlier ones redundant.
            expected = [point for point in expected if point[0] >= actual[0][0]]
        # A request of 0 W for 1 s has its last point twice.
        points_before_end = [point for point in expected if point != expected[-1]]
        is_held = actual[:-1] in (expected, expected[:-1], points_before_end) and actual[-1][1] == expected[-1][1]
        is_held = is_held and 0 < actual[-1][0] - expected[-1][0] <= MAX_HOLD_MS
        require(actual == expected or is_held, "DL9_LEVEL_CHANGED", index, region_id, actual, expected)
        report.counts["resplits"] += 1
        report.counts["trimmed_resplits"] += any(split.trims_w)
        report.counts["held_resplits"] += is_held


def check_splits_in_force(history: History, journal: Journal, report: Report) -> None:
    """IN12, DL4: a region's newest split is that of the span in force, and has no power outside every span.

    Time is counted in the 100 ms intervals in which a leader appended an entry, so an outage does not count.
    """
    model, timeline = compute_spans(journal), SplitTimeline(journal)
    last_indexes = {time_ms // 100: index for index, time_ms in enumerate(journal.times_ms, 1)}
    for region_id in journal.region_ids:
        spans = model.get_region_spans(region_id)
        starts_ms, mismatch_counts = [span.start_ms for span in spans], Counter[tuple[int, int]]()
        for index in last_indexes.values():
            time_ms = journal.times_ms[index - 1]
            count = bisect_right(starts_ms, time_ms)
            span = spans[count - 1] if count and time_ms < spans[count - 1].end_ms else None
            split_index, split = timeline.get_newest_split(region_id, index)
            if span and not split:
                is_matching = False
            elif span and split:
                is_matching = split.instruction_index == span.instruction_index
                is_matching = is_matching and time_ms < split.start_ms + split.offsets_ms[-1]
            else:
                is_matching = not split or not interpolate_power(split.get_level_profile(), time_ms - split.start_ms)
            mismatch_counts[span.instruction_index if span else 0, split_index] += not is_matching
        for (instruction_index, split_index), count in mismatch_counts.items():
            evidence = f"{region_id=} {instruction_index=} {split_index=} interval_count={count}"
            report.require_condition(count < MAX_ACTIVE_INTERVALS, "P1_WRONG_SPAN", evidence)
            report.record_maximum("intervals_without_due_resplit", count)
