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

PAY_AS_INSTRUCTED = "pay-as-instructed/1"
GB_BALANCING = "gb-balancing/1"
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


def parse_ruleset(content: bytes, period_seconds: int) -> Ruleset:
    document = parse_json_object(content)
    version = get_member(document, "algorithm", str)
    require(version in PARAMETER_RANGES, f"algorithm {format_value(version)} is unknown to this verifier")
    members = get_member(document, "parameters", dict)
    require_equal("list of parameters", sorted(members), sorted(PARAMETER_RANGES[version]))
    parameters = {}
    for name, bounds in PARAMETER_RANGES[version].items():
        if name.endswith("_price"):
            text = get_member(members, name, str)
            require(re.fullmatch(r"0|-?[1-9][0-9]{0,17}", text), f"{name} is {format_value(text)}, expected a decimal")
            value = int(text)
        else:
            value = get_member(members, name, int)
        parameters[name] = check_range(name, value, *bounds)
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
    move_period: int = MIN_PERIOD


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
        self._used_ids: dict[str, set[str]] = {"region": set(), "battery": set()}
        self._rulesets: dict[int, Ruleset] = {}

    def get_ruleset(self) -> Ruleset:
        effective_periods = [period for period in self._rulesets if period <= self.period]
        require(effective_periods, f"the registry has no ruleset for period {self.period}")
        return self._rulesets[max(effective_periods)]

    def apply_entry(self, entry: Entry) -> None:
        reader = RecordReader(entry.payload)
        _caller = reader.read_text()
        match entry.header.entry_type:
            case EntryType.ENROLMENT:
                self._apply_enrolment(reader)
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
            case entry_type:
                raise VerificationError(f"type {entry_type} cannot follow genesis in the registry")
        reader.require_end()
        self.region_creation_ms += [entry.header.time_ms] * (len(self.region_ids) - len(self.region_creation_ms))
        self.digest = extend_registry_digest(self.digest, entry.header)

    def _apply_enrolment(self, reader: RecordReader) -> None:
        period_seconds = self.genesis.period_seconds
        enrolled_from_s = check_range("enrolled_from_s", reader.read_i64(), 0, MAX_S)
        expected_count = max(0, min(period_seconds, (self.period + 1) * period_seconds - enrolled_from_s))
        self._add_regions(reader)
        require_equal("first_battery_index", reader.read_i32(), len(self.batteries))

        def read_battery() -> Battery:
            battery_id = self._read_new_id(reader, "battery")
            battery = Battery(battery_id, self._read_region_index(reader), reader.read_i32(), expected_count)
            check_range("max_charge_w", reader.read_i32(), 0, 10**9)
            check_range("max_discharge_w", reader.read_i32(), 0, 10**9)
            check_range("capacity_wh", reader.read_i32(), 1, 10**9)
            _hub_id = reader.read_id(allow_empty=True)
            return battery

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

    def _read_future_period(self, reader: RecordReader, header: Header) -> int:
        current_period = header.time_ms // (1000 * self.genesis.period_seconds)
        effective_period = reader.read_i64()
        require(
            self.closed_period is None or effective_period > self.closed_period,
            f"effective_period is {effective_period}, but period {self.closed_period} is already closed",
        )
        return check_range("effective_period", effective_period, current_period + 1, 2**63 - 1)
