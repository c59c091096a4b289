"""The fleet and the ruleset as they apply to one period: docs/spec/seals.md."""

import re
from dataclasses import dataclass

from encoding import (
    ZERO_HASH,
    RecordReader,
    check_range,
    compute_hash,
    encode_json,
    get_member,
    parse_json_object,
)
from entries import MAX_S, Entry, EntryType, Header
from errors import VerificationError, format_value, require, require_equal

PAY_AS_INSTRUCTED = "pay-as-instructed"
GB_BALANCING = "gb-balancing"
NEWEST_VERSIONS = {PAY_AS_INSTRUCTED: 5, GB_BALANCING: 4}
METER_STEP_J = 36_000
PARAMETER_RANGES = {
    PAY_AS_INSTRUCTED: {
        "assessment_window_s": (1, 1800),
        "attribution_grace_s": (0, 120),
        "non_delivery_price": (0, 10**11),
        "tolerance_bp": (0, 10_000),
    },
    GB_BALANCING: {"attribution_grace_s": (0, 120), "provisional_system_price": (-(10**11), 10**11)},
}
MIN_PERIOD = -(2**63)


@dataclass(frozen=True)
class Ruleset:
    version: str
    digest: bytes
    parameters: dict[str, int]

    @property
    def is_gb_balancing(self) -> bool:
        return self.version.startswith(GB_BALANCING)

    @property
    def version_number(self) -> int:
        return int(self.version[-1])

    @property
    def is_version_2(self) -> bool:
        """Later versions have the span rule of version 2."""
        return self.version_number >= 2

    @property
    def has_baseline_rule(self) -> bool:
        return self.version_number >= (3 if self.is_gb_balancing else 4)

    @property
    def has_own_use_rule(self) -> bool:
        return self.version_number >= (4 if self.is_gb_balancing else 5)


