"""The recorded history: what clients sent and received. Every time is a value of get_time()."""

import math
import time
from dataclasses import dataclass, field
from typing import Any, NamedTuple

PERIOD_S = 30
CLOSE_GRACE_S = 5
DELIVERY_WINDOW_S = 0.25
HOLD_TIMEOUT_S = 15
MAX_CLOCK_DRIFT = 0.001
METER_STEP_J = 36_000
AGGREGATOR_PERCENT = 17
PAY_AS_INSTRUCTED, GB_BALANCING = "pay-as-instructed/5", "gb-balancing/4"

Json = dict[str, Any]

# Forked fleet processes inherit this offset, so all processes share one monotonic clock.
UNIX_OFFSET_S = time.time() - time.monotonic()


def get_time() -> float:
    """Returns monotonic seconds with the Unix epoch as origin."""
    return time.monotonic() + UNIX_OFFSET_S


@dataclass(frozen=True)
class Enrolment:
    battery_id: str
    region_id: str
    rating_w: int
    capacity_wh: int
    hub_id: str
    link_class: str
    features: int | None = None  # The `features` of extended_status, or None for firmware that sends `status`.
    gain: float = 1.0  # The fraction of its setpoint that the battery delivers.
    is_enrolled_late: bool = False
    meter_step_j: int = 1
    home_w: int = 0  # The output while the battery follows no setpoint.
    zone_id: str = ""
    household_id: str = ""


@dataclass(slots=True)
class Reading:
    battery_id: str
    second: int
    energy_j: int
    instruction_index: int
    is_valid: bool = True
    is_early: bool = False  # Whether it was created long before its second.
    is_displaced: bool = False  # Whether it is early, and the battery later reported another value on time.
    was_connected: bool = False
    was_link_up: bool = False
    send_count: int = 0
    conflicting_send_count: int = 0
    first_sent_at: float | None = None
    acknowledged_at: float | None = None
    refusal_reason: str | None = None


@dataclass(slots=True)
class Setpoint:
    battery_id: str
    received_at: float
    setpoint_index: int
    instruction_index: int
    starts_at: float
    profile: tuple[tuple[int, int], ...]  # (offset_ms, power_w)
    result: str  # applied, stale or expired; for a continuation, continued or continuation_refused.
    followed_until: float = 0.0
    gateway_index: int = 0
    previous_index: int = 0  # The setpoint_index that a continuation named.

    def is_followed(self) -> bool:
        return self.result in ("applied", "continued")

    def has_power(self) -> bool:
        return any(power_w for _, power_w in self.profile)


@dataclass(slots=True)
class Attachment:
    """An interval in which a battery was attached to one connection."""

    battery_id: str
    gateway_index: int
    started_at: float
    ended_at: float = math.inf


@dataclass(frozen=True)
class PowerLimit:
    battery_id: str
    declared_at: float
    limit_w: int


@dataclass(slots=True)
class Attempt:
    """One HTTP request. status is 0 if it was sent without a response, and -1 if it was never sent."""

    api_index: int
    sent_at: float
    completed_at: float
    status: int
    body: Json


@dataclass
class Submission:
    client_name: str
    request: Json
    issued_at_ms: int
    price: int
    start_at_ms: int | None
    profile: tuple[tuple[int, int], ...]
    is_feasible: bool
    sent_at: float
    attempts: list[Attempt] = field(default_factory=list)
    predecessor_ids: set[str] = field(default_factory=set)  # The `after` of each attempt, or "" for one without.
    conflicting_attempts: list[Attempt] = field(default_factory=list)
    lookups: list[Attempt] = field(default_factory=list)

    def get_id(self) -> str:
        return str(self.request["instruction_id"])

    def get_sequence(self) -> tuple[str, int] | None:
        return (self.request["client_id"], self.request["sequence"]) if "sequence" in self.request else None

    def get_acceptance(self) -> Attempt | None:
        """Returns the earliest acceptance. attempts is in order of completion."""
        return next((attempt for attempt in self.attempts if attempt.body.get("outcome") == "accepted"), None)

    def get_final_refusal(self) -> Attempt | None:
        return next((attempt for attempt in self.attempts if attempt.body.get("final") is True), None)

    def get_decision(self) -> Attempt | None:
        return self.get_acceptance() or self.get_final_refusal()

    def is_indeterminate(self) -> bool:
        """Returns whether an attempt may have entered a log although no final outcome was received."""
        if self.get_decision():
            return False
        return any(attempt.status != -1 and attempt.body.get("outcome") != "refused" for attempt in self.attempts)


@dataclass
class AdminCommand:
    """A fleet change, repeated until it is answered. kind is exclude, include, move, zone, rate, retire or enrol."""

    kind: str
    battery_ids: list[str]
    expected_fields: Json  # The members that GET /v1/batteries/{battery_ids[0]} must have afterwards.
    until: float | None = None
    attempts: list[Attempt] = field(default_factory=list)
    lookups: list[Attempt] = field(default_factory=list)
    zone_ids: dict[str, str] = field(default_factory=dict)  # Of an import, by battery_id.


