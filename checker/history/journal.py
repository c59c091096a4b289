"""Parses exported bundles by docs/spec: entries.md, setpoints.md, readings.md and seals.md."""

import csv
import json
import math
import struct
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from fractions import Fraction
from hashlib import sha256
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from .records import METER_STEP_J, PERIOD_S, CorrectionRow, Json
from .transports import decode_varint

T = TypeVar("T")
HEADER_FORMAT = struct.Struct("<iiqqqqii32s32s")
Cut = tuple[int, bytes]  # (index, entry hash)
EMPTY_CUT: Cut = (0, bytes(32))
Profile = tuple[tuple[int, int], ...]  # (offset_ms, power_w)
CEASE_PROFILE: Profile = ((0, 0), (1000, 0))
REFUSAL_REASONS = [
    "insufficient_capacity",
    "unknown_region",
    "expired",
    "issued_in_future",
    "out_of_order",
    "id_conflict",
    "no_quorum",
    "overloaded",
    "invalid",
    "too_many_unexpired",
    "unknown_instruction",
    "unsupported_by_ruleset",
    "missing_prices",
    "too_many_setpoints",
]


def interpolate_power(profile: Profile, offset_ms: int) -> Fraction:
    """Returns the power directly after offset_ms, which is 0 outside the profile."""
    for (first_ms, first_w), (last_ms, last_w) in pairwise(profile):
        if first_ms <= offset_ms < last_ms:
            return first_w + Fraction((last_w - first_w) * (offset_ms - first_ms), last_ms - first_ms)
    return Fraction(0)


class Header(NamedTuple):
    version: int
    journal_id: int
    entry_index: int
    term: int
    time_ms: int
    period: int
    entry_type: int
    payload_length: int
    payload_hash: bytes
    previous_hash: bytes


class JournalReading(NamedTuple):
    battery_id: str
    second: int
    energy_j: int
    instruction_index: int
    seal_number: int
    is_early: bool
    journal_id: int
    time_ms: int


class Rebalance(NamedTuple):
    time_ms: int
    effective_period: int
    end_indexes: list[int]


@dataclass(frozen=True)
class Split:
    """One region's setpoints in an instruction, a re-split or a stop. setpoints_w is indexed by point, then offset.

    kind is immediate, provisional (a booking's own entry), resplit or stop. offset_count is the number of offsets that
    the region had assigned.
    """

    kind: str
    instruction_index: int
    time_ms: int
    start_ms: int
    offsets_ms: list[int]
    levels_w: list[int]
    setpoints_w: list[list[int]]
    offset_count: int
    released_w: list[int]
    trims_w: list[int]
    held_bits: int
    shortfalls_w: list[int] = field(default_factory=list)

    def get_battery_profile(self, offset: int) -> Profile:
        powers_w = [column[offset] if offset < len(column) else 0 for column in self.setpoints_w]
        return tuple(zip(self.offsets_ms, powers_w))

    def is_held(self, offset: int) -> bool:
        """Returns whether the battery at offset follows this split, and is not released by it."""
        return bool(self.held_bits >> offset & 1) or any(power_w for _, power_w in self.get_battery_profile(offset))

    def get_level_profile(self) -> Profile:
        return tuple(zip(self.offsets_ms, self.levels_w))


@dataclass(frozen=True)
class JournalInstruction:
    """An accepted instruction, or a cancellation if target_id is set. A cancellation's region_ids are its stops."""

    index: int
    entry_hash: str
    time_ms: int
    instruction_id: str
    caller: str
    request_digest: str
    issued_at_ms: int
    region_ids: list[str]
    at_risk: list[tuple[int, str, int]]  # (instruction index, region_id, missing_wh)
    price: int = 0
    start_ms: int = 0
    profile: Profile = ()
    requested_profile: Profile = ()
    skipped_region_ids: list[str] = field(default_factory=list)
    target_id: str = ""
    sequence: tuple[str, int] | None = None  # (client_id, sequence)

    def get_end_ms(self) -> int:
        return self.start_ms + self.profile[-1][0]

    def is_cease(self) -> bool:
        return self.profile == CEASE_PROFILE and not self.requested_profile


