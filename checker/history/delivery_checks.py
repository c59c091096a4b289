"""Checks the batteries' histories against the journal's splits and delivery records (docs/delivery.md)."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise, product, zip_longest

from .availability import compute_connected_ratings, find_spans
from .fleet import UNREQUESTED_CONTINUATION
from .journal import Delivery, Journal, Placement, Split, interpolate_power
from .records import DELIVERY_WINDOW_S, HOLD_TIMEOUT_S, MAX_CLOCK_DRIFT, PERIOD_S, Fault, History, Setpoint
from .report import Report
from .spans import Span, SplitTimeline, compute_spans

# A connected battery must follow a split that is this old: a resend after about 3 s, and 3 s more for a delay spike.
CONVERGENCE_S = 6
# After a fault, leases that began during it have ended by this time.
SETTLING_S = 5


def find_source(journal: Journal, setpoint: Setpoint) -> tuple[Placement, Split] | None:
    """Returns the battery's offset and the split that setpoint names.

    A battery has 0 W at an offset that it has left or does not yet have, so each of its offsets is a candidate.
    """
    registration = journal.registry[setpoint.battery_id]
    current = registration.get_placement(setpoint.setpoint_index)
    for placement in ([current] if current else []) + registration.placements[::-1]:
        split = journal.splits.get((setpoint.setpoint_index, placement.region_id))
        if split and (setpoint.has_power() or setpoint.result != "applied"):
            return placement, split
        if split and not any(power_w for _, power_w in split.get_battery_profile(placement.offset)):
            return placement, split
    return None


def iterate_followed(history: History, journal: Journal) -> Iterator[tuple[Setpoint, Placement, Split]]:
    for setpoint in history.setpoints:
        if setpoint.is_followed() and (source := find_source(journal, setpoint)):
            yield setpoint, *source


def group_followed(history: History) -> dict[str, list[Setpoint]]:
    setpoints: dict[str, list[Setpoint]] = defaultdict(list)
    for setpoint in history.setpoints:
        if setpoint.is_followed():
            setpoints[setpoint.battery_id].append(setpoint)
    return setpoints


def get_followed(setpoints: list[Setpoint], time: float) -> Setpoint | None:
    count = bisect_right(setpoints, time, key=lambda item: item.received_at)
    return setpoints[count - 1] if count and time < setpoints[count - 1].followed_until else None


def get_final_records(journal: Journal) -> dict[tuple[int, str], Delivery]:
    return {(item.setpoint_index, item.region_id): item for item in journal.deliveries if item.is_closed}


def check_splits(history: History, journal: Journal, report: Report) -> None:
    """DL9, FL3, FL6: splits sum to their levels within ratings, and give nothing to an offset that was left."""
    require = report.require_condition
    for entry in journal.instructions:
        for point, (_, power_w) in enumerate(entry.profile):
            levels_w = [journal.splits[entry.index, region_id].levels_w[point] for region_id in entry.region_ids]
            require(sum(levels_w) == power_w, "P1_WRONG_SPLIT", entry, f"point={point}")
    for (index, region_id), split in journal.splits.items():
        for column, level_w, released_w, trim_w in zip(
            split.setpoints_w, split.levels_w, split.released_w, split.trims_w
        ):
            require(sum(column) + released_w - trim_w == level_w, "P1_WRONG_SPLIT", index, region_id)
            max_trim_w = 700 * (abs(level_w - released_w) // 1000) + 10_000 + 250 * len(split.setpoints_w[0])
            require(abs(trim_w) <= max_trim_w, "DL13_TRIM_RANGE", index, region_id, trim_w, max_trim_w)
        for offset, battery_id in enumerate(journal.region_batteries[region_id][: split.offset_count]):
            peak_w = max(abs(power_w) for _, power_w in split.get_battery_profile(offset))
            if not split.is_held(offset):
                continue
            registration = journal.registry[battery_id]
            placement = registration.get_placement(index)
            is_member = placement and (placement.region_id, placement.offset) == (region_id, offset)
            require(is_member, "FL6_POWER_AFTER_LEAVING", index, region_id, battery_id, peak_w)
            # A leader splits from committed ratings, so a change counts once the administrator has its answer.
            rating_w = max(
                charge_w
                for (time_ms, charge_w, _), later in zip_longest(registration.ratings, registration.ratings[1:])
                if time_ms <= split.time_ms and (not later or split.time_ms <= get_answer_ms(history, later[0]))
            )
            require(peak_w <= rating_w, "P1_OVER_RATING", index, split.kind, battery_id, peak_w, rating_w)


def get_answer_ms(history: History, entry_time_ms: int) -> float:
    """Returns when the fleet change that was journaled at entry_time_ms was answered."""
    answers_ms = (1000 * item.attempts[-1].completed_at for item in history.admin_commands if item.attempts)
    return next((time_ms for time_ms in answers_ms if time_ms >= entry_time_ms - 2), math.inf)


def check_setpoints(history: History, journal: Journal, report: Report) -> None:
    """DL2, DL6, DL16: received setpoints and continuations are journaled, and delivery records are true."""
    require = report.require_condition
    applied_bits: dict[tuple[int, str], int] = defaultdict(int)
    for setpoint in history.setpoints:
        report.counts[f"setpoints_{setpoint.result}"] += 1
        source = find_source(journal, setpoint)
        is_continuation = setpoint.result.startswith("continu")
        code = "P2_WRONG_CONTINUATION" if is_continuation else "P1_SETPOINT_NOT_JOURNALED"
        require(source and source[1].instruction_index == setpoint.instruction_index, code, setpoint, source)
        if source is None:
            continue
        placement, split = source
        profile = split.get_battery_profile(placement.offset)
        require(split.kind != "provisional", "P2_DISPLACED_START", setpoint)
        if is_continuation:
            # The part of the journaled profile from the time of the split on must have the continued power.
            elapsed_ms = max(0, int(1000 * setpoint.received_at) - split.start_ms)
            powers_w = {w for first, last in pairwise(profile) if last[0] > elapsed_ms for _, w in (first, last)}
            is_equal = powers_w <= {setpoint.profile[0][1]} if setpoint.profile else len(powers_w) <= 1
            require(is_equal and setpoint.setpoint_index > setpoint.previous_index, code, setpoint, profile)
        else:
            require(setpoint.profile == profile, code, setpoint, profile)
            applied_bits[setpoint.setpoint_index, placement.region_id] |= (
                setpoint.result == "applied"
            ) << placement.offset
        if setpoint.is_followed() and setpoint.has_power():
            end_error_s = setpoint.starts_at + (setpoint.profile[-1][0] - split.start_ms - split.offsets_ms[-1]) / 1000
            # end_ms is converted with the battery's uptime clock, whose rate error grows with the duration.
            end_error_s -= 2 * MAX_CLOCK_DRIFT * setpoint.profile[-1][0] / 1000 * is_continuation
            report.record_maximum("setpoint_ends_late_s", end_error_s)
    for _, battery_id, message in history.protocol_errors:
        require(message != UNREQUESTED_CONTINUATION, "P2_WRONG_CONTINUATION", battery_id, message)
    for delivery in journal.deliveries:
        actual_bits = applied_bits[delivery.setpoint_index, delivery.region_id]
        require(not delivery.applied_bits & ~actual_bits, "P1_DELIVERY_INVENTED", delivery, actual_bits)
        denied_bits = actual_bits & ~delivery.applied_bits & ~delivery.unconfirmed_bits
        require(
            not (delivery.is_closed and denied_bits), "P1_DELIVERY_DENIED", delivery, f"denied_bits={denied_bits:b}"
        )
    report.counts["delivery_records"] = len(journal.deliveries)


def iterate_bits(bits: int) -> Iterator[int]:
    return (offset for offset in range(bits.bit_length()) if bits >> offset & 1)


def is_release(journal: Journal, setpoint: Setpoint) -> bool:
    source = find_source(journal, setpoint)
    return source is not None and not source[1].is_held(source[0].offset)


def check_idle_and_continued(history: History, journal: Journal, report: Report) -> None:
    """DL16: `idle` and `continued` agree with the battery's history, and a continued battery is not denied."""
    require, followed, timeline = report.require_condition, group_followed(history), SplitTimeline(journal)
    records = get_final_records(journal)
    for (index, region_id), record in records.items():
        split, batteries = journal.splits.get((index, region_id)), journal.region_batteries[region_id]
        bitmaps = (record.applied_bits, record.unconfirmed_bits, record.superseded_bits, record.idle_bits)
        is_disjoint = (
            sum(map(int.bit_count, (*bitmaps, record.continued_bits)))
            == (bitmaps[0] | bitmaps[1] | bitmaps[2] | bitmaps[3] | record.continued_bits).bit_count()
        )
        require(split and is_disjoint, "P1_WRONG_DELIVERY_RECORD", record)
        if split is None:
            continue
        next_index = timeline.get_next_index(region_id, index)
        end_ms = min(
            split.start_ms + split.offsets_ms[-1], journal.times_ms[next_index - 1] if next_index else math.inf
        )
        for offset in iterate_bits(record.idle_bits):
            report.counts["recorded_idle"] += 1
            battery_id, profile = batteries[offset], split.get_battery_profile(offset)
            require(not split.is_held(offset), "P1_WRONG_IDLE", battery_id, record, profile)
            # A gateway learns of another gateway's setpoint from a reading, so it may take 3 s to see it.
            running = get_followed(followed[battery_id], split.time_ms / 1000)
            placement = journal.registry[battery_id].get_placement(index)
            if running and placement and (placement.region_id, placement.offset) == (region_id, offset):
                is_constant = all(power_w for _, power_w in running.profile)
                seen_s = min(running.followed_until, end_ms / 1000) - running.received_at
                # The release of an earlier entry may still have been on its way when this entry was replaced.
                successor = next(
                    (item for item in followed[battery_id] if item.received_at > running.received_at), None
                )
                is_released = (
                    successor
                    and running.setpoint_index < successor.setpoint_index < index
                    and successor.received_at < record.time_ms / 1000
                    and is_release(journal, successor)
                )
                is_wrong = is_constant and running.followed_until >= end_ms / 1000 and seen_s > 3 and not is_released
                require(not is_wrong, "P1_WRONG_IDLE", battery_id, record, running, f"{split.time_ms=} {end_ms=}")
        for offset in iterate_bits(record.continued_bits):
            report.counts["recorded_continued"] += 1
            battery_id, power_w = batteries[offset], split.get_battery_profile(offset)[-1][1]
            setpoints = followed[battery_id]
            count = bisect_right(setpoints, index, key=lambda item: item.setpoint_index)
            earlier = [item for item in setpoints[max(0, count - 3) : count] if item.setpoint_index < index]
            is_confirmed = any(item.profile[-1][1] == power_w for item in earlier)
            require(is_confirmed, "P1_WRONG_CONTINUED", battery_id, record, power_w, earlier)
    for setpoint, placement, _ in iterate_followed(history, journal):
        key = (setpoint.setpoint_index, placement.region_id)
        if key in records and setpoint.result == "continued":
            record = records[key]
            started_bits = record.applied_bits | record.continued_bits | record.unconfirmed_bits
            require(started_bits >> placement.offset & 1, "P1_CONTINUATION_DENIED", setpoint, placement, record)