@dataclass
class Restriction:
    request: Json
    attempts: list[Attempt]
    end_attempts: list[Attempt] = field(default_factory=list)


class CorrectionRow(NamedTuple):
    battery_id: str
    start_s: int
    end_s: int
    scale_ppm: int
    offset_j: int


@dataclass(frozen=True)
class MeterCorrection:
    correction_id: str
    rows: list[CorrectionRow]
    is_approved: bool
    answers: list[Attempt]  # To the proposal and to the decision.


@dataclass(frozen=True)
class VoterChange:
    """A command that succeeded. reported_voters has the `voters` in the status of each expected voter afterwards."""

    nodes: list[str]
    is_voter: bool
    expected_voters: list[str]
    reported_voters: dict[str, list[str]]


@dataclass
class Fault:
    name: str
    started_at: float
    ended_at: float = 0.0
    ready_at: float | None = None
    actions: list[tuple[float, str]] = field(default_factory=list)

    def may_stop_delivery(self) -> bool:
        """Returns whether the scenario can leave no dispatch majority, or no gateway with a grant."""
        has_no_majority = self.name.startswith("dispatch_") and "majority" in self.name
        names = ("random_overlap", "kill_during_recovery", "dispatch_replicas_all_cut", "dispatch_two_leaders_kill")
        return has_no_majority or self.name.startswith("all_") or self.name in names


@dataclass(frozen=True)
class QuorumLoss:
    """An interval in which the listed api nodes and gateways reached no running majority of journal_id."""

    journal_id: int
    started_at: float
    ended_at: float
    api_indexes: tuple[int, ...] = (0, 1)
    gateway_indexes: tuple[int, ...] = (0, 1)


@dataclass(frozen=True)
class DiskSample:
    """For each dispatch replica, its first retained index and its entry hashes after all were killed."""

    killed_at: float
    replicas: list[tuple[int, set[str]]]


@dataclass(frozen=True)
class Download:
    period: int
    revision: int
    received_at: float
    sha256: str


@dataclass
class History:
    started_at: float
    enrolments: dict[str, Enrolment]
    readings: list[Reading] = field(default_factory=list)
    setpoints: list[Setpoint] = field(default_factory=list)
    protocol_errors: list[tuple[float, str, str]] = field(default_factory=list)  # (time, battery_id, message)
    attachments: list[Attachment] = field(default_factory=list)
    reboots: list[tuple[str, float, float]] = field(default_factory=list)  # (battery_id, stopped_at, booted_at)
    power_limits: list[PowerLimit] = field(default_factory=list)
    submissions: list[Submission] = field(default_factory=list)
    batches: list[tuple[list[str], Attempt]] = field(default_factory=list)  # (instruction ids, the request)
    # Resubmissions after the run, of the instructions that were accepted without an answer.
    late_acceptances: list[Attempt] = field(default_factory=list)
    admin_commands: list[AdminCommand] = field(default_factory=list)
    restrictions: list[Restriction] = field(default_factory=list)
    meter_corrections: list[MeterCorrection] = field(default_factory=list)
    market_imports: list[tuple[str, str, Attempt]] = field(default_factory=list)  # (input name, file, the request)
    rebalances: list[Attempt] = field(default_factory=list)
    voter_changes: list[VoterChange] = field(default_factory=list)
    schedule_samples: list[Attempt] = field(default_factory=list)
    feed_errors: list[Attempt] = field(default_factory=list)
    final_feeds: list[list[Json]] = field(default_factory=list)  # The whole feed from each api node, after the run.
    load_averages: list[float] = field(default_factory=list)
    events: list[Json] = field(default_factory=list)
    region_samples: list[Attempt] = field(default_factory=list)
    telemetry_streams: list[list[Json]] = field(default_factory=list)
    declaration_samples: list[Attempt] = field(default_factory=list)
    downloads: list[Download] = field(default_factory=list)
    listing_times: list[float] = field(default_factory=list)
    rulesets: list[tuple[int, Json]] = field(default_factory=list)  # (effective_period, ruleset)
    ruleset_attempts: list[tuple[int, Attempt]] = field(default_factory=list)  # (effective_period, the request)
    faults: list[Fault] = field(default_factory=list)
    quorum_losses: list[QuorumLoss] = field(default_factory=list)
    disk_samples: list[DiskSample] = field(default_factory=list)
    payout_csv: str = ""
    liveness_failures: list[str] = field(default_factory=list)
    # (verifier name, whether the bundle was altered, exit status, output)
    verifier_results: list[tuple[str, bool, int, str]] = field(default_factory=list)
