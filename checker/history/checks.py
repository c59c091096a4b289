"""Compares the clients' history with the exported journal. Each check takes (history, journal, report)."""

import json
import math
import struct
from collections import Counter, defaultdict
from hashlib import sha256

from . import (
    booking_checks,
    delivery_checks,
    meter_corrections,
    payout,
    resizing,
    restrictions,
    statement_checks,
    telemetry,
)
from .fleet import UNREQUESTED_REASON_CODE
from .journal import (
    CEASE_PROFILE,
    EMPTY_CUT,
    Journal,
    JournalInstruction,
    JournalReading,
    Profile,
    interpolate_power,
)
from .records import CLOSE_GRACE_S, DELIVERY_WINDOW_S, PERIOD_S, History, Submission
from .report import Report
from .spans import compute_spans


def compute_request_digest(submission: Submission) -> str:
    def encode_list(code: str, values: list[int] | bytes) -> bytes:
        return struct.pack(f"<i{len(values)}{code}", len(values), *values)

    content = encode_list("B", submission.get_id().encode())
    if target_id := submission.request.get("cancel"):
        return sha256(
            content + struct.pack("<q", submission.issued_at_ms) + encode_list("B", target_id.encode())
        ).hexdigest()
    region_ids = sorted(set(submission.request["regions"]) - {"*"})
    content += struct.pack("<qi", submission.issued_at_ms, len(region_ids))
    content += b"".join(encode_list("B", region_id.encode()) for region_id in region_ids)
    content += struct.pack("<q", submission.price)
    content += b"\0" if submission.start_at_ms is None else struct.pack("<Bq", 1, submission.start_at_ms)
    content += encode_list("i", [offset_ms for offset_ms, _ in submission.profile])
    content += encode_list("q", [power_w for _, power_w in submission.profile])
    return sha256(content).hexdigest()


def compute_remainder(profile: Profile, elapsed_ms: int) -> Profile:
    """Rule 11 of docs/spec/entries.md."""
    later_points = tuple((offset_ms - elapsed_ms, power_w) for offset_ms, power_w in profile if offset_ms > elapsed_ms)
    first_w = profile[-len(later_points) - 1][1]
    return ((0, first_w + int(interpolate_power(profile, elapsed_ms) - first_w)), *later_points)


def describe_request(submission: Submission, time_ms: int, journal: Journal) -> tuple[object, ...]:
    """Returns the content of an entry that carries out submission at time_ms."""
    if target_id := submission.request.get("cancel"):
        return submission.issued_at_ms, target_id
    region_ids = journal.region_ids if submission.request["regions"] == ["*"] else submission.request["regions"]
    start_ms, profile = max(time_ms, submission.start_at_ms or 0), submission.profile
    requested_profile: Profile = ()
    if profile != CEASE_PROFILE and submission.start_at_ms is not None and submission.start_at_ms < time_ms:
        profile, requested_profile = compute_remainder(profile, time_ms - submission.start_at_ms), profile
    return submission.issued_at_ms, submission.price, profile, requested_profile, start_ms, sorted(region_ids)


def describe_entry(entry: JournalInstruction) -> tuple[object, ...]:
    if entry.target_id:
        return entry.issued_at_ms, entry.target_id
    region_ids = sorted(entry.region_ids + entry.skipped_region_ids)
    return entry.issued_at_ms, entry.price, entry.profile, entry.requested_profile, entry.start_ms, region_ids