@dataclass(frozen=True)
class Refusal:
    index: int
    time_ms: int
    instruction_id: str
    request_digest: str
    reason: str
    available_w: int
    detail: str


@dataclass(frozen=True)
class Delivery:
    index: int
    time_ms: int
    setpoint_index: int
    region_id: str
    is_closed: bool
    applied_bits: int
    unconfirmed_bits: int
    superseded_bits: int
    idle_bits: int
    continued_bits: int


@dataclass
class Placement:
    """A battery's offset in a region, from the entry first_index until before the entry end_index."""

    region_id: str
    offset: int
    first_index: int
    first_time_ms: int
    end_index: float = math.inf


@dataclass
class Registration:
    """One battery's registry entries (docs/spec/seals.md)."""

    index: int
    time_ms: int
    battery_index: int
    enrolled_from_s: int
    journal_id: int
    region_id: str
    ratings: list[tuple[int, int, int]]  # (time_ms, max_charge_w, max_discharge_w)
    placements: list[Placement] = field(default_factory=list)
    moves: list[tuple[int, str]] = field(default_factory=list)  # (effective_period, region_id)
    retired_period: float = math.inf
    households: list[tuple[int, str]] = field(default_factory=list)  # (effective_period, household_id)

    def get_household_id(self, period: int) -> str:
        return next((name for first_period, name in reversed(self.households) if first_period <= period), "")

    def get_region_id(self, period: int) -> str:
        moves = sorted((item for item in self.moves if item[0] <= period), key=lambda item: item[0])
        return moves[-1][1] if moves else self.region_id

    def get_rating(self, second: int) -> tuple[int, int]:
        """Returns max_charge_w and max_discharge_w."""
        return [self.ratings[0], *(item for item in self.ratings if item[0] // 1000 < second)][-1][1:]

    def is_within_rating(self, second: int, energy_j: int) -> bool:
        charge_w, discharge_w = self.get_rating(second)
        return -110 * charge_w - 100 * METER_STEP_J <= 100 * energy_j <= 110 * discharge_w + 100 * METER_STEP_J

    def get_expected_seconds(self, period: int) -> range:
        first_s = max(period * PERIOD_S, self.enrolled_from_s)
        return range(first_s, first_s if self.retired_period <= period else (period + 1) * PERIOD_S)

    def get_enrolled_seconds(self, period: int) -> range:
        seconds = self.get_expected_seconds(period)
        return range(max(seconds.start, self.time_ms // 1000), seconds.stop)

    def is_eligible(self, reading: JournalReading) -> bool:
        is_enrolled = reading.second in self.get_enrolled_seconds(reading.second // PERIOD_S)
        return is_enrolled and self.is_within_rating(reading.second, reading.energy_j)

    def get_placement(self, index: int) -> Placement | None:
        return next((item for item in self.placements if item.first_index <= index < item.end_index), None)


@dataclass(frozen=True)
class MarketEntry:
    """values holds the records of the payload, with region ids in place of region indexes."""

    index: int
    time_ms: int
    entry_type: int
    period: int
    values: list[tuple[Any, ...]]


@dataclass(frozen=True)
class Statement:
    sha256: str
    document: Json
    battery_rows: list[dict[str, str]]


@dataclass
class Journal:
    region_ids: list[str] = field(default_factory=list)
    battery_ids: list[str] = field(default_factory=list)
    registry: dict[str, Registration] = field(default_factory=dict)
    region_batteries: dict[str, list[str]] = field(default_factory=dict)  # The battery of each offset.
    # The moves and retirements that are not yet in effect: (effective_period, [(battery_id, region_id or None)]).
    queued_transfers: deque[tuple[int, list[tuple[str, str | None]]]] = field(default_factory=deque)
    times_ms: list[int] = field(default_factory=list)  # The time of each dispatch entry, from index 1.
    instructions: list[JournalInstruction] = field(default_factory=list)  # With cancellations.
    splits: dict[tuple[int, str], Split] = field(default_factory=dict)  # By (entry index, region_id).
    refusals: dict[int, Refusal] = field(default_factory=dict)  # By entry index.
    overtakes: list[tuple[int, int]] = field(default_factory=list)  # (entry index, issued_at_ms)
    deliveries: list[Delivery] = field(default_factory=list)
    availabilities: dict[str, list[tuple[int, int]]] = field(default_factory=dict)  # (time_ms, state) by battery_id.
    market_entries: list[MarketEntry] = field(default_factory=list)
    readings: list[JournalReading] = field(default_factory=list)
    rebalances: list[Rebalance] = field(default_factory=list)
    voter_changes: list[tuple[int, bool]] = field(default_factory=list)  # (dispatch replica, is_voter)
    cuts: dict[tuple[int, int], Cut] = field(default_factory=dict)  # By (seal number, journal id).
    statements: dict[tuple[int, int], Statement] = field(default_factory=dict)  # By (period, revision).
    integrity_errors: list[str] = field(default_factory=list)
    batches_fleet_changes: bool = False  # Whether the journal has had an entry of type 46.

    def list_decisions(self) -> list[JournalInstruction | Refusal]:
        decisions: list[JournalInstruction | Refusal] = [*self.instructions, *self.refusals.values()]
        return sorted(decisions, key=lambda item: item.index)

    def list_shard_journals(self, battery_id: str, second: int) -> list[int]:
        """Returns the journal that takes a reading, for a gateway that knows no rebalance, one, two and so on."""
        registration = self.registry[battery_id]
        journal_ids = [registration.journal_id]
        for item in self.rebalances:
            if item.effective_period <= second // PERIOD_S:
                shard = bisect_right(item.end_indexes, registration.battery_index)
                journal_ids.append(shard + 1 if shard < len(item.end_indexes) else registration.journal_id)
        return journal_ids

    def get_index_at(self, time_ms: float) -> int:
        """Returns the index of the last dispatch entry whose time is not after time_ms."""
        return bisect_right(self.times_ms, time_ms)


def wrap_int32(value: int) -> int:
    return (value + 2**31) % 2**32 - 2**31


class Decoder:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.position = 0

    def read_raw(self, length: int) -> bytes:
        self.position += length
        if self.position > len(self.data):
            raise ValueError(f"position={self.position} exceeds the data length {len(self.data)}")
        return self.data[self.position - length : self.position]

    def read_byte(self) -> int:
        return self.read_raw(1)[0]

    def read_int32(self) -> int:
        return int.from_bytes(self.read_raw(4), "little", signed=True)

    def read_int64(self) -> int:
        return int.from_bytes(self.read_raw(8), "little", signed=True)

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_int32())

    def read_text(self) -> str:
        return self.read_bytes().decode()

    def read_list(self, read_element: Callable[[], T]) -> list[T]:
        return [read_element() for _ in range(self.read_int32())]

    def read_varint(self) -> int:
        value, self.position = decode_varint(self.data, self.position)
        return value

    def read_blocks(self, count: int) -> list[int]:
        values: list[int] = []
        while len(values) < count:
            size, mode, zigzag = min(128, count - len(values)), self.read_byte(), self.read_varint()
            base, width = zigzag >> 1 ^ -(zigzag & 1), mode & 127
            low_bits = int.from_bytes(self.read_raw((size * width + 7) // 8), "little")
            high_parts = [0] * size
            if mode >= 128:
                bits = ""
                while bits.count("1") < size:
                    bits += f"{self.read_byte():08b}"[::-1]
                high_parts = [len(zeros) for zeros in bits.split("1")[:size]]
            for index, high_part in enumerate(high_parts):
                values.append(wrap_int32(base + (low_bits >> index * width) % (1 << width) + (high_part << width)))
        return values

    def read_integer_column(self) -> list[int]:
        count, transform = self.read_varint(), self.read_varint()
        if transform == 2:
            dictionary = self.read_blocks(self.read_varint())
            return [dictionary[index] for index in self.read_blocks(count)]
        stored = self.read_blocks(count)
        return [wrap_int32(value) for value in accumulate(stored)] if transform else stored

    def read_reading_column(self, count: int) -> list[int]:
        band_starts, band_size = None, 1
        if 96 <= self.data[self.position] <= 111:
            band_size = 1 << self.read_byte() - 96
            band_starts = self.read_blocks(self.read_varint())
        has_patches = self.data[self.position] == 64
        self.position += has_patches
        stored, row = self.read_blocks(count), 0
        for _ in range(self.read_varint() if has_patches else 0):
            row += self.read_varint()
            stored[row] = wrap_int32(stored[row] + self.read_varint())
        if band_starts is None:
            return stored
        return [wrap_int32(band_starts[value // band_size] + value % band_size) for value in stored]


def place_battery(journal: Journal, battery_id: str, region_id: str, header: Header) -> None:
    batteries = journal.region_batteries.setdefault(region_id, [])
    placement = Placement(region_id, len(batteries), header.entry_index, header.time_ms)
    journal.registry[battery_id].placements.append(placement)
    batteries.append(battery_id)


def apply_due_transfer(journal: Journal, header: Header) -> None:
    """Runs before each dispatch entry (docs/spec/setpoints.md, Offsets)."""
    queue, listed_count = journal.queued_transfers, 0
    max_listed_count = 50_000 if journal.batches_fleet_changes else 1
    while queue and queue[0][0] <= header.time_ms // (1000 * PERIOD_S) and listed_count < max_listed_count:
        has_one_period = journal.batches_fleet_changes and all(period == queue[0][0] for period, _ in queue)
        last_region_ids = {battery_id: region_id for _, items in queue for battery_id, region_id in items}
        transfers = queue.popleft()[1]
        listed_count += max(1, len(transfers))
        for battery_id, region_id in transfers:
            if has_one_period and region_id and last_region_ids[battery_id] != region_id:
                continue
            placement = journal.registry[battery_id].get_placement(header.entry_index)
            if placement and placement.region_id != region_id:
                placement.end_index = header.entry_index
                if region_id:
                    place_battery(journal, battery_id, region_id, header)


def parse_enrolment(journal: Journal, decoder: Decoder, header: Header) -> None:
    decoder.read_text()  # caller
    enrolled_from_s = decoder.read_int64()
    journal.region_ids += decoder.read_list(decoder.read_text)
    decoder.read_int32()  # first_battery_index
    for _ in range(decoder.read_int32()):
        battery_id, region_id = decoder.read_text(), journal.region_ids[decoder.read_int32()]
        journal_id, ratings = decoder.read_int32() + 1, [(header.time_ms, decoder.read_int32(), decoder.read_int32())]
        decoder.read_int32()  # capacity_wh
        decoder.read_text()  # hub_id
        journal.registry[battery_id] = Registration(
            header.entry_index,
            header.time_ms,
            len(journal.battery_ids),
            enrolled_from_s,
            journal_id,
            region_id,
            ratings,
        )
        journal.battery_ids.append(battery_id)
        place_battery(journal, battery_id, region_id, header)


def parse_fleet_change(journal: Journal, decoder: Decoder, header: Header) -> None:
    """Parses a move (19), a retirement (20) or a rating change (21)."""
    decoder.read_text()  # caller
    period = decoder.read_int64() if header.entry_type != 21 else 0
    if header.entry_type == 19:
        journal.region_ids += decoder.read_list(decoder.read_text)
    battery_ids = [journal.battery_ids[index] for index in decoder.read_list(decoder.read_int32)]
    if header.entry_type == 19:
        region_ids = [journal.region_ids[index] for index in decoder.read_list(decoder.read_int32)]
        journal.queued_transfers.append((period, list(zip(battery_ids, region_ids, strict=True))))
        for battery_id, region_id in zip(battery_ids, region_ids):
            journal.registry[battery_id].moves.append((period, region_id))
    elif header.entry_type == 20:
        journal.queued_transfers.append((period, [(battery_id, None) for battery_id in battery_ids]))
        for battery_id in battery_ids:
            journal.registry[battery_id].retired_period = min(period, journal.registry[battery_id].retired_period)
    else:
        decoder.read_int32()  # The count of ratings.
        for battery_id in battery_ids:
            journal.registry[battery_id].ratings.append((header.time_ms, decoder.read_int32(), decoder.read_int32()))
            decoder.read_int32()  # capacity_wh
            decoder.read_text()  # hub_id


def parse_split(
    journal: Journal,
    decoder: Decoder,
    header: Header,
    kind: str,
    instruction_index: int,
    start_ms: int,
    offsets: list[int],
) -> str:
    """Adds one region's split to journal and returns its region_id."""
    region_id = journal.region_ids[decoder.read_int32()]
    levels_w, column_indexes = decoder.read_list(decoder.read_int64), decoder.read_bytes()
    columns = [Decoder(column).read_integer_column() for column in decoder.read_list(decoder.read_bytes)]
    setpoints_w, offset_count = [columns[index] for index in column_indexes], len(journal.region_batteries[region_id])
    released_w, trims_w = (decoder.read_list(decoder.read_int64) or [0] * len(offsets) for _ in range(2))
    terms = (released_w, trims_w, int.from_bytes(decoder.read_bytes(), "little"))
    split = Split(
        kind, instruction_index, header.time_ms, start_ms, offsets, levels_w, setpoints_w, offset_count, *terms
    )
    journal.splits[header.entry_index, region_id] = split
    return region_id


def parse_resplit(journal: Journal, decoder: Decoder, header: Header) -> None:
    instruction_index, start_ms = decoder.read_int64(), decoder.read_int64()
    offsets_ms, shortfalls_w = decoder.read_list(decoder.read_int32), decoder.read_list(decoder.read_int64)
    region_id = parse_split(journal, decoder, header, "resplit", instruction_index, start_ms, offsets_ms)
    journal.splits[header.entry_index, region_id].shortfalls_w.extend(shortfalls_w)


def parse_at_risk(journal: Journal, decoder: Decoder) -> list[tuple[int, str, int]]:
    return decoder.read_list(
        lambda: (decoder.read_int64(), journal.region_ids[decoder.read_int32()], decoder.read_int64())
    )


def parse_profile(decoder: Decoder) -> Profile:
    return tuple(zip(decoder.read_list(decoder.read_int32), decoder.read_list(decoder.read_int64), strict=True))


def parse_sequence(decoder: Decoder) -> tuple[str, int] | None:
    return (decoder.read_text(), decoder.read_int64()) if decoder.read_byte() else None


def parse_instruction(journal: Journal, decoder: Decoder, header: Header, entry_hash: bytes) -> None:
    """Parses an instruction (47) or a cancellation (49)."""
    index, time_ms = header.entry_index, header.time_ms
    identity = (index, entry_hash.hex(), time_ms, decoder.read_text(), decoder.read_text(), decoder.read_raw(32).hex())
    issued_at_ms = decoder.read_int64()
    if header.entry_type == 49:
        target_id, target_index = decoder.read_text(), decoder.read_int64()
        region_ids = decoder.read_list(
            lambda: parse_split(journal, decoder, header, "stop", target_index, time_ms, [0, 1000])
        )
        at_risk = parse_at_risk(journal, decoder)
        entry = JournalInstruction(
            *identity, issued_at_ms, region_ids, at_risk, target_id=target_id, sequence=parse_sequence(decoder)
        )
        journal.instructions.append(entry)
        return
    price, _ = decoder.read_int64(), decoder.read_byte()
    if decoder.read_byte():
        decoder.read_int64()  # start_at_ms
    start_ms, profile = decoder.read_int64(), parse_profile(decoder)
    kind, offsets_ms = "immediate" if start_ms == time_ms else "provisional", [offset_ms for offset_ms, _ in profile]
    region_ids = decoder.read_list(lambda: parse_split(journal, decoder, header, kind, index, start_ms, offsets_ms))
    requested_profile = parse_profile(decoder)
    skipped_region_ids = [journal.region_ids[item] for item in decoder.read_list(decoder.read_int32)]
    at_risk = parse_at_risk(journal, decoder)
    content = (price, start_ms, profile, requested_profile, skipped_region_ids)
    entry = JournalInstruction(*identity, issued_at_ms, region_ids, at_risk, *content, sequence=parse_sequence(decoder))
    journal.instructions.append(entry)


def parse_market_entry(journal: Journal, decoder: Decoder, header: Header) -> None:
    def read_region_id() -> str:
        return journal.region_ids[decoder.read_int32()]

    def read_integers(codes: str) -> tuple[int, ...]:
        return struct.unpack(f"<{codes}", decoder.read_raw(struct.calcsize(f"<{codes}")))

    record_readers: dict[int, Callable[[], tuple[Any, ...]]] = {
        32: lambda: (read_region_id(), *read_integers("iiqq")),
        33: lambda: (read_region_id(), *read_integers("qq")),
        54: lambda: (read_region_id(), decoder.read_list(lambda: read_integers("iqqq"))),
        55: lambda: (read_region_id(), *read_integers("qqq")),
        68: lambda: CorrectionRow(decoder.read_text(), *read_integers("qqii")),
        108: lambda: (journal.battery_ids[decoder.read_int32()],),
        111: lambda: (read_region_id(), *read_integers("qqqq"), seal_number),
    }
    _, period = decoder.read_text(), decoder.read_int64()
    seal_number = decoder.read_int64() if header.entry_type == 111 else 0
    for _ in range(3 if header.entry_type == 68 else 0):
        decoder.read_text()  # The proposal's caller, correction_id and reason.
    values = [read_integers("q")] if header.entry_type == 34 else decoder.read_list(record_readers[header.entry_type])
    if header.entry_type == 108:
        values = [(*item, watts) for item, watts in zip(values, decoder.read_list(decoder.read_int32), strict=True)]
    journal.market_entries.append(MarketEntry(header.entry_index, header.time_ms, header.entry_type, period, values))


def parse_readings(journal: Journal, decoder: Decoder, header: Header, seal_number: int) -> None:
    decoder.read_varint()  # reading count
    instruction_index, rows = 0, []
    for _ in range(decoder.read_varint()):
        instruction_index += decoder.read_varint()
        size = decoder.read_varint()
        battery_index, second_offset = 0, -1
        for battery_delta, second_value, energy_j in zip(*[decoder.read_reading_column(size) for _ in range(3)]):
            battery_index += battery_delta
            second_offset = second_value if battery_delta else second_offset + 1 + second_value
            battery_id, second = journal.battery_ids[battery_index], header.period * PERIOD_S + second_offset
            rows.append((battery_id, second, energy_j, instruction_index))
    is_early = decoder.data[decoder.position :] == b"\1"
    journal.readings += [JournalReading(*row, seal_number, is_early, header.journal_id, header.time_ms) for row in rows]


def parse_entry(journal: Journal, header: Header, entry_hash: bytes, payload: bytes, seal_number: int) -> None:
    decoder = Decoder(payload)
    match header.entry_type:
        case 18:
            parse_enrolment(journal, decoder, header)
        case 19 | 20 | 21:
            parse_fleet_change(journal, decoder, header)
        case 47 | 49:
            parse_instruction(journal, decoder, header, entry_hash)
        case 48:
            parse_resplit(journal, decoder, header)
        case 26:
            instruction_id, _, digest = decoder.read_text(), decoder.read_text(), decoder.read_raw(32).hex()
            reason, available_w = REFUSAL_REASONS[decoder.read_byte()], decoder.read_int64()
            detail = decoder.read_text()
            refusal = Refusal(header.entry_index, header.time_ms, instruction_id, digest, reason, available_w, detail)
            journal.refusals[header.entry_index] = refusal
        case 28:
            for _ in range(decoder.read_int32()):
                batteries = journal.region_batteries[journal.region_ids[decoder.read_int32()]]
                for offset, state in zip(decoder.read_list(decoder.read_int32), decoder.read_bytes(), strict=True):
                    journal.availabilities.setdefault(batteries[offset], []).append((header.time_ms, state))
        case 58:
            for _ in range(decoder.read_int32()):
                key = (decoder.read_int64(), journal.region_ids[decoder.read_int32()], bool(decoder.read_byte()))
                bitmaps = [int.from_bytes(decoder.read_bytes(), "little") for _ in range(5)]
                journal.deliveries.append(Delivery(header.entry_index, header.time_ms, *key, *bitmaps))
        case 32 | 33 | 34 | 54 | 55 | 68 | 108 | 111:
            parse_market_entry(journal, decoder, header)
        case 45:
            _, _, issued_at_ms = decoder.read_text(), decoder.read_text(), decoder.read_int64()
            journal.overtakes.append((header.entry_index, issued_at_ms))
        case 74:
            _, period, indexes = decoder.read_text(), decoder.read_int64(), decoder.read_list(decoder.read_int32)
            for index, household_id in zip(indexes, decoder.read_list(decoder.read_text), strict=True):
                journal.registry[journal.battery_ids[index]].households.append((period, household_id))
        case 64:
            parse_readings(journal, decoder, header, seal_number)
        case 93:
            _, period, end_indexes = decoder.read_text(), decoder.read_int64(), decoder.read_list(decoder.read_int32)
            journal.rebalances.append(Rebalance(header.time_ms, period, end_indexes))
        case 2:
            journal.voter_changes.append((decoder.read_int32(), bool(decoder.read_byte())))


def read_bundles(bundles_directory: Path, journal_count: int) -> Journal:
    """Merges all bundles, and checks each journal's hash chain from index 1."""
    journal = Journal()
    seal_files: dict[int, dict[str, bytes]] = defaultdict(dict)
    for statement_path in sorted(bundles_directory.glob("*/statement.json")):
        content = statement_path.read_bytes()
        document = json.loads(content)
        rows = list(csv.DictReader(statement_path.with_name("batteries.csv").read_text().splitlines()))
        key = (int(document["period"]), document["revision"])
        journal.statements[key] = Statement(sha256(content).hexdigest(), document, rows)
        for path in statement_path.parent.glob("seals/*/*"):
            content = path.read_bytes()
            if seal_files[int(path.parent.name)].setdefault(path.name, content) != content:
                journal.integrity_errors.append(f"{path} differs from the same file in another bundle")
    last_period = max((period for period, _ in journal.statements), default=0)
    for journal_id in range(journal_count):
        index, entry_hash = EMPTY_CUT
        for seal_number, files in sorted(seal_files.items()):
            decoders = {name: Decoder(content) for name, content in files.items()}
            for fields in HEADER_FORMAT.iter_unpack(files.get(f"journal-{journal_id}.headers", b"")):
                header = Header(*fields)
                location = f"journal_id={journal_id} index={header.entry_index} seal={seal_number}"
                if (header.entry_index, header.previous_hash) != (index + 1, entry_hash):
                    journal.integrity_errors.append(f"{location} does not continue the hash chain")
                index, entry_hash = header.entry_index, sha256(HEADER_FORMAT.pack(*fields)).digest()
                name = f"journal-{journal_id}{'' if header.period < 0 else f'-period-{header.period}'}.payloads"
                if journal_id == 0:
                    journal.times_ms.append(header.time_ms)
                    apply_due_transfer(journal, header)
                    journal.batches_fleet_changes |= header.entry_type == 46
                if header.entry_type < 16 and (journal_id or not header.payload_length):
                    continue
                if name not in decoders and header.period > last_period:
                    continue  # Only the bundles of that period, which is not yet published, hold this payload.
                payload = decoders[name].read_raw(header.payload_length) if name in decoders else b""
                if sha256(payload).digest() == header.payload_hash:
                    parse_entry(journal, header, entry_hash, payload, seal_number)
                else:
                    journal.integrity_errors.append(f"{location} has a missing or altered payload in {name}")
            journal.cuts[seal_number, journal_id] = (index, entry_hash)
    # Settlement takes the first copy of a reading by seal, and then by journal.
    journal.readings.sort(key=lambda item: item.seal_number)
    return journal


def read_replica_hashes(node_directory: Path) -> tuple[int, set[str]]:
    """Returns the first retained index and the hashes of the intact instruction entries (docs/journal-format.md)."""
    paths = sorted(node_directory.glob("data/journal/segment-*"))
    entry_hashes = set()
    for path in paths:
        content, position = path.read_bytes(), 0
        while position + HEADER_FORMAT.size <= len(content):
            header = Header(*HEADER_FORMAT.unpack_from(content, position))
            payload_start = position + HEADER_FORMAT.size + 8
            payload = content[payload_start : payload_start + max(0, header.payload_length)]
            if header.version == 1 and sha256(payload).digest() == header.payload_hash:
                if header.entry_type in (47, 49):
                    entry_hashes.add(sha256(content[position : position + HEADER_FORMAT.size]).hexdigest())
                position = payload_start + header.payload_length
            elif (position := content.find(struct.pack("<ii", 1, 0), position + 1)) < 0:
                break
    return int(paths[0].name.split("-")[1]) if paths else 1, entry_hashes
