"""Self-test: each mutation of a recorded history must add a violation with the expected code."""

import math
from collections.abc import Callable, Iterator
from dataclasses import replace

from . import (
    booking_checks,
    checks,
    delivery_checks,
    meter_corrections,
    payout,
    resizing,
    restrictions,
    statement_checks,
    telemetry,
)
from .api_clients import TWO_NODE
from .fleet import UNREQUESTED_REASON_CODE
from .journal import Delivery, Journal, Refusal, Split
from .records import (
    AdminCommand,
    Attempt,
    DiskSample,
    Fault,
    History,
    Json,
    PowerLimit,
    QuorumLoss,
    Submission,
    VoterChange,
)
from .report import Report

Check = Callable[[History, Journal, Report], None]
Mutation = tuple[str, Check, History | Journal]


def generate_mutations(history: History, journal: Journal) -> Iterator[Mutation]:
    """Yields the expected code, the check, and a mutated shallow copy of history or of journal."""
    accepted = [(item, acceptance) for item in history.submissions if (acceptance := item.get_acceptance())]
    accepted = [(item, acceptance) for item, acceptance in accepted if item.client_name == TWO_NODE]
    submission, acceptance = accepted[len(accepted) // 2]
    entry = next(item for item in journal.instructions if item.instruction_id == submission.get_id())
    others = [item for item in journal.instructions if item is not entry]
    yield "P1_LOST", checks.check_outcomes, replace(journal, instructions=others)
    yield "P1_JOURNALED_TWICE", checks.check_outcomes, replace(journal, instructions=others + [entry, entry])
    repriced = replace(entry, price=entry.price + 1)
    yield "P1_CONTENT_ALTERED", checks.check_outcomes, replace(journal, instructions=others + [repriced])
    refused = replace(submission, attempts=[replace(acceptance, status=503, body={"outcome": "refused"})])
    yield "P1_REFUSED_BUT_JOURNALED", checks.check_outcomes, replace(history, submissions=[refused])
    stale = replace(submission, lookups=[replace(acceptance, sent_at=acceptance.completed_at, status=404, body={})])
    yield "P5_STALE_LOOKUP", checks.check_outcomes, replace(history, submissions=[stale])
    yield "P1_REORDERED", checks.check_order, replace(journal, instructions=others + [entry])
    yield "P1_EVENT_FEED", checks.check_order, replace(history, events=history.events[::2])

    key = (entry.index, entry.region_ids[0])
    columns = [[column[0] + 1, *column[1:]] for column in journal.splits[key].setpoints_w]
    splits = journal.splits | {key: replace(journal.splits[key], setpoints_w=columns)}
    yield "P1_WRONG_SPLIT", delivery_checks.check_splits, replace(journal, splits=splits)
    splits = journal.splits | {key: replace(journal.splits[key], trims_w=[2**40] * len(columns))}
    yield "DL13_TRIM_RANGE", delivery_checks.check_splits, replace(journal, splits=splits)
    applied = [item for item in history.setpoints if item.result == "applied"]
    north_ids = {name for name, item in journal.registry.items() if item.region_id == "north" and not item.moves}
    setpoint = next(item for item in applied if item.battery_id in north_ids and item.has_power())
    altered = replace(setpoint, profile=tuple((offset, power + 1) for offset, power in setpoint.profile))
    yield "P1_SETPOINT_NOT_JOURNALED", delivery_checks.check_setpoints, replace(history, setpoints=[altered])
    yield "P1_DELIVERY_INVENTED", delivery_checks.check_setpoints, replace(history, setpoints=applied[::2])
    deliveries = [replace(item, applied_bits=0) for item in journal.deliveries]
    yield "P1_DELIVERY_DENIED", delivery_checks.check_setpoints, replace(journal, deliveries=deliveries)
    yield "P1_NO_DELIVERY_STATE", delivery_checks.check_delivery_states, replace(journal, deliveries=[])
    yield "P1_UNSENT", delivery_checks.check_unsent, replace(history, setpoints=[])

    superseded_at = min(
        attempt.completed_at
        for item, attempt in accepted
        if "north" in item.request["regions"]
        and item.start_at_ms is None
        and attempt.body["index"] > setpoint.setpoint_index
    )
    late = replace(setpoint, received_at=superseded_at + 0.001)
    yield "P2_STALE_START", delivery_checks.check_supersession, replace(history, setpoints=[late])
    overrun = replace(setpoint, followed_until=superseded_at + 15.1)
    yield "P2_LEASE_OVERRUN", delivery_checks.check_supersession, replace(history, setpoints=[overrun])
    losses = [QuorumLoss(journal_id, submission.sent_at - 10, acceptance.completed_at + 10) for journal_id in (0, 1)]
    for code in ("P2_MINORITY_ACCEPTED", "P2_MINORITY_SETPOINT", "P3_MINORITY_ACK"):
        yield code, checks.check_quorums, replace(history, quorum_losses=losses)
    replicas = [(1, {item.entry_hash for item in items}) for items in [others] * 3 + [journal.instructions] * 2]
    samples = [DiskSample(acceptance.completed_at + 1, replicas)]
    yield "P1_NOT_ON_MAJORITY", checks.check_quorums, replace(history, disk_samples=samples)

    first, second = [item for item in journal.readings if item.battery_id == setpoint.battery_id and not item.is_early][
        :2
    ]
    late_readings = [item._replace(seal_number=item.seal_number + 1) for item in journal.readings]
    yield "MT8_NOT_IN_REVISION_0", checks.check_readings, replace(journal, readings=late_readings)
    refused_readings = [replace(item, refusal_reason="after_retirement") for item in history.readings[:1]]
    yield "MT5_WRONG_REASON", checks.check_readings, replace(history, readings=refused_readings)
    unanswered_readings = [replace(item, acknowledged_at=None) for item in history.readings[:9]]
    yield "P5_READING_NOT_ACCEPTED", checks.check_readings, replace(history, readings=unanswered_readings)
    derated = {name: replace(item, ratings=[(0, 1, 1)]) for name, item in journal.registry.items()}
    yield "MT5_NOT_REFUSED", checks.check_readings, replace(journal, registry=derated)
    yield "P1_OVER_RATING", delivery_checks.check_splits, replace(journal, registry=derated)
    remaining = [item for item in journal.readings if item not in (first, second)]
    yield "P3_READING_LOST", checks.check_readings, replace(journal, readings=remaining + [first])
    yield "P3_JOURNALED_TWICE", checks.check_readings, replace(journal, readings=journal.readings + [first])
    yield "P3_WRONG_TOTAL", statement_checks.check_statements, replace(journal, readings=remaining + [first])
    # The battery's count and sum stay the same, so only a comparison by reading detects this.
    shifted = [first._replace(energy_j=first.energy_j + 1), second._replace(energy_j=second.energy_j - 1)]
    yield "P3_WRONG_VALUE", checks.check_readings, replace(journal, readings=remaining + shifted)
    invented = journal.readings + [first._replace(second=0)]
    yield "P3_READING_INVENTED", checks.check_readings, replace(journal, readings=invented)
    yield "P3_REVISION_MISSING", checks.check_revisions, replace(journal, readings=invented)

    downloads = [replace(history.downloads[0], sha256="0" * 64)]
    yield "P3_STATEMENT_ALTERED", checks.check_revisions, replace(history, downloads=downloads)
    if corrections := {name: item for name, item in journal.statements.items() if name[1]}:
        yield "P3_REVISION_CHAIN", checks.check_revisions, replace(journal, statements=corrections)
    yield "P4_RANGE_HASH", checks.check_revisions, replace(journal, cuts=journal.cuts | {(1, 0): (1, bytes(32))})
    yield "P4_RULESET", checks.check_revisions, replace(history, rulesets=[(0, {"algorithm": "pay-as-instructed/1"})])
    attempts = [(period, replace(attempt, status=422)) for period, attempt in history.ruleset_attempts]
    yield "P4_RULESET_WRONGLY_REFUSED", checks.check_rulesets, replace(history, ruleset_attempts=attempts)
    doubled = [replace(item, price=2 * item.price) for item in journal.instructions]
    # Under gb-balancing, an instruction's price applies only where there are no market entries.
    yield "P4_MONEY", statement_checks.check_statements, replace(journal, instructions=doubled, market_entries=[])
    yield "P4_NO_BASELINE", statement_checks.check_statements, replace(journal, market_entries=[])
    descending = [replace(item, sequence=("client", 2**40 - item.index)) for item in journal.instructions]
    yield "P1_SEQUENCE_REORDERED", checks.check_sequences, replace(journal, instructions=descending)
    orphans = [replace(item, predecessor_ids={"never-sent"}) for item in history.submissions]
    yield "P1_PREDECESSOR_PASSED", checks.check_sequences, replace(history, submissions=orphans)
    errors = [(history.started_at, first.battery_id, UNREQUESTED_REASON_CODE)]
    yield "P3_PUBACK_WITHOUT_COMMIT", checks.check_readings, replace(history, protocol_errors=errors)
    early_readings = [item._replace(is_early=True) for item in journal.readings]
    yield "P3_READING_LOST", checks.check_readings, replace(journal, readings=early_readings)
    odd_periods = {key: item for key, item in journal.statements.items() if key[0] % 2}
    yield "PO_WRONG_PAYOUT", payout.check_payout, replace(journal, statements=odd_periods)
    yield from generate_booking_mutations(history, journal)
    yield from generate_delivery_mutations(history, journal)
    yield from generate_telemetry_mutations(history)
    yield from generate_resizing_mutations(history, journal)
    if history.restrictions:
        yield from generate_administration_mutations(history, journal)


def alter_answers(history: History, changes: Json) -> History:
    """Sets the members in changes on each answer with status 200. An object is merged into the answer's own."""

    def alter_body(body: Json) -> Json:
        return body | {
            name: body.get(name, {}) | item if isinstance(item, dict) else item for name, item in changes.items()
        }

    def alter_attempts(attempts: list[Attempt]) -> list[Attempt]:
        return [replace(item, body=alter_body(item.body)) if item.status == 200 else item for item in attempts]

    def alter_submission(item: Submission) -> Submission:
        return replace(item, attempts=alter_attempts(item.attempts), lookups=alter_attempts(item.lookups))

    return replace(history, submissions=[alter_submission(item) for item in history.submissions])


def generate_booking_mutations(history: History, journal: Journal) -> Iterator[Mutation]:
    members: dict[str, Json] = {
        "IN12_WRONG_DISPLACED": {"displaced": []},
        "IN12_WRONG_TIMES": {"end_at": "2000-01-01T00:00:00Z"},
        "IN14_WRONG_SKIPPED_REGIONS": {"skipped_regions": ["north"]},
        "IN18_WRONG_AT_RISK": {"at_risk": [{"instruction_index": 1, "region_id": "north", "missing_wh": 1}]},
        "IN20_WRONG_SPANS": {"spans": []},
        "IN20_WRONG_STATE": {"state": "active"},
        "IN20_WRONG_ENDED_BY": {"ended_by": {"instruction_index": 1}},
        "SE5_WRONG_CALLER": {"caller": "operator:other"},
    }
    for code, changes in members.items():
        yield code, booking_checks.check_spans, alter_answers(history, changes)
    uncancelled = [replace(item, target_id="other") if item.target_id else item for item in journal.instructions]
    yield "IN12_WRONG_DISPLACED", booking_checks.check_spans, replace(journal, instructions=uncancelled)
    yield (
        "IN15_UNKNOWN_TARGET_ACCEPTED",
        booking_checks.check_decisions,
        replace(journal, instructions=[item for item in journal.instructions if item.target_id], refusals={}),
    )
    delayed = [replace(item, time_ms=item.time_ms + 5001) for item in journal.instructions]
    yield "IN5_WRONGLY_ACCEPTED", booking_checks.check_decisions, replace(journal, instructions=delayed)
    refusals = {index: replace(item, reason="out_of_order") for index, item in journal.refusals.items()}
    yield "IN5_WRONGLY_REFUSED", booking_checks.check_decisions, replace(journal, refusals=refusals)
    accepted = [item for item in history.submissions if item.get_acceptance() and item.profile]
    export = next(item for item in accepted if all(power_w > 0 for _, power_w in item.profile))
    for available_w, detail in ((10**15, f"allow no less than {10**15} W"), (-(10**15), "")):
        refusal = Refusal(1, export.issued_at_ms, export.get_id(), "", "insufficient_capacity", available_w, detail)
        yield "IN5_WRONGLY_REFUSED", booking_checks.check_decisions, replace(journal, instructions=[], refusals={1: refusal})
    batches = [(instruction_ids[::-1], attempt) for instruction_ids, attempt in history.batches]
    yield "IN8_BATCH_REORDERED", booking_checks.check_decisions, replace(history, batches=batches)

    samples = [replace(item, body=item.body | {"spans": item.body["spans"][1:]}) for item in history.schedule_samples]
    yield "IN23_WRONG_SCHEDULE", booking_checks.check_queries, replace(history, schedule_samples=samples)
    samples = [
        replace(item, sent_at=item.sent_at + 5, completed_at=item.sent_at + 6) for item in history.region_samples
    ]
    yield "IN23_STALE_QUERY", booking_checks.check_queries, replace(history, region_samples=samples)
    codes = {"instructed_w": "IN23_WRONG_REGION", "battery_count": "FL6_WRONG_BATTERY_COUNT"}
    for name, code in (codes | {"reporting_count": "DL14_BATTERIES_COUNTED_TWICE"}).items():
        sample = history.region_samples[0]
        body = sample.body | {"regions": [item | {name: item[name] + 1000} for item in sample.body["regions"]]}
        yield code, booking_checks.check_queries, replace(history, region_samples=[replace(sample, body=body)])
    events = [event for event in history.events if event["event"] != "displaced"]
    for code in ("IN24_WRONG_DISPLACED_EVENT", "IN24_FEED_CHANGED"):
        yield code, booking_checks.check_feed, replace(history, events=events)

    resplits = {key: item for key, item in journal.splits.items() if item.kind == "resplit" and any(item.levels_w)}
    split_changes: dict[str, Callable[[Split], Split]] = {
        "DL9_LEVEL_CHANGED": lambda item: replace(item, shortfalls_w=[value + 1 for value in item.shortfalls_w]),
        "P2_DISPLACED_START": lambda item: replace(item, time_ms=item.time_ms + 1_000_000),
    }
    for code, alter_split in split_changes.items():
        splits = journal.splits | {key: alter_split(item) for key, item in resplits.items()}
        yield code, booking_checks.check_resplits, replace(journal, splits=splits)
    splits = {key: item for key, item in journal.splits.items() if key not in resplits}
    yield "P1_WRONG_SPAN", booking_checks.check_splits_in_force, replace(journal, splits=splits)


def generate_delivery_mutations(history: History, journal: Journal) -> Iterator[Mutation]:
    continued = [item for item in history.setpoints if item.result == "continued"]
    altered = [
        replace(item, profile=tuple((offset, power + 1) for offset, power in item.profile)) for item in continued
    ]
    yield "P2_WRONG_CONTINUATION", delivery_checks.check_setpoints, replace(history, setpoints=altered)
    changes: dict[str, Callable[[Delivery], Delivery]] = {
        "P1_WRONG_IDLE": lambda item: replace(item, applied_bits=0, idle_bits=item.idle_bits | item.applied_bits),
        "P1_WRONG_CONTINUED": lambda item: replace(item, applied_bits=0, continued_bits=item.applied_bits),
        "P1_CONTINUATION_DENIED": lambda item: replace(item, continued_bits=0),
        "P1_WRONG_DELIVERY_RECORD": lambda item: replace(item, superseded_bits=item.applied_bits),
    }
    for code, alter_record in changes.items():
        deliveries = [alter_record(item) for item in journal.deliveries]
        yield code, delivery_checks.check_idle_and_continued, replace(journal, deliveries=deliveries)
    for code, name in (("DL16_WRONG_DELIVERY_COUNTS", "applied"), ("P1_DEFERRED_NO_DELIVERY_STATE", "pending")):
        yield code, delivery_checks.check_delivery_states, alter_answers(history, {"delivery": {name: 999}})
    starvation = Fault("gateway_starved", 0, actions=[(0, "SIGSTOP gateway-0")])
    events = [{"event": "unsent", "instructions": [{"instruction_index": item.index} for item in journal.instructions]}]
    yield "P1_UNSENT", delivery_checks.check_unsent, replace(history, setpoints=[], faults=[starvation], events=events)
    yield "IN22_UNSENT_NOT_REPORTED", delivery_checks.check_unsent, replace(history, setpoints=[])
    stops = [replace(item, result="continued", profile=((0, 0), (1, 0))) for item in history.setpoints]
    yield "IN22_ONLY_STOPS_NOT_REPORTED", delivery_checks.check_unsent, replace(history, setpoints=stops)
    powered = next(item for item in history.setpoints if item.result == "applied" and item.has_power())
    event = {"event": "unsent", "instructions": [{"instruction_index": powered.instruction_index}]}
    yield "IN22_FALSE_UNSENT", delivery_checks.check_unsent, replace(history, events=[event])
    yield "P2_OLDER_RESUMED", delivery_checks.check_supersession, replace(history, setpoints=history.setpoints[::-1])
    yield "DL_NOT_FOLLOWING", delivery_checks.check_convergence, replace(history, setpoints=[])
    zero_splits = {key: replace(item, setpoints_w=[[] for _ in item.levels_w]) for key, item in journal.splits.items()}
    held_splits = {key: replace(item, held_bits=2**item.offset_count - 1) for key, item in zero_splits.items()}
    yield "DL_NOT_HELD", delivery_checks.check_holds, replace(journal, splits=held_splits)
    yield "P1_WRONG_IDLE", delivery_checks.check_idle_and_continued, replace(journal, splits=held_splits)
    endless = [replace(item, followed_until=math.inf) for item in history.setpoints]
    yield "DL_NOT_RELEASED", delivery_checks.check_holds, replace(history, setpoints=endless)

    answer = Attempt(0, history.started_at, history.started_at, 200, {"index": 1})
    exclusion = AdminCommand("exclude", journal.battery_ids[:40], {"excluded": True}, None, [answer], [answer])
    for code in ("FL3_CHANGE_NOT_VISIBLE", "FL4_EXCLUDED_GIVEN_POWER", "FL4_EXCLUDED_KEEPS_POWER"):
        yield code, delivery_checks.check_fleet_changes, replace(history, admin_commands=[exclusion])
    errors = [(history.started_at, journal.battery_ids[0], "the battery's enrolment changed")]
    yield "FL6_UNCHANGED_SESSION_DROPPED", delivery_checks.check_session_drops, replace(history, protocol_errors=errors)
    limits = [PowerLimit(battery_id, history.started_at, 0) for battery_id in journal.battery_ids]
    yield "BP10_LIMIT_EXCEEDED", delivery_checks.check_power_limits, replace(history, power_limits=limits)
    registry = {name: replace(item, placements=[]) for name, item in journal.registry.items()}
    yield "FL6_POWER_AFTER_LEAVING", delivery_checks.check_splits, replace(journal, registry=registry)


def generate_administration_mutations(history: History, journal: Journal) -> Iterator[Mutation]:
    def alter_requests(changes: Json) -> History:
        altered = [replace(item, request=item.request | changes) for item in history.restrictions]
        return replace(history, restrictions=altered)

    opt_outs = alter_requests({"max_export_w": 0, "max_import_w": 0})
    for code in ("RS_LIMIT_EXCEEDED", "RS_OPT_OUT_HELD"):
        yield code, restrictions.check_restrictions, opt_outs
    for code, changes in (("RS_REFUSED", {"status": 422}), ("RS_LATE_GUARANTEE", {"completed_at": 0})):
        altered = [replace(item, attempts=[replace(item.attempts[-1], **changes)]) for item in history.restrictions]
        yield code, restrictions.check_restrictions, replace(history, restrictions=altered)
    reserves = alter_requests({"reserve_wh": 1, "max_export_w": 1, "battery_ids": journal.battery_ids})
    yield "RS_RESERVE_NOT_HELD", restrictions.check_reserves, reserves
    rejected = [replace(item, is_approved=False) for item in history.meter_corrections]
    yield "MC_WRONG_ENTRIES", meter_corrections.check_meter_corrections, replace(history, meter_corrections=rejected)
    uncorrected = [entry for entry in journal.market_entries if entry.entry_type != 68]
    yield "P3_WRONG_TOTAL", statement_checks.check_statements, replace(journal, market_entries=uncorrected)


def generate_resizing_mutations(history: History, journal: Journal) -> Iterator[Mutation]:
    moved = [item._replace(journal_id=3 - item.journal_id) for item in journal.readings]
    yield "MT_WRONG_SHARD", resizing.check_shards, replace(journal, readings=moved)
    yield "JN_WRONG_VOTER_ENTRIES", resizing.check_voters, replace(journal, voter_changes=[(0, False)])
    change = VoterChange([], True, ["dispatch-0"], {"dispatch-0": []})
    yield "JN_WRONG_VOTERS", resizing.check_voters, replace(history, voter_changes=[change])
    if journal.rebalances:
        earlier = [item._replace(effective_period=0) for item in journal.rebalances]
        for code in ("MT_REBALANCE_LOST", "MT_REBALANCE_OF_BEGUN_PERIOD"):
            yield code, resizing.check_shards, replace(journal, rebalances=earlier)
        refused = [replace(item, status=422) for item in history.rebalances]
        yield "MT_REBALANCE_REFUSED", resizing.check_shards, replace(history, rebalances=refused)


def generate_telemetry_mutations(history: History) -> Iterator[Mutation]:
    samples = history.telemetry_streams[0]

    def alter_member(name: str, change: int) -> History:
        altered = [
            sample | {"regions": [region | {name: region.get(name, 0) + change} for region in sample["regions"]]}
            for sample in samples
        ]
        return replace(history, telemetry_streams=[altered, samples])

    yield "TL_NO_SAMPLES", telemetry.check_streams, replace(history, telemetry_streams=[[]])
    yield "TL_WRONG_ORDER", telemetry.check_streams, replace(history, telemetry_streams=[samples + samples[-1:]])
    yield "TL_SAMPLES_DIFFER", telemetry.check_streams, alter_member("stored_wh", 1)
    yield "TL_WRONG_LEVEL", telemetry.check_levels, alter_member("instructed_w", 3)
    yield "TL_WRONG_POWER", telemetry.check_metered_power, alter_member("metered_w", 100_000)
    late = [replace(sample, sent_at=sample.sent_at + 1802) for sample in history.declaration_samples]
    yield "TL_WRONG_DECLARATION", telemetry.check_declarations, replace(history, declaration_samples=late)


def run_self_test(history: History, journal: Journal, report: Report) -> None:
    """report must hold the results of all checks on the unmutated history."""
    for code, check, mutated in generate_mutations(history, journal):
        mutated_report = Report()
        if isinstance(mutated, History):
            check(mutated, journal, mutated_report)
        else:
            check(history, mutated, mutated_report)
        added_violations = set(mutated_report.violations.get(code, [])) - set(report.violations.get(code, []))
        report.require_condition(added_violations, "SELF_TEST", f"the mutation for {code} was not detected")
        report.counts["mutations_detected"] += bool(added_violations)