def get_member_bits(journal: Journal, index: int, region_id: str) -> int:
    """Returns the offsets of region_id that no battery has left before the entry index."""
    placements = (journal.registry[name].get_placement(index) for name in set(journal.region_batteries[region_id]))
    return sum(1 << item.offset for item in placements if item and item.region_id == region_id)


def is_reserve_hold(split: Split, span: Span) -> bool:
    """Returns whether split holds batteries outside span, whose instruction it names without being counted for it."""
    is_in_force = span.start_ms <= split.time_ms < span.end_ms
    return split.kind == "resplit" and split.held_bits != 0 and not any(split.levels_w) and not is_in_force


def check_delivery_states(history: History, journal: Journal, report: Report) -> None:
    """DL16: each setpoint gets a final state, and a status counts those states.

    Only setpoints that were replaced at least PERIOD_S before the last submission are required to be final.
    """
    deadline_index = journal.get_index_at((history.submissions[-1].sent_at - PERIOD_S) * 1000)
    records, timeline, model = get_final_records(journal), SplitTimeline(journal), compute_spans(journal)
    entries = {entry.index: entry for entry in journal.instructions}
    split_keys: dict[int, list[tuple[int, str]]] = defaultdict(list)
    for key, split in journal.splits.items():
        split_keys[split.instruction_index].append(key)
        if split.kind != "provisional" and (timeline.get_next_index(key[1], key[0]) or math.inf) <= deadline_index:
            report.require_condition(key in records, "P1_NO_DELIVERY_STATE", key, split.kind)
    for submission in history.submissions:
        body = submission.lookups[-1].body
        entry = entries.get(body.get("index", 0))
        if entry is None or entry.target_id or "delivery" not in body:
            continue
        keys = [
            key
            for key in split_keys[entry.index]
            if journal.splits[key].kind != "provisional"
            and not is_reserve_hold(journal.splits[key], model.get_span((entry.index, key[1]), key[0]))
        ]
        spans = [model.get_span((entry.index, region_id)) for region_id in entry.region_ids]
        ended_ms = max(journal.times_ms[span.cut_by - 1] if span.is_empty() else span.end_ms for span in spans)
        if ended_ms + 2 * 1000 * HOLD_TIMEOUT_S < 1000 * history.submissions[-1].sent_at:
            code = "P1_DEFERRED_NO_DELIVERY_STATE" if entry.start_ms > entry.time_ms else "P1_NO_DELIVERY_STATE"
            report.require_condition(body["delivery"].get("pending") == 0, code, body)
        if all(key in records and records[key].time_ms < 1000 * submission.lookups[-1].sent_at - 5000 for key in keys):
            names = ("applied", "unconfirmed", "idle", "continued")
            member_bits = {key: get_member_bits(journal, *key) for key in keys}
            expected = {
                name: sum((getattr(records[key], f"{name}_bits") & member_bits[key]).bit_count() for key in keys)
                for name in names
            }
            actual = {name: body["delivery"].get(name) for name in names}
            is_counted = actual == expected or ended_ms > 1000 * submission.lookups[-1].sent_at - 5000
            report.require_condition(is_counted, "DL16_WRONG_DELIVERY_COUNTS", body, expected)