def check_outcomes(history: History, journal: Journal, report: Report) -> None:
    """P1: every answer, resubmission and lookup agrees with the journal."""
    require = report.require_condition
    entries = {entry.instruction_id: entry for entry in journal.instructions}
    decision_counts = Counter(entry.instruction_id for entry in journal.instructions)
    refused_ids = {index: refusal.instruction_id for index, refusal in journal.refusals.items()}
    decision_counts.update(refused_ids.values())
    for instruction_id in decision_counts:
        require(decision_counts[instruction_id] == 1, "P1_JOURNALED_TWICE", instruction_id)
    for instruction_id in entries.keys() - {submission.get_id() for submission in history.submissions}:
        require(False, "P1_INVENTED", instruction_id)
    for submission in history.submissions:
        instruction_id, entry = submission.get_id(), entries.get(submission.get_id())
        acceptance, refusal = submission.get_acceptance(), submission.get_final_refusal()
        report.counts[
            "accepted" if acceptance else "indeterminate" if submission.is_indeterminate() else "refused"
        ] += 1
        if entry:
            expected, actual = describe_request(submission, entry.time_ms, journal), describe_entry(entry)
            has_digest = entry.request_digest == compute_request_digest(submission)
            require(actual == expected and has_digest, "P1_CONTENT_ALTERED", entry, expected)
            require(entry.sequence == submission.get_sequence(), "P1_CONTENT_ALTERED", entry, submission.request)
            require(submission.is_feasible, "P1_INFEASIBLE_ACCEPTED", entry)
            may_commit = not refusal and (acceptance or submission.is_indeterminate())
            require(may_commit, "P1_REFUSED_BUT_JOURNALED", entry, submission.attempts)
            report.counts["indeterminate_but_committed"] += submission.is_indeterminate()
        for attempt in submission.attempts + submission.lookups:
            body = attempt.body
            if body.get("outcome") == "accepted":
                claimed = (body["index"], body.get("receipt", body)["entry_hash"])
                require(entry and claimed == (entry.index, entry.entry_hash), "P1_LOST", attempt, entry)
            elif body.get("final") is True:
                journaled = journal.refusals.get(body.get("index", 0))
                refused = (instruction_id, body["reason"], compute_request_digest(submission))
                is_equal = journaled and refused == (
                    journaled.instruction_id,
                    journaled.reason,
                    journaled.request_digest,
                )
                require(is_equal, "P1_REFUSAL_LOST", attempt, journaled)
        for attempt in submission.attempts:
            is_documented = attempt.status in (-1, 0, 200, 409, 422, 503, 504)
            require(is_documented, "IN3_UNEXPECTED_STATUS", attempt, submission.request)
        if decision := acceptance or refusal:
            for lookup in submission.lookups:
                is_later = lookup.sent_at >= decision.completed_at
                require(
                    lookup.status != 410 and not (is_later and lookup.status == 404),
                    "P5_STALE_LOOKUP",
                    decision,
                    lookup,
                )
        for attempt in submission.conflicting_attempts:
            is_decided = attempt.status == 200 or attempt.body.get("final")
            require(not is_decided or attempt.body.get("reason") == "id_conflict", "P1_ID_REUSED", attempt)
        expected_status = 200 if instruction_id in decision_counts else 404
        require(submission.lookups[-1].status == expected_status, "P5_FINAL_LOOKUP", submission.lookups[-1])


def check_order(history: History, journal: Journal, report: Report) -> None:
    """P1: journal order respects real time, issue order in each region, and the event feed."""
    submissions = {submission.get_id(): submission for submission in history.submissions}
    latest_sent_at = 0.0
    latest_issued_ms: dict[str, int] = defaultdict(int)
    for entry in journal.instructions:
        if submission := submissions.get(entry.instruction_id):
            acceptance = submission.get_acceptance()
            report.require_condition(not acceptance or acceptance.completed_at > latest_sent_at, "P1_REORDERED", entry)
            latest_sent_at = max(latest_sent_at, submission.sent_at)
        for region_id in [] if entry.target_id else entry.region_ids:
            report.require_condition(entry.issued_at_ms >= latest_issued_ms[region_id], "P1_REORDERED", entry)
            latest_issued_ms[region_id] = entry.issued_at_ms
    actual = [(event["index"], event["instruction_id"]) for event in history.events if event["event"] == "outcome"]
    expected = [(item.index, item.instruction_id) for item in journal.list_decisions()]
    difference = sorted(set(actual) ^ set(expected))[:5]
    report.require_condition(actual == expected, "P1_EVENT_FEED", len(actual), len(expected), difference)


