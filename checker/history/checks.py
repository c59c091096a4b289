"""Compares the clients' history with the exported journal. Each check takes (history, journal, report)."""

import json
import math
import struct
from collections import Counter, defaultdict
from hashlib import sha256

from . import booking_checks, delivery_checks, reference_settlement
from .journal import (
    CEASE_PROFILE,
    EMPTY_CUT,
    Journal,
    JournalInstruction,
    JournalReading,
    Profile,
    Statement,
    interpolate_power,
)
from .records import CLOSE_GRACE_S, DELIVERY_WINDOW_S, PERIOD_S, History, Json, Submission
from .report import Report
from .spans import Span, compute_spans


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


def check_quorums(history: History, journal: Journal, report: Report) -> None:
    """P1 and P2: a minority acknowledges and sends nothing, and acknowledged entries are on a majority of disks."""
    require = report.require_condition
    for loss in history.quorum_losses:
        if loss.journal_id:
            for reading in history.readings:
                is_affected = journal.registry[reading.battery_id].journal_id == loss.journal_id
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
        is_valid = reading.is_valid and not any(reasons.values())
        if reading.refusal_reason:
            require(reasons.get(reading.refusal_reason), "MT5_WRONG_REASON", reading, registration.ratings)
        copies = journaled.pop((reading.battery_id, reading.second), [])
        require(len(copies) <= 1, "P3_JOURNALED_TWICE", reading, copies)
        require(copies or not reading.acknowledged_at, "P3_READING_LOST", reading)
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
                is_reported = (closing_seal, registration.journal_id) in incomplete_seals
                require(not is_late or is_reported, "MT8_NOT_IN_REVISION_0", reading, copies, closing_seal)
                report.counts["on_time_readings_not_in_revision_0"] += is_late
            report.counts["early_readings"] += reading.second > (reading.first_sent_at or math.inf)
        if is_valid:
            require(reading.acknowledged_at and not reading.refusal_reason, "P5_READING_NOT_ACCEPTED", reading)
        report.counts["readings" if is_valid else "invalid_readings"] += 1
        report.counts["reading_resends"] += max(0, reading.send_count - 1)
        report.counts["conflicting_resends"] += reading.conflicting_send_count
    for copies in journaled.values():
        require(False, "P3_READING_INVENTED", copies)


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
        ruleset = get_ruleset(history, period)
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
                entry.time_ms <= 1000 * attempt.completed_at
                and entry.start_ms > max(entry.time_ms, 1000 * attempt.sent_at)
                and entry.get_end_ms() > 1000 * period * PERIOD_S
                for entry in journal.instructions
            )
            has_begun = attempt.completed_at >= period * PERIOD_S
            report.require_condition(has_booking or has_begun, "P4_RULESET_WRONGLY_REFUSED", period, attempt)


def get_ruleset(history: History, period: int) -> Json:
    return [ruleset for effective_period, ruleset in history.rulesets if effective_period <= period][-1]