def parse_ruleset(content: bytes, period_seconds: int) -> Ruleset:
    document = parse_json_object(content)
    version = get_member(document, "algorithm", str)
    algorithm, _, number = version.partition("/")
    require(
        number in map(str, range(1, NEWEST_VERSIONS.get(algorithm, 0) + 1)),
        f"algorithm {format_value(version)} is unknown to this verifier",
    )
    members = get_member(document, "parameters", dict)
    require_equal("list of parameters", sorted(members), sorted(PARAMETER_RANGES[algorithm]))
    parameters = {}
    for name, bounds in PARAMETER_RANGES[algorithm].items():
        if name.endswith("_price"):
            text = get_member(members, name, str)
            require(re.fullmatch(r"0|-?[1-9][0-9]{0,17}", text), f"{name} is {format_value(text)}, expected a decimal")
            value = int(text)
        else:
            value = get_member(members, name, int)
        parameters[name] = check_range(name, value, *bounds)
    if algorithm == PAY_AS_INSTRUCTED and int(number) >= 4:
        check_range("assessment_window_s", parameters["assessment_window_s"], -(-period_seconds // 60), period_seconds)
    if algorithm == PAY_AS_INSTRUCTED and int(number) >= 3:
        check_range("tolerance_bp", parameters["tolerance_bp"], 0, 9_999)
    window = parameters.get("assessment_window_s", 1)
    require(period_seconds % window == 0, f"assessment_window_s {window} does not divide {period_seconds}")
    require(content == encode_json({"algorithm": version, "parameters": members}), "the ruleset is not canonical")
    return Ruleset(version, compute_hash(content), parameters)


@dataclass(frozen=True)
class Genesis:
    cluster_id: str
    period_seconds: int
    settlement_start_s: int


def decode_genesis(entry: Entry) -> Genesis:
    require_equal("type of the first registry entry", entry.header.entry_type, EntryType.GENESIS.value)
    reader = RecordReader(entry.payload)
    genesis = Genesis(
        reader.read_text(),
        check_range("period_seconds", reader.read_i32(), 1, 1800),
        check_range("settlement_start_s", reader.read_i64(), 0, MAX_S),
    )
    check_range("shard_count", reader.read_i32(), 1, 1024)
    reader.require_end()
    return genesis


@dataclass(slots=True)
class Battery:
    battery_id: str
    region_index: int
    shard: int
    expected_count: int
    eligible_from_s: int
    rating: tuple[int, int]
    """max_charge_w and max_discharge_w before the first of `rating_changes`."""
    rating_changes: tuple[tuple[int, tuple[int, int]], ...] = ()
    """The first Unix second and the rating of each change within the period, in journal order."""
    move_period: int = MIN_PERIOD
    household_id: str = ""

    def get_rating(self, second: int) -> tuple[int, int]:
        result = self.rating
        for from_s, rating in self.rating_changes:
            if from_s <= second:
                result = rating
        return result

    def is_enrolled(self, second: int) -> bool:
        return self.expected_count > 0 and second >= self.eligible_from_s

    def is_eligible(self, second: int, energy_j: int, allowance_j: int) -> bool:
        """Return whether a reading for that Unix second can be delivered energy, from version 2 on."""
        charge_w, discharge_w = self.get_rating(second) if self.rating_changes else self.rating
        return (
            self.expected_count > 0
            and second >= self.eligible_from_s
            and -110 * charge_w <= 100 * (energy_j + allowance_j)
            and 100 * (energy_j - allowance_j) <= 110 * discharge_w
        )


def _read_rating(reader: RecordReader) -> tuple[int, int]:
    charge_w = check_range("max_charge_w", reader.read_i32(), 0, 10**9)
    discharge_w = check_range("max_discharge_w", reader.read_i32(), 0, 10**9)
    check_range("capacity_wh", reader.read_i32(), 1, 10**9)
    _hub_id = reader.read_id(allow_empty=True)
    return charge_w, discharge_w


def extend_registry_digest(digest: bytes, header: Header) -> bytes:
    return compute_hash(digest + header.encoded)


class Registry:
    """Applies registry entries in index order, and keeps only their effect on `period`."""

    def __init__(self, genesis_entry: Entry, period: int) -> None:
        self.genesis = decode_genesis(genesis_entry)
        self.period = period
        self.closed_period: int | None = None
        """No entry that is applied from now on may change a period up to this one."""
        self.digest = extend_registry_digest(ZERO_HASH, genesis_entry.header)
        self.region_ids: list[str] = []
        self.region_creation_ms: list[int] = []
        self.batteries: list[Battery] = []
        self.is_rebalanced = False
        """Whether any shard may hold any battery's readings."""
        self._used_ids: dict[str, set[str]] = {"region": set(), "battery": set()}
        self._rulesets: dict[int, Ruleset] = {}
        self._first_version_2_period: int | None = None
        self.ruleset_history: list[tuple[int, Ruleset]] = []
        """The index of each ruleset entry or withdrawal, and the ruleset of `period` after it."""

    def get_ruleset(self) -> Ruleset:
        effective_periods = [period for period in self._rulesets if period <= self.period]
        require(effective_periods, f"the registry has no ruleset for period {self.period}")
        return self._rulesets[max(effective_periods)]

    def apply_entry(self, entry: Entry) -> None:
        reader = RecordReader(entry.payload)
        _caller = reader.read_text()
        match entry.header.entry_type:
            case EntryType.ENROLMENT:
                self._apply_enrolment(reader, entry.header.time_ms // 1000)
            case EntryType.MOVE:
                self._apply_move(reader, self._read_future_period(reader, entry.header))
            case EntryType.RETIREMENT:
                effective_period = self._read_future_period(reader, entry.header)
                for battery in self._read_batteries(reader):
                    if effective_period <= self.period:
                        battery.expected_count = 0
            case EntryType.RULESET:
                period = self._read_future_period(reader, entry.header) if self._rulesets else reader.read_i64()
                self._rulesets[period] = parse_ruleset(reader.read_bytes(), self.genesis.period_seconds)
                self._check_versions()
            case EntryType.RULESET_WITHDRAWAL:
                period = self._read_future_period(reader, entry.header)
                require(
                    period in sorted(self._rulesets)[1:],
                    f"no ruleset after the first has the effective period {period}",
                )
                del self._rulesets[period]
                self._check_versions()
            case EntryType.RATING_CHANGE if self._first_version_2_period is not None:
                self._apply_rating_change(reader, entry.header.time_ms // 1000 + 1)
            case EntryType.RATING_RESTATEMENT:
                require(self._first_version_2_period is None, "a rating restatement cannot follow a /2 ruleset")
                self._apply_restatement(reader)
            case EntryType.HOUSEHOLD_CHANGE:
                effective_period = self._read_future_period(reader, entry.header, min_period_count=0)
                batteries = self._read_batteries(reader)
                household_ids = reader.read_list(lambda: reader.read_id(allow_empty=True))
                require_equal("count of household_ids", len(household_ids), len(batteries))
                if effective_period <= self.period:
                    for battery, household_id in zip(batteries, household_ids):
                        battery.household_id = household_id
            case EntryType.SHARD_REBALANCE:
                check_range("effective_period", reader.read_i64(), 0, 2**63 - 1)
                end_indexes = reader.read_list(reader.read_i32)
                check_range("count of end_indexes", len(end_indexes), 0, 1024)
                for start_index, end_index in zip([0, *end_indexes], end_indexes):
                    check_range("end_index", end_index, start_index, 2**31 - 1)
                self.is_rebalanced = True
            case entry_type:
                raise VerificationError(f"type {entry_type} cannot follow genesis in the registry")
        reader.require_end()
        changes_rulesets = entry.header.entry_type in (EntryType.RULESET, EntryType.RULESET_WITHDRAWAL)
        if changes_rulesets and min(self._rulesets) <= self.period:
            self.ruleset_history.append((entry.header.index, self.get_ruleset()))
        if self.closed_period is not None and self._has_version_2(self.closed_period):
            end_ms = 1000 * (self.closed_period + 1) * self.genesis.period_seconds
            check_range("time_ms", entry.header.time_ms, end_ms, 2**63 - 1)
        self.region_creation_ms += [entry.header.time_ms] * (len(self.region_ids) - len(self.region_creation_ms))
        self.digest = extend_registry_digest(self.digest, entry.header)

    def _has_version_2(self, period: int) -> bool:
        return self._first_version_2_period is not None and period >= self._first_version_2_period

    def _check_versions(self) -> None:
        """Check that no period returns to version 1."""
        periods = sorted(period for period, ruleset in self._rulesets.items() if ruleset.is_version_2)
        previous_first = self._first_version_2_period
        self._first_version_2_period = periods[0] if periods else None
        require(
            (previous_first is None or self._has_version_2(previous_first))
            and periods == sorted(filter(self._has_version_2, self._rulesets)),
            "a cluster cannot return to a /1 algorithm",
        )

    def _apply_rating_change(self, reader: RecordReader, from_s: int) -> None:
        batteries, ratings = self._read_batteries(reader), reader.read_list(lambda: _read_rating(reader))
        require_equal("count of ratings", len(ratings), len(batteries))
        offset = from_s - self.period * self.genesis.period_seconds
        for battery, rating in zip(batteries, ratings):
            if offset <= 0:
                battery.rating, battery.rating_changes = rating, ()
            elif offset < self.genesis.period_seconds:
                battery.rating_changes += ((from_s, rating),)

    def _apply_restatement(self, reader: RecordReader) -> None:
        first_index = reader.read_i32()
        charge_w, discharge_w = (
            [check_range(name, watts, 0, 10**9) for watts in reader.read_list(reader.read_i32)]
            for name in ("max_charge_w", "max_discharge_w")
        )
        require_equal("count of max_discharge_w", len(discharge_w), len(charge_w))
        check_range("first_battery_index", first_index, 0, len(self.batteries) - len(charge_w))
        for index, rating in enumerate(zip(charge_w, discharge_w), first_index):
            self.batteries[index].rating = rating

    def _apply_enrolment(self, reader: RecordReader, entry_s: int) -> None:
        period_seconds = self.genesis.period_seconds
        enrolled_from_s = check_range("enrolled_from_s", reader.read_i64(), 0, MAX_S)
        expected_count = max(0, min(period_seconds, (self.period + 1) * period_seconds - enrolled_from_s))
        self._add_regions(reader)
        require_equal("first_battery_index", reader.read_i32(), len(self.batteries))

        def read_battery() -> Battery:
            battery_id = self._read_new_id(reader, "battery")
            region_index, shard = self._read_region_index(reader), reader.read_i32()
            return Battery(
                battery_id, region_index, shard, expected_count, max(enrolled_from_s, entry_s), _read_rating(reader)
            )

        self.batteries += reader.read_list(read_battery)

    def _apply_move(self, reader: RecordReader, effective_period: int) -> None:
        self._add_regions(reader)
        batteries = self._read_batteries(reader)
        region_indexes = reader.read_list(lambda: self._read_region_index(reader))
        require_equal("count of region_indexes", len(region_indexes), len(batteries))
        for battery, region_index in zip(batteries, region_indexes):
            if battery.move_period <= effective_period <= self.period:
                battery.move_period, battery.region_index = effective_period, region_index

    def _add_regions(self, reader: RecordReader) -> None:
        self.region_ids += reader.read_list(lambda: self._read_new_id(reader, "region"))

    def _read_new_id(self, reader: RecordReader, kind: str) -> str:
        new_id = reader.read_id()
        require(new_id not in self._used_ids[kind], f"{kind} id {new_id} occurs twice")
        self._used_ids[kind].add(new_id)
        return new_id

    def _read_region_index(self, reader: RecordReader) -> int:
        return check_range("region_index", reader.read_i32(), 0, len(self.region_ids) - 1)

    def get_battery(self, battery_index: int) -> Battery:
        return self.batteries[check_range("battery index", battery_index, 0, len(self.batteries) - 1)]

    def _read_batteries(self, reader: RecordReader) -> list[Battery]:
        return reader.read_list(lambda: self.get_battery(reader.read_i32()))

    def _read_future_period(self, reader: RecordReader, header: Header, min_period_count: int = 1) -> int:
        current_period = header.time_ms // (1000 * self.genesis.period_seconds)
        effective_period = reader.read_i64()
        require(
            self.closed_period is None or effective_period > self.closed_period,
            f"effective_period is {effective_period}, but period {self.closed_period} is already closed",
        )
        return check_range("effective_period", effective_period, current_period + min_period_count, 2**63 - 1)