def check_sequences(history: History, journal: Journal, report: Report) -> None:
    """P1: equal issue times follow their sequences, and a request without one follows the outcome of its `after`."""
    submissions = {submission.get_id(): submission for submission in history.submissions}
    decided_indexes = {item.instruction_id: item.index for item in journal.list_decisions()} | {"": 0}
    sequences: dict[tuple[str, str, int], int] = {}
    for entry in journal.instructions:
        submission = submissions.get(entry.instruction_id)
        if submission is None or entry.target_id:
            continue
        if entry.sequence:
            for region_id in entry.region_ids:
                key = (region_id, entry.sequence[0], entry.issued_at_ms)
                report.require_condition(entry.sequence[1] >= sequences.get(key, 0), "P1_SEQUENCE_REORDERED", entry)
                report.counts["equal_issue_times"] += key in sequences
                sequences[key] = entry.sequence[1]
        elif submission.predecessor_ids and not entry.is_cease():
            first_index = min(decided_indexes.get(name, math.inf) for name in submission.predecessor_ids)
            report.require_condition(first_index < entry.index, "P1_PREDECESSOR_PASSED", entry, submission)


def check_quorums(history: History, journal: Journal, report: Report) -> None:
    """P1 and P2: a minority acknowledges and sends nothing, and acknowledged entries are on a majority of disks."""
    require = report.require_condition
    for loss in history.quorum_losses:
        if loss.journal_id:
            for reading in history.readings:
                is_affected = set(journal.list_shard_journals(reading.battery_id, reading.second)) == {loss.journal_id}
                if is_affected and loss.started_at < (reading.first_sent_at or 0) < loss.ended_at:
                    require((reading.acknowledged_at or math.inf) > loss.ended_at, "P3_MINORITY_ACK", reading, loss)
                    report.counts["minority_readings"] += 1
            continue
        for submission in history.submissions:
            if loss.started_at < submission.sent_at < loss.ended_at:
                for attempt in submission.attempts:
                    if attempt.api_index in loss.api_indexes and attempt.completed_at <= loss.ended_at:
                        require("index" not in attempt.body, "P2_MINORITY_ACCEPTED", attempt, loss)
                        report.counts[f"minority_status_{attempt.status}"] += 1
        for setpoint in history.setpoints:
            is_ungranted = loss.started_at + DELIVERY_WINDOW_S < setpoint.received_at < loss.ended_at
            if is_ungranted and setpoint.gateway_index in loss.gateway_indexes:
                require(setpoint.result != "applied", "P2_MINORITY_SETPOINT", setpoint, loss)
    acceptances = [item for submission in history.submissions if (item := submission.get_acceptance())]
    for sample in history.disk_samples:
        for acceptance in acceptances:
            if acceptance.completed_at < sample.killed_at:
                index, entry_hash = acceptance.body["index"], acceptance.body["receipt"]["entry_hash"]
                copy_count = sum(index < first_index or entry_hash in hashes for first_index, hashes in sample.replicas)
                require(2 * copy_count > len(sample.replicas), "P1_NOT_ON_MAJORITY", acceptance, copy_count)