def check_statements(history: History, journal: Journal, report: Report) -> None:
    """P3 and P4: every revision has the totals of its sealed readings, and the reference implementation's money."""
    model, entries = compute_spans(journal), {entry.index: entry for entry in journal.instructions}
    period_readings: dict[int, list[JournalReading]] = defaultdict(list)
    for reading in journal.readings:
        period_readings[reading.second // PERIOD_S].append(reading)
    displaced_spans = [span for spans in model.displaced.values() for span in spans]
    closing_spans: dict[tuple[int, str], list[Span]] = {}
    for (period, revision), statement in journal.statements.items():
        document, ruleset = statement.document, get_ruleset(history, period)
        seal_number = int(document["seal"]["number"])
        readings = [item for item in period_readings[period] if item.seal_number <= seal_number]
        check_totals(statement, readings, report)
        closing_seal = int(journal.statements.get((period, 0), statement).document["seal"]["number"])
        closing_index, last_index = journal.cuts[closing_seal, 0][0], journal.cuts[seal_number, 0][0]
        for region in document["regions"]:
            region_id = region["region_id"]
            members = {
                name: item
                for name, item in journal.registry.items()
                if item.index <= last_index and item.get_region_id(period) == region_id
            }
            if (period, region_id) not in closing_spans:
                closing_spans[period, region_id] = model.get_region_spans(region_id, closing_index)
            spans = closing_spans[period, region_id]
            region_readings = [item for item in readings if item.battery_id in members]
            energy, attributed = classify_readings(journal, region_readings, spans, ruleset["parameters"])
            expected: Json = energy | {
                "readings_counted": len(region_readings),
                "readings_expected": sum(item.get_expected_count(period) for item in members.values()),
            }
            actual: Json = {name: int((region | region["energy"])[name]) for name in expected}
            report.require_condition(
                actual == expected, "P3_WRONG_TOTAL", period, revision, region_id, expected, actual
            )
            if ruleset["algorithm"] == "gb-balancing/2":
                displaced = [
                    span for span in displaced_spans if span.region_id == region_id and span.cut_by <= closing_index
                ]
                accepted = [convert_span(journal, entries, period, span, 0) for span in spans]
                accepted += [convert_span(journal, entries, period, span, span.cut_by) for span in displaced]
                accepted = [
                    span
                    for span in sorted(accepted, key=lambda item: item.instruction_index)
                    if span.end_ms > 0
                    and span.start_ms < 1000 * PERIOD_S
                    and not entries[span.instruction_index].is_cease()
                ]
                segments, prices = select_market_inputs(journal, period, region_id, last_index, accepted, ruleset)
                eligible_j = energy["metered_j"] - energy["ineligible_j"]
                expected = reference_settlement.settle_gb_balancing(accepted, segments, prices, eligible_j, PERIOD_S)
                actual = {name: int(value) for name, value in region.get("gb_balancing", {}).items()}
            else:
                second_energies_j, delivered_j = Counter[int](), Counter[int]()
                for item in attributed:
                    second_energies_j[item.second % PERIOD_S] += item.energy_j
                    delivered_j[item.instruction_index] += item.energy_j
                in_force = [convert_span(journal, entries, period, span, 0) for span in spans]
                in_force.sort(key=lambda item: item.instruction_index)
                expected = reference_settlement.settle_pay_as_instructed(
                    in_force, second_energies_j, delivered_j, PERIOD_S, ruleset
                )
                money = region.get("pay_as_instructed", {})
                line_fields = ("entry_index", "price", "instructed_j", "delivered_j", "amount_pence")
                actual = {name: int(value) for name, value in money.items() if name != "lines"}
                actual["lines"] = [tuple(int(line[name]) for name in line_fields) for line in money.get("lines", [])]
            actual["net_pence"] = int(region["net_pence"])
            report.counts["oracle_regions"] += 1
            report.require_condition(actual == expected, "P4_MONEY", period, revision, region_id, expected, actual)


def check_totals(statement: Statement, readings: list[JournalReading], report: Report) -> None:
    document = statement.document
    label = f"period={document['period']} revision={document['revision']}"
    energies_j: dict[str, list[int]] = defaultdict(list)
    for reading in readings:
        energies_j[reading.battery_id].append(reading.energy_j)
    rows = {row["battery_id"]: (int(row["readings_counted"]), int(row["metered_j"])) for row in statement.battery_rows}
    for battery_id in rows.keys() | energies_j.keys():
        expected_row = (len(energies_j[battery_id]), sum(energies_j[battery_id]))
        report.require_condition(
            rows.get(battery_id) == expected_row, "P3_WRONG_TOTAL", label, battery_id, expected_row
        )
    net_pence = sum(int(region["net_pence"]) for region in document["regions"])
    expected = (len(readings), sum(reading.energy_j for reading in readings), net_pence)
    actual = (int(document["readings"]["counted"]), int(document["energy"]["metered_j"]), int(document["net_pence"]))
    report.require_condition(actual == expected, "P3_WRONG_TOTAL", label, expected, actual)


def classify_readings(
    journal: Journal, readings: list[JournalReading], spans: list[Span], parameters: Json
) -> tuple[dict[str, int], list[JournalReading]]:
    """Returns a region's `energy` member and its attributed readings (docs/spec/algorithms.md, Readings)."""
    spans_by_index, grace_s = {span.instruction_index: span for span in spans}, parameters["attribution_grace_s"]
    energy = dict.fromkeys(("metered_j", "attributed_j", "uninstructed_j", "invalid_reference_j", "ineligible_j"), 0)
    attributed = []
    for reading in readings:
        registration, span = journal.registry[reading.battery_id], spans_by_index.get(reading.instruction_index)
        is_eligible = (
            registration.get_expected_count(reading.second // PERIOD_S)
            and reading.second >= max(registration.enrolled_from_s, registration.time_ms // 1000)
            and registration.is_within_rating(reading.second, reading.energy_j)
        )
        is_in_force = (
            span and span.start_ms - 1000 * (1 + grace_s) < 1000 * reading.second < span.end_ms + 1000 * grace_s
        )
        if is_eligible and is_in_force:
            attributed.append(reading)
            energy["attributed_j"] += reading.energy_j
        else:
            energy["invalid_reference_j" if reading.instruction_index else "uninstructed_j"] += reading.energy_j
        energy["metered_j"] += reading.energy_j
        energy["ineligible_j"] += 0 if is_eligible else reading.energy_j
    return energy, attributed


def convert_span(
    journal: Journal, entries: dict[int, JournalInstruction], period: int, span: Span, displaced_by: int
) -> reference_settlement.Span:
    origin_ms, entry = period * PERIOD_S * 1000, entries[span.instruction_index]
    levels = journal.splits[entry.index, span.region_id].get_level_profile()
    points = tuple((entry.start_ms + offset_ms - origin_ms, level_w) for offset_ms, level_w in levels)
    times_ms = (span.start_ms - origin_ms, span.end_ms - origin_ms)
    return reference_settlement.Span(entry.index, *times_ms, points, entry.price, displaced_by)


def select_market_inputs(
    journal: Journal,
    period: int,
    region_id: str,
    last_index: int,
    spans: list[reference_settlement.Span],
    ruleset: Json,
) -> tuple[list[tuple[int, ...]], tuple[int, ...]]:
    """Returns the baseline segments and the offer, bid and system prices that apply at the entry last_index."""
    fixing_index = spans[0].instruction_index if spans else None
    segments, prices, system_price = [], None, int(ruleset["parameters"]["provisional_system_price"])
    for entry in journal.market_entries:
        if entry.period != period or entry.index > last_index:
            continue
        values = [item[1:] for item in entry.values if item[0] == region_id]
        has_begun = entry.time_ms >= period * PERIOD_S * 1000
        if entry.entry_type == 34:
            system_price = entry.values[0][0]
        elif not values or entry.index >= (fixing_index or math.inf):
            continue
        elif entry.entry_type == 32 and not has_begun:
            segments = values
        elif entry.entry_type == 33 and (not has_begun or (fixing_index and not prices)):
            prices = values[-1]
    return segments, (*(prices or [spans[0].price if spans else 0] * 2), system_price)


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
    delivery_checks.check_fleet_changes,
    delivery_checks.check_session_drops,
    delivery_checks.check_power_limits,
    check_quorums,
    check_readings,
    check_rulesets,
    check_revisions,
    check_statements,
    check_run,
]