def is_behind_starved_gateway(history: History, journal: Journal, span: Span, fault: Fault) -> bool:
    """Returns whether fault starved a gateway, and no battery with power in span stayed attached to another one.

    The promise of liveness leaves 30 s to replace that gateway's batteries, which is longer than the fault.
    """
    if fault.name != "gateway_starved":
        return False
    starved_index = int(fault.actions[0][1].rpartition("-")[2])
    powered_ids = {
        battery_id
        for (_, region_id), split in journal.splits.items()
        if (split.instruction_index, region_id) == (span.instruction_index, span.region_id)
        and split.kind != "provisional"
        and split.time_ms < span.end_ms - 1000
        for offset, battery_id in enumerate(journal.region_batteries[region_id])
        if any(power_w for _, power_w in split.get_battery_profile(offset))
    }
    return not any(
        item.battery_id in powered_ids
        and item.gateway_index != starved_index
        and item.started_at + CONVERGENCE_S < span.start_ms / 1000
        and span.end_ms / 1000 < item.ended_at
        for item in history.attachments
    )


def check_unsent(history: History, journal: Journal, report: Report) -> None:
    """P1_UNSENT of docs/promises.md over the span that settlement uses, and the events of IN22.

    The instruction was in force in a region for 3 s, a battery was connected throughout, and none applied or continued
    it. A 0 W setpoint does not count, and a span whose level is 0 W needs none. During an outage, for which
    no delivery is promised, it suffices that the feed reports the instruction.
    """
    require = report.require_condition
    followed_indexes, powered_keys = set(), set()
    for setpoint, placement, _ in iterate_followed(history, journal):
        followed_indexes.add(setpoint.instruction_index)
        if setpoint.has_power():
            powered_keys.add((setpoint.instruction_index, placement.region_id))
    powered_indexes = {index for index, _ in powered_keys}
    events = {
        item["instruction_index"]: event["event"]
        for event in history.events
        if event["event"] in ("unsent", "unconfirmed")
        for item in event["instructions"]
    }
    reported_indexes = events.keys() | {
        item["instruction_index"]
        for event in history.events
        if event["event"] == "partly_unsent"
        for item in event["instructions"]
    }
    report.counts.update(f"{name}_events" for name in events.values())
    ratings_w, entries = (
        compute_connected_ratings(history, journal),
        {item.index: item for item in journal.instructions},
    )
    spans_by_index = defaultdict(list)
    for span in find_spans(journal):
        spans_by_index[span.instruction_index].append(span)
        key, span_ms = (span.instruction_index, span.region_id), span.end_ms - span.start_ms
        seconds = range(span.start_ms // 1000, span.start_ms // 1000 + 4)
        profile, elapsed_ms = journal.splits[key].get_level_profile(), span.start_ms - entries[key[0]].start_ms
        has_level = any(w for first, last in pairwise(profile) if last[0] > elapsed_ms for _, w in (first, last))
        if span_ms >= 3000 and has_level and all(ratings_w[span.region_id, second] for second in seconds):
            faults = [
                item
                for item in history.faults
                if item.started_at < span.end_ms / 1000 and span.start_ms / 1000 < (item.ready_at or math.inf)
            ]
            is_reported = span.instruction_index in reported_indexes
            is_exempt = is_reported and any(
                item.may_stop_delivery() or is_behind_starved_gateway(history, journal, span, item) for item in faults
            )
            evidence = f"{span_ms=} {is_reported=} faults={[item.name for item in faults]}"
            require(key in powered_keys or is_exempt, "P1_UNSENT", entries[key[0]].instruction_id, span, evidence)
    deadline_ms = 1000 * (history.submissions[-1].sent_at - HOLD_TIMEOUT_S)
    for index, spans in spans_by_index.items():
        entry = entries[index]
        is_replaced_early = all(span.cut_by and span.end_ms - span.start_ms < 3000 for span in spans)
        has_ended = max(span.end_ms for span in spans) < deadline_ms
        has_power = all(power_w for _, power_w in entry.profile)
        if has_power and has_ended and not is_replaced_early and index not in powered_indexes:
            code = "IN22_ONLY_STOPS_NOT_REPORTED" if index in followed_indexes else "IN22_UNSENT_NOT_REPORTED"
            require(index in events, code, entry, spans)
    for index, name in events.items():
        require(name != "unsent" or index not in powered_indexes, "IN22_FALSE_UNSENT", entries.get(index))
    for submission in history.submissions:
        for attempt in submission.attempts:
            if attempt.body.get("unsent"):
                require(attempt.body["index"] not in powered_indexes, "IN22_FALSE_UNSENT", attempt)


def check_supersession(history: History, journal: Journal, report: Report) -> None:
    """DL1, DL4, DL5, without tolerance.

    An immediate instruction and the stops of a cancellation supersede all earlier splits from their acknowledgement.
    A booking does so one delivery window after its first re-split commits, which precedes that re-split's first
    arrival. Nothing starts that an earlier acknowledgement has displaced entirely.
    """
    require, model = report.require_condition, compute_spans(journal)
    entries = {entry.index: entry for entry in journal.instructions}
    acknowledged_times = {
        acceptance.body["index"]: acceptance.completed_at
        for submission in history.submissions
        if (acceptance := submission.get_acceptance())
    }
    barriers: dict[str, list[tuple[int, float]]] = defaultdict(list)
    first_indexes: dict[tuple[int, str], int] = {}
    for (index, region_id), split in journal.splits.items():
        if split.kind != "provisional":
            first_indexes.setdefault((split.instruction_index, region_id), index)
            if index in acknowledged_times:
                barriers[region_id].append((index, acknowledged_times[index]))
    for setpoint in history.setpoints:
        if source := find_source(journal, setpoint):
            key = (setpoint.instruction_index, source[0].region_id)
            if journal.splits.get(key) and journal.splits[key].kind == "provisional" and key in first_indexes:
                barriers[key[1]].append((first_indexes[key], setpoint.received_at + DELIVERY_WINDOW_S))
    earliest_times = {}
    for region_id, items in barriers.items():
        items.sort()
        earliest_times[region_id] = list(accumulate((time for _, time in reversed(items)), min, initial=math.inf))[::-1]

    last_indexes: dict[str, int] = defaultdict(int)
    for setpoint, placement, _ in iterate_followed(history, journal):
        region_id, index = placement.region_id, setpoint.setpoint_index
        superseded_at = earliest_times.get(region_id, [math.inf])[bisect_right(barriers[region_id], (index, math.inf))]
        if setpoint.result == "applied":
            require(setpoint.received_at <= superseded_at, "P2_STALE_START", setpoint, superseded_at)
        require(index >= last_indexes[setpoint.battery_id], "P2_OLDER_RESUMED", setpoint)
        last_indexes[setpoint.battery_id] = index
        overrun_s = max(0, setpoint.followed_until - superseded_at)
        is_within_lease = overrun_s <= HOLD_TIMEOUT_S / (1 - MAX_CLOCK_DRIFT)
        require(is_within_lease, "P2_LEASE_OVERRUN", setpoint, superseded_at)
        report.record_maximum("superseded_setpoint_followed_s", overrun_s)
        report.counts["superseded_followed_over_1_s"] += overrun_s > 1
        key = (setpoint.instruction_index, region_id)
        if setpoint.has_power() and key in model.versions:
            span = model.get_span(key)
            is_displaced = span.is_empty() and setpoint.received_at > acknowledged_times.get(span.cut_by, math.inf)
            require(not is_displaced, "P2_DISPLACED_START", setpoint, span)
            if not span.is_empty():
                require(
                    setpoint.followed_until <= span.end_ms / 1000 + 2 * HOLD_TIMEOUT_S,
                    "P2_LEASE_OVERRUN",
                    setpoint,
                    span,
                )
            if setpoint.result == "applied" and not span.is_empty() and span.end_ms == entries[key[0]].get_end_ms():
                report.record_maximum("start_after_own_end_s", setpoint.received_at - span.end_ms / 1000)


def find_stable_intervals(history: History) -> list[tuple[float, float]]:
    """Returns the intervals from SETTLING_S after all nodes were ready until the next fault or the last request."""
    faults = [fault for fault in history.faults if fault.name != "no_fault"]
    starts = [history.faults[0].started_at] + [(fault.ready_at or math.inf) + SETTLING_S for fault in faults]
    ends = [fault.started_at for fault in faults] + [
        max(item.second for item in history.readings if item.was_connected)
    ]
    return [(start, end) for start, end in zip(starts, ends) if start < end]


def iterate_stable_seconds(history: History) -> Iterator[tuple[str, int]]:
    """Yields each (battery_id, second) without a fault at which the battery had been attached for CONVERGENCE_S."""
    intervals, reboots = find_stable_intervals(history), defaultdict(list)
    for battery_id, stopped_at, booted_at in history.reboots:
        reboots[battery_id].append((stopped_at, booted_at + CONVERGENCE_S))
    for attachment, (start, end) in product(history.attachments, intervals):
        battery_id, first_s = attachment.battery_id, int(max(start, attachment.started_at + CONVERGENCE_S)) + 1
        if history.enrolments[battery_id].link_class != "slow":
            for second in range(first_s, int(min(end, attachment.ended_at))):
                if not any(stopped_at < second < ready_at for stopped_at, ready_at in reboots[battery_id]):
                    yield battery_id, second


def check_holds(history: History, journal: Journal, report: Report) -> None:
    """A battery that is held at 0 W follows a setpoint, and a released one stops following within a lease."""
    followed, timeline = group_followed(history), SplitTimeline(journal)
    mismatches: dict[tuple[str, str, int], set[int]] = defaultdict(set)
    for battery_id, second in iterate_stable_seconds(history):
        setpoint = get_followed(followed[battery_id], second)
        present = timeline.get_assignment(battery_id, 1000 * second)
        if present.power_w or present.is_held == bool(setpoint):
            report.counts["seconds_held_at_0_w"] += present.is_held and not present.power_w
            continue
        duration_s = CONVERGENCE_S + HOLD_TIMEOUT_S * (not present.is_held)
        recent = (timeline.get_assignment(battery_id, 1000 * (second - age_s)) for age_s in range(-1, duration_s + 1))
        is_new = setpoint and setpoint.received_at > second - HOLD_TIMEOUT_S - 1
        if not is_new and all(item.is_held == present.is_held for item in recent):
            code = "DL_NOT_HELD" if present.is_held else "DL_NOT_RELEASED"
            mismatches[code, battery_id, present.instruction_index].add(second)
    for (code, battery_id, instruction_index), seconds in mismatches.items():
        evidence = (history.enrolments[battery_id], f"{instruction_index=}", sorted(seconds))
        report.require_condition(len(seconds) < 3, code, *evidence)


def check_convergence(history: History, journal: Journal, report: Report) -> None:
    """JN13, DL5, DL8, FL4, FL6: without a fault, a connected battery has its journaled power and instruction."""
    followed, timeline = group_followed(history), SplitTimeline(journal)
    mismatches: dict[tuple[str, int], list[tuple[int, str]]] = defaultdict(list)
    for battery_id, second in iterate_stable_seconds(history):
        recent = [timeline.get_assignment(battery_id, 1000 * (second - age_s)) for age_s in range(CONVERGENCE_S + 1)]
        expected = recent[0]
        states = {(item.power_w, item.instruction_index if item.power_w else 0) for item in recent}
        setpoint = get_followed(followed[battery_id], second)
        if len(states) > 1 or (
            not expected.power_w and setpoint and setpoint.setpoint_index >= recent[-1].setpoint_index
        ):
            continue
        next_assignment = timeline.get_assignment(battery_id, 1000 * second + 1000)
        offset_ms = int(1000 * (second - setpoint.starts_at)) if setpoint else 0
        power_w = float(interpolate_power(setpoint.profile, offset_ms)) if setpoint else 0
        is_following = (power_w, setpoint.instruction_index if setpoint and power_w else 0) in states
        # A battery's clock is offset by its link's delay, so a change in the next second is not compared.
        is_following = is_following or next_assignment.power_w != expected.power_w
        is_following = is_following or bool(setpoint and setpoint.setpoint_index > expected.setpoint_index)
        report.evaluations["DL_NOT_FOLLOWING"] += 1
        if not is_following:
            mismatches[battery_id, expected.instruction_index].append((second, f"{expected} {setpoint}"))
    for (battery_id, _), items in mismatches.items():
        seconds = sorted({second for second, _ in items})
        # One or two seconds can be a lease that ended during a delay spike, and is sent again.
        report.require_condition(
            len(seconds) < 3, "DL_NOT_FOLLOWING", history.enrolments[battery_id], seconds, items[0][1]
        )


def check_fleet_changes(history: History, journal: Journal, report: Report) -> None:
    """FL3, FL4, FL9, IN23: each change is accepted and visible, and an excluded battery gets no power."""
    require, timeline = report.require_condition, SplitTimeline(journal)
    commands = [command for command in history.admin_commands if command.attempts]
    for position, command in enumerate(commands):
        answer = command.attempts[-1]
        has_expired = answer.status == 422 and answer.completed_at > (command.until or math.inf)
        require(answer.status == 200 or has_expired, "FL_CHANGE_REFUSED", command)
        report.counts[f"fleet_{command.kind}"] += 1
        for lookup in command.lookups:
            if (
                answer.status == 200
                and lookup.status in (200, 404)
                and lookup.completed_at < (command.until or math.inf)
            ):
                is_visible = command.expected_fields.items() <= lookup.body.items()
                require(is_visible and lookup.status == 200, "FL3_CHANGE_NOT_VISIBLE", command)
        if command.kind != "exclude" or answer.status != 200:
            continue
        for battery_id in command.battery_ids:
            later_times = [
                item.attempts[0].sent_at
                for item in commands[position + 1 :]
                if item.kind in ("include", "exclude") and battery_id in item.battery_ids
            ]
            end_ms = min(1000 * min([command.until or math.inf, *later_times]) - 2, journal.times_ms[-1])
            first_index, last_index = journal.get_index_at(1000 * answer.completed_at) + 1, journal.get_index_at(end_ms)
            powered_intervals = Counter[int]()
            for index in range(first_index, last_index + 1):
                placement = journal.registry[battery_id].get_placement(index)
                split = journal.splits.get((index, placement.region_id)) if placement else None
                if placement and split and placement.offset < split.offset_count:
                    has_power = any(power_w for _, power_w in split.get_battery_profile(placement.offset))
                    require(not has_power, "FL4_EXCLUDED_GIVEN_POWER", battery_id, index, split.kind, command.attempts)
                time_ms = journal.times_ms[index - 1]
                if time_ms // 100 > journal.times_ms[index - 2] // 100:
                    assignment = timeline.get_assignment(battery_id, time_ms)
                    powered_intervals[assignment.setpoint_index] += bool(assignment.power_w)
            require(
                sum(powered_intervals.values()) < 15, "FL4_EXCLUDED_KEEPS_POWER", battery_id, powered_intervals, answer
            )


def check_session_drops(history: History, journal: Journal, report: Report) -> None:
    """FL6: a gateway drops a session for a change of enrolment only if that battery changed during the session."""
    attachments = defaultdict(list)
    for attachment in history.attachments:
        attachments[attachment.battery_id].append(attachment)
    for dropped_at, battery_id, message in history.protocol_errors:
        if "enrolment changed" not in message or battery_id not in journal.registry:
            continue
        registration = journal.registry[battery_id]
        changes_ms: list[float] = [time_ms for time_ms, _, _ in registration.ratings[1:]]
        periods = [period for period, _ in registration.moves] + [registration.retired_period]
        changes_ms += [1000 * PERIOD_S * period for period in periods]
        starts = [item.started_at for item in attachments[battery_id] if item.started_at <= dropped_at <= item.ended_at]
        # The lookup precedes the attachment, and a due move waits for a leader, so an earlier change may be the cause.
        first_ms = 1000 * (min(starts, default=dropped_at) - 2 * PERIOD_S)
        has_changed = any(first_ms <= time_ms <= 1000 * dropped_at + 250 for time_ms in changes_ms)
        report.require_condition(has_changed, "FL6_UNCHANGED_SESSION_DROPPED", battery_id, dropped_at, message)


def check_power_limits(history: History, journal: Journal, report: Report) -> None:
    """BP10: without a fault, a connected battery's journaled power is within a limit that it has declared for CONVERGENCE_S."""
    timeline, intervals = SplitTimeline(journal), find_stable_intervals(history)
    limits = defaultdict(list)
    for limit in history.power_limits:
        limits[limit.battery_id].append(limit)
    for attachment in history.attachments:
        for limit, later in zip_longest(limits[attachment.battery_id], limits[attachment.battery_id][1:]):
            for start, end in intervals:
                first_s = max(start, attachment.started_at, limit.declared_at) + CONVERGENCE_S
                last_s = min(end, attachment.ended_at, later.declared_at if later else math.inf)
                seconds = range(int(first_s) + 1, int(last_s))
                powers_w = [timeline.get_assignment(limit.battery_id, 1000 * second).power_w for second in seconds]
                excess_w = [power_w for power_w in powers_w if abs(power_w) > limit.limit_w]
                if seconds:
                    report.require_condition(len(excess_w) < 2, "BP10_LIMIT_EXCEEDED", limit, seconds, excess_w)