def check_readings(history: History, journal: Journal, report: Report) -> None:
    """P3, for each (battery, second)."""
    require = report.require_condition
    journaled: dict[tuple[str, int], list[JournalReading]] = defaultdict(list)
    for item in journal.readings:
        journaled[item.battery_id, item.second].append(item)
    unexplained_readings = set(journal.readings)
    incomplete_seals = {
        (event["seal"], shard + 1)
        for event in history.events
        if event["event"] == "seal_incomplete"
        for shard in event["missing_shards"]
    }
    report.counts["seal_incomplete_shards"] = len(incomplete_seals)
    for reading in history.readings:
        registration, period = journal.registry[reading.battery_id], reading.second // PERIOD_S
        # In the second of a rating change, the greater rating applies (docs/metering.md).
        is_within_rating = any(
            registration.is_within_rating(reading.second + delta, reading.energy_j) for delta in (0, 1)
        )
        reasons = {"exceeds_rating": not is_within_rating, "after_retirement": period >= registration.retired_period}
        reasons["in_future"] = reading.second > (reading.first_sent_at or math.inf) + 15 * 3600
        reasons["before_enrolment"] = reading.second < min(registration.enrolled_from_s, registration.time_ms // 1000)
        is_valid = reading.is_valid and not any(reasons.values())
        if reading.refusal_reason:
            require(reasons.get(reading.refusal_reason), "MT5_WRONG_REASON", reading, registration.ratings)
        key = (reading.battery_id, reading.second)
        copies = [item for item in journaled[key] if item.is_early == reading.is_early]
        require(len(copies) == len({item.journal_id for item in copies}), "P3_JOURNALED_TWICE", reading, copies)
        if reading.is_early and not reading.is_displaced:
            copies = journaled[key]  # A delayed or resent early reading arrives on time, and has the same value.
        unexplained_readings.difference_update(copies)
        is_kept = journaled[key] if reading.is_displaced else copies
        require(is_kept or not reading.acknowledged_at, "P3_READING_LOST", reading)
        report.counts["displaced_early_readings"] += reading.is_displaced
        report.counts["displaced_early_readings_in_batch"] += reading.is_displaced and bool(copies)
        if copies:
            expected = (reading.energy_j, reading.instruction_index)
            require((copies[0].energy_j, copies[0].instruction_index) == expected, "P3_WRONG_VALUE", reading, copies)
            require(reading.is_valid and not reading.refusal_reason, "P3_REFUSED_BUT_JOURNALED", reading)
            # An early reading may precede the retirement or rating change that would refuse it.
            if not is_valid and (reading.first_sent_at or 0) > reading.second:
                require(reading.refusal_reason, "MT5_NOT_REFUSED", reading, reasons, registration.ratings)
            cut_request_at = (period + 1) * PERIOD_S + CLOSE_GRACE_S - 0.25
            if (reading.acknowledged_at or math.inf) < cut_request_at and (period, 0) in journal.statements:
                closing_seal = int(journal.statements[period, 0].document["seal"]["number"])
                is_late = copies[0].seal_number > closing_seal
                is_reported = (closing_seal, copies[0].journal_id) in incomplete_seals
                require(not is_late or is_reported, "MT8_NOT_IN_REVISION_0", reading, copies, closing_seal)
                report.counts["on_time_readings_not_in_revision_0"] += is_late
            report.counts["early_readings"] += reading.second > (reading.first_sent_at or math.inf)
        if is_valid:
            require(reading.acknowledged_at and not reading.refusal_reason, "P5_READING_NOT_ACCEPTED", reading)
        report.counts["readings" if is_valid else "invalid_readings"] += 1
        report.counts["reading_resends"] += max(0, reading.send_count - 1)
        report.counts["conflicting_resends"] += reading.conflicting_send_count
    for item in unexplained_readings:
        require(False, "P3_READING_INVENTED", item)
    for _, battery_id, message in history.protocol_errors:
        require(message != UNREQUESTED_REASON_CODE, "P3_PUBACK_WITHOUT_COMMIT", battery_id)


def check_revisions(history: History, journal: Journal, report: Report) -> None:
    """P3 and P4: published bytes never change, revisions are numbered and chained, and ranges are the journal's."""
    require = report.require_condition
    observed = [(download.period, download.revision, download.sha256) for download in history.downloads]
    observed += [(item["period"], item["revision"], item["sha256"]) for item in history.events if "sha256" in item]
    for period, revision, digest in observed:
        exported = journal.statements.get((period, revision))
        require(exported and exported.sha256 == digest, "P3_STATEMENT_ALTERED", period, revision, digest)
    report.counts["statement_observations"] = len(observed)
    latest_seals: dict[int, int] = {}
    for (period, revision), statement in sorted(journal.statements.items()):
        document = statement.document
        latest_seals[period] = int(document["seal"]["number"])
        report.counts["corrections" if revision else "statements"] += 1
        if revision:
            previous, correction = journal.statements.get((period, revision - 1)), document["correction"]
            is_chained = previous and (previous.sha256, int(previous.document["net_pence"])) == (
                correction["previous_revision_digest"],
                int(document["net_pence"]) - int(correction["net_pence"]),
            )
            require(is_chained, "P3_REVISION_CHAIN", period, revision)
        content = b""
        for item in document["ranges"]:
            seal_number, journal_id = int(item["seal"]), item["journal"]
            after, last = (journal.cuts.get((seal, journal_id), EMPTY_CUT) for seal in (seal_number - 1, seal_number))
            content += struct.pack("<qiq32sq32s", seal_number, journal_id, *after, *last)
        require(sha256(content).hexdigest() == document["range_hash"], "P4_RANGE_HASH", period, revision)
        ruleset = statement_checks.get_ruleset(history, period)
        digest = sha256(json.dumps(ruleset, sort_keys=True, separators=(",", ":")).encode()).hexdigest()
        require(
            document["ruleset"] == {"version": ruleset["algorithm"], "digest": digest}, "P4_RULESET", period, revision
        )
    for period, seal_number in {(item.second // PERIOD_S, item.seal_number) for item in journal.readings}:
        require(seal_number <= latest_seals.get(period, 0), "P3_REVISION_MISSING", period, seal_number)
    for period in range(min(latest_seals, default=0), max(latest_seals, default=0)):
        require(period in latest_seals, "P3_REVISION_MISSING", period)


def check_rulesets(history: History, journal: Journal, report: Report) -> None:
    """Other parameters are refused only for a period that has begun, or that precedes the end of a waiting booking."""
    for period, attempt in history.ruleset_attempts:
        report.counts[f"ruleset_status_{attempt.status}"] += 1
        if 400 <= attempt.status < 500:
            has_booking = any(
                journal.times_ms[index - 1] <= 1000 * attempt.completed_at
                and max(journal.times_ms[index - 1], 1000 * attempt.sent_at) < span.start_ms < span.end_ms
                and span.end_ms > 1000 * period * PERIOD_S
                for versions in compute_spans(journal).versions.values()
                for position, (index, span) in enumerate(versions)
                # A deferred start counts only while it is in force.
                if position in (0, len(versions) - 1)
                or journal.times_ms[versions[position + 1][0] - 1] >= 1000 * attempt.sent_at
            )
            has_begun = attempt.completed_at >= period * PERIOD_S
            report.require_condition(has_booking or has_begun, "P4_RULESET_WRONGLY_REFUSED", period, attempt)


def check_run(history: History, journal: Journal, report: Report) -> None:
    """P4 and P5: hash chains, both verifiers, recovery after each fault, and a non-empty history."""
    for error in journal.integrity_errors:
        report.require_condition(False, "P4_HASH_CHAIN", error)
    for name, is_altered, status, output in history.verifier_results:
        report.require_condition(
            status == int(is_altered), "P4_VERIFIER", name, f"{is_altered=}", status, output[-500:]
        )
    for failure in history.liveness_failures:
        report.require_condition(False, "P5_NOT_RECOVERED", failure)
    has_content = journal.instructions and journal.readings and history.setpoints and history.downloads
    report.require_condition(has_content, "EMPTY_HISTORY", "no instruction, reading, setpoint or statement")


CHECKS = [
    check_outcomes,
    check_order,
    check_sequences,
    booking_checks.check_decisions,
    booking_checks.check_spans,
    booking_checks.check_queries,
    booking_checks.check_feed,
    booking_checks.check_resplits,
    booking_checks.check_splits_in_force,
    delivery_checks.check_splits,
    delivery_checks.check_setpoints,
    delivery_checks.check_idle_and_continued,
    delivery_checks.check_delivery_states,
    delivery_checks.check_unsent,
    delivery_checks.check_supersession,
    delivery_checks.check_convergence,
    delivery_checks.check_holds,
    delivery_checks.check_fleet_changes,
    delivery_checks.check_session_drops,
    delivery_checks.check_power_limits,
    restrictions.check_restrictions,
    restrictions.check_reserves,
    meter_corrections.check_meter_corrections,
    telemetry.check_streams,
    telemetry.check_levels,
    telemetry.check_metered_power,
    telemetry.check_declarations,
    check_quorums,
    check_readings,
    resizing.check_shards,
    resizing.check_voters,
    check_rulesets,
    check_revisions,
    statement_checks.check_statements,
    payout.check_payout,
    check_run,
]
