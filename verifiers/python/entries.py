"""Entry headers, seals and instructions: docs/spec/entries.md."""

import struct
from dataclasses import dataclass
from enum import IntEnum
from itertools import pairwise
from typing import NamedTuple

from columns import count_values, sum_column
from encoding import MEBIBYTE, ZERO_HASH, RecordReader, check_range, compute_hash
from errors import require, require_equal

HEADER_FORMAT = struct.Struct("<iiqqqqii32s32s")
DISPATCH_JOURNAL = 0
NO_PERIOD = -1
MAX_PAYLOAD_BYTES = 64 * MEBIBYTE
MAX_MS = 253_402_300_799_999
MAX_S = MAX_MS // 1000
INFINITE_MS = 2**63 - 1
MAX_TERM_W = 2**56


class EntryType(IntEnum):
    GENESIS = 16
    ENROLMENT = 18
    MOVE = 19
    RETIREMENT = 20
    RATING_CHANGE = 21
    INSTRUCTION = 24
    RULESET = 31
    BASELINE = 32
    BID_OFFER_PRICES = 33
    SYSTEM_PRICE = 34
    SEAL = 35
    STATEMENT_DIGEST = 36
    SPAN_INSTRUCTION = 43
    CANCELLATION = 44
    INSTRUCTION_WITH_TERMS = 47
    CANCELLATION_WITH_SEQUENCE = 49
    RULESET_WITHDRAWAL = 50
    RATING_RESTATEMENT = 51
    BID_OFFER_LADDERS = 54
    MEASURED_BASELINE = 55
    OFFLINE_BATTERIES = 56
    READING_BATCH = 64
    DERIVED_BASELINE = 65
    METER_CORRECTION = 68
    HOUSEHOLD_CHANGE = 74
    SHARD_REBALANCE = 93
    OFFLINE_BATTERIES_WITH_OWN_USE = 108
    MEASUREMENT_REVISION = 111
    PRICE_RESTATEMENT = 112


REGISTRY_TYPES = {
    EntryType.GENESIS,
    EntryType.ENROLMENT,
    EntryType.MOVE,
    EntryType.RETIREMENT,
    EntryType.RULESET,
    EntryType.RULESET_WITHDRAWAL,
    EntryType.RATING_RESTATEMENT,
    EntryType.HOUSEHOLD_CHANGE,
    EntryType.SHARD_REBALANCE,
}
"""A rating change is a registry entry too, once a version 2 ruleset is journaled."""
RESTORE_CALLER = "administrator:restore"
RESTORE_ID_PREFIX = "rubicell-restore-epoch-"
SPAN_INSTRUCTION_TYPES = {EntryType.SPAN_INSTRUCTION, EntryType.INSTRUCTION_WITH_TERMS}
CANCELLATION_TYPES = {EntryType.CANCELLATION, EntryType.CANCELLATION_WITH_SEQUENCE}
MARKET_TYPES = {
    EntryType.BASELINE,
    EntryType.BID_OFFER_PRICES,
    EntryType.SYSTEM_PRICE,
    EntryType.BID_OFFER_LADDERS,
    EntryType.MEASURED_BASELINE,
    EntryType.OFFLINE_BATTERIES,
    EntryType.OFFLINE_BATTERIES_WITH_OWN_USE,
    EntryType.DERIVED_BASELINE,
    EntryType.METER_CORRECTION,
    EntryType.MEASUREMENT_REVISION,
    EntryType.PRICE_RESTATEMENT,
}


class Cut(NamedTuple):
    entry_index: int
    entry_hash: bytes


EMPTY_CUT = Cut(0, ZERO_HASH)


@dataclass(frozen=True, slots=True)
class Header:
    journal: int
    index: int
    term: int
    time_ms: int
    period: int
    entry_type: int
    payload_length: int
    payload_hash: bytes
    previous_hash: bytes
    encoded: bytes

    @property
    def entry_hash(self) -> bytes:
        return compute_hash(self.encoded)

    def check_period(self) -> None:
        """Check the combination of journal, type and period."""
        if self.journal == DISPATCH_JOURNAL:
            has_period = self.entry_type in MARKET_TYPES
        else:
            has_period = self.entry_type == EntryType.READING_BATCH
            require(has_period or 0 <= self.entry_type <= 15, f"entry {self.index} has type {self.entry_type}")
        require(
            self.period >= 0 if has_period else self.period == NO_PERIOD,
            f"entry {self.index} of type {self.entry_type} has period {self.period}",
        )


@dataclass(frozen=True, slots=True)
class Entry:
    """A header and a payload that matches its payload_hash."""

    header: Header
    payload: bytes

    def __post_init__(self) -> None:
        require(
            compute_hash(self.payload) == self.header.payload_hash,
            f"the payload of journal {self.header.journal} entry {self.header.index} was altered",
        )


def decode_header(encoded: bytes) -> Header:
    version, *fields = HEADER_FORMAT.unpack(encoded)
    require_equal("header version", version, 1)
    header = Header(*[*fields, encoded])
    check_range("payload_length", header.payload_length, 0, 2**31 - 1)
    return header


def check_payload_length(header: Header) -> int:
    """Return the length of a payload that is about to be read."""
    return check_range(f"payload_length of entry {header.index}", header.payload_length, 0, MAX_PAYLOAD_BYTES)


def follow_chain(journal: int, start: Cut, headers: list[Header]) -> Cut:
    """Check that `headers` continue the hash chain of `journal` from `start`, and return its end."""
    index, entry_hash = start
    for header in headers:
        index += 1
        require_equal("entry index", header.index, index)
        require_equal(f"journal of entry {index}", header.journal, journal)
        require_equal(f"previous_hash of entry {index}", header.previous_hash, entry_hash)
        entry_hash = header.entry_hash
    return Cut(index, entry_hash)


@dataclass(frozen=True)
class Seal:
    header: Header
    number: int
    previous_seal_hash: bytes
    first_closed_period: int
    last_closed_period: int
    cuts: list[Cut]
    periods: list[int]
    revise_all: bool
    carried_state_digest: bytes

    def can_revise(self, period: int, period_seconds: int) -> bool:
        """Return whether this seal yields a correction of a `period` that has new inputs."""
        return self.revise_all or self.last_closed_period - period <= 86400 // period_seconds


def decode_seal(entry: Entry) -> Seal:
    require_equal(f"type of entry {entry.header.index}", entry.header.entry_type, EntryType.SEAL.value)
    reader = RecordReader(entry.payload)
    number, previous_hash = reader.read_i64(), reader.read_hash()
    first_period, last_period = reader.read_i64(), reader.read_i64()
    check_range("first_closed_period", first_period, 0, last_period)
    cuts = []
    for journal in range(check_range("cut count", reader.read_i32(), 1, reader.count_remaining())):
        require_equal(f"cuts[{journal}].journal", reader.read_i32(), journal)
        cuts.append(Cut(check_range(f"cuts[{journal}].index", reader.read_i64(), 0, 2**53), reader.read_hash()))
    periods = reader.read_list(reader.read_i64)
    revise_all = reader.read_bool("revise_all")
    state_digest = reader.read_hash()
    reader.require_end()
    return Seal(entry.header, number, previous_hash, first_period, last_period, cuts, periods, revise_all, state_digest)


def get_cut(seal: Seal | None, journal: int) -> Cut:
    """Return the cut of `seal` in `journal`. None stands for the predecessor of seal 1."""
    return seal.cuts[journal] if seal and journal < len(seal.cuts) else EMPTY_CUT


def check_chain_rules(previous: Seal | None, seal: Seal) -> None:
    require_equal("previous_seal_hash", seal.previous_seal_hash, previous.header.entry_hash if previous else ZERO_HASH)
    if previous:
        require_equal("first_closed_period", seal.first_closed_period, previous.last_closed_period + 1)
        check_range("cut count", len(seal.cuts), len(previous.cuts), 2**31 - 1)
        for journal, previous_cut in enumerate(previous.cuts):
            minimum = previous.header.index if journal == DISPATCH_JOURNAL else previous_cut.entry_index
            check_range(f"cuts[{journal}].index", seal.cuts[journal].entry_index, minimum, 2**53)


def check_offsets(offsets: list[int]) -> list[int]:
    check_range("count of offsets_ms", len(offsets), 2, 64)
    require(
        offsets[0] == 0 < offsets[-1] and offsets == sorted(offsets),
        f"offsets_ms is {offsets}, expected a non-decreasing sequence from 0 to a positive value",
    )
    return offsets


@dataclass(frozen=True)
class RegionProfile:
    region_index: int
    previous_index: int
    level_w: list[int]


@dataclass(frozen=True)
class Instruction:
    """The fields of an instruction that the carried state holds."""

    instruction_id: str
    price: int
    start_ms: int
    offsets_ms: list[int]
    regions: list[RegionProfile]

    def __post_init__(self) -> None:
        offsets = check_offsets(self.offsets_ms)
        check_range("start_ms", self.start_ms, 0, MAX_MS)
        require(self.regions, "regions is empty")
        for lower, upper in pairwise([-1, *(region.region_index for region in self.regions)]):
            check_range("region_index", upper, lower + 1, 2**20 - 1)
        for region in self.regions:
            require_equal("count of level_w", len(region.level_w), len(offsets))

    @property
    def end_ms(self) -> int:
        return self.start_ms + self.offsets_ms[-1]


@dataclass(frozen=True)
class InstructionEntry:
    """An instruction with the fields that tie it to the operator's request."""

    instruction: Instruction
    request_digest: bytes
    issued_at_ms: int
    requests_all_regions: bool
    start_at_ms: int | None
    caller: str
    requested_offsets_ms: list[int]
    requested_total_w: list[int]
    """The request's profile, of which `instruction` may be only the remainder."""
    skipped_region_indexes: list[int]
    is_cease: bool
    is_placeholder: bool

    @property
    def is_restore_cease(self) -> bool:
        has_restore_id = self.instruction.instruction_id.startswith(RESTORE_ID_PREFIX)
        return self.is_cease and not self.is_placeholder and self.caller == RESTORE_CALLER and has_restore_id


@dataclass(frozen=True)
class CancellationEntry:
    instruction_id: str
    caller: str
    request_digest: bytes
    issued_at_ms: int
    target_id: str


@dataclass(frozen=True)
class _Split:
    region_index: int
    level_w: list[int]
    column_indexes: bytes
    columns: list[bytes]
    released_w: list[int]
    trim_w: list[int]
    held: bytes

    def check_sums(self) -> None:
        sums = [sum_column(column) for column in self.columns]
        zeros = [0] * len(self.level_w)
        points = list(zip(self.column_indexes, self.released_w or zeros, self.trim_w or zeros))
        expected_w = [sums[index] + released - trim for index, released, trim in points]
        require_equal(f"level_w of region {self.region_index}", self.level_w, expected_w)
        offset_count = count_values(self.columns[0])
        for level, (_, released, trim) in zip(self.level_w, points):
            bound = abs(level - released) // 1000 * 700 + 10_000 + 250 * offset_count
            check_range("trim_w", trim, -bound, bound)
        check_range("bit length of held", int.from_bytes(self.held, "little").bit_length(), 0, offset_count)


def _read_term(reader: RecordReader, name: str, point_count: int) -> list[int]:
    values = reader.read_list(lambda: check_range(name, reader.read_i64(), -MAX_TERM_W, MAX_TERM_W))
    require(len(values) in (0, point_count), f"count of {name} is {len(values)}, expected 0 or {point_count}")
    return values


def _read_split(reader: RecordReader, has_terms: bool) -> _Split:
    region_index, level_w = reader.read_i32(), reader.read_list(reader.read_i64)
    column_indexes, columns = reader.read_bytes(), reader.read_list(reader.read_bytes)
    require_equal("count of column_indexes", len(column_indexes), len(level_w))
    check_range("count of columns", len(columns), max(column_indexes, default=0) + 1, len(level_w))
    if not has_terms:
        return _Split(region_index, level_w, column_indexes, columns, [], [], b"")
    released_w, trim_w = _read_term(reader, "released_w", len(level_w)), _read_term(reader, "trim_w", len(level_w))
    return _Split(region_index, level_w, column_indexes, columns, released_w, trim_w, reader.read_bytes())


def _skip_client_sequence(reader: RecordReader) -> None:
    if reader.read_bool("has_sequence"):
        reader.read_id()
        check_range("sequence", reader.read_i64(), 0, 2**63 - 1)


def _skip_at_risk(reader: RecordReader) -> None:
    reader.read_list(lambda: (reader.read_i64(), reader.read_i32(), reader.read_i64()))


def decode_cancellation(entry: Entry) -> CancellationEntry:
    reader = RecordReader(entry.payload)
    result = CancellationEntry(
        reader.read_id(), reader.read_text(), reader.read_hash(), reader.read_i64(), reader.read_id()
    )
    has_terms = entry.header.entry_type == EntryType.CANCELLATION_WITH_SEQUENCE
    _target_index, _stops = reader.read_i64(), reader.read_list(lambda: _read_split(reader, has_terms))
    _skip_at_risk(reader)
    if has_terms:
        _skip_client_sequence(reader)
    reader.require_end()
    return result


def _compute_remainder(offsets_ms: list[int], total_w: list[int], elapsed_ms: int) -> tuple[list[int], list[int]]:
    """Return the offsets and powers of a profile from `elapsed_ms` on."""
    check_range("start_ms - start_at_ms", elapsed_ms, 1, check_offsets(offsets_ms)[-1] - 1)
    k = max(point for point, offset in enumerate(offsets_ms) if offset <= elapsed_ms)
    scaled_change = (total_w[k + 1] - total_w[k]) * (elapsed_ms - offsets_ms[k])
    magnitude = abs(scaled_change) // (offsets_ms[k + 1] - offsets_ms[k])
    first_w = total_w[k] + (magnitude if scaled_change >= 0 else -magnitude)
    return [0, *(offset - elapsed_ms for offset in offsets_ms[k + 1 :])], [first_w, *total_w[k + 1 :]]


def decode_instruction(entry: Entry, last_instruction: list[int]) -> InstructionEntry:
    """Validate an instruction entry. Each region's previous_index comes from `last_instruction`."""
    reader = RecordReader(entry.payload)
    has_terms = entry.header.entry_type == EntryType.INSTRUCTION_WITH_TERMS
    splits: list[_Split] = []

    def read_region() -> RegionProfile:
        splits.append(split := _read_split(reader, has_terms))
        split.check_sums()
        region_index, level_w = split.region_index, split.level_w
        previous_index = last_instruction[region_index] if 0 <= region_index < len(last_instruction) else 0
        return RegionProfile(region_index, previous_index, level_w)

    instruction_id, caller, request_digest = reader.read_id(), reader.read_text(), reader.read_hash()
    issued_at_ms, price, requests_all_regions = reader.read_i64(), reader.read_i64(), reader.read_bool("all_regions")
    start_at_ms = reader.read_i64() if reader.read_bool("has_start") else None
    start_ms = reader.read_i64()
    offsets_ms, total_w = reader.read_list(reader.read_i32), reader.read_list(reader.read_i64)
    regions = reader.read_list(read_region)
    requested_offsets_ms: list[int] = []
    requested_total_w: list[int] = []
    skipped_indexes: list[int] = []
    is_placeholder = False
    is_cease = (offsets_ms, total_w) == ([0, 1000], [0, 0])
    if entry.header.entry_type in SPAN_INSTRUCTION_TYPES:
        requested_offsets_ms, requested_total_w = reader.read_list(reader.read_i32), reader.read_list(reader.read_i64)
        skipped_indexes = reader.read_list(reader.read_i32)
        _skip_at_risk(reader)
        if has_terms:
            _skip_client_sequence(reader)
            is_placeholder = reader.read_bool("is_placeholder")
        require(
            not is_placeholder or (instruction_id.startswith(RESTORE_ID_PREFIX) and not any(total_w)),
            f"a placeholder must have a total_w of 0 and an id that starts with {RESTORE_ID_PREFIX}",
        )
        require_equal("count of requested_total_w", len(requested_total_w), len(requested_offsets_ms))
        is_cease = is_cease and not requested_offsets_ms
        require(is_cease or not skipped_indexes, "only a cease may have skipped_region_indexes")
        require(
            not is_cease or not any(split.released_w or split.trim_w or split.held for split in splits),
            "a cease must have no released_w, trim_w or held",
        )
        elapsed_ms = 0 if start_at_ms is None else start_ms - start_at_ms
        if requested_offsets_ms:
            remainder = _compute_remainder(requested_offsets_ms, requested_total_w, elapsed_ms)
            require_equal("(offsets_ms, total_w)", (offsets_ms, total_w), remainder)
        else:
            require(
                elapsed_ms == 0 or (is_cease and elapsed_ms > 0), f"start_at_ms is {start_at_ms}, expected {start_ms}"
            )
    reader.require_end()
    instruction = Instruction(instruction_id, price, start_ms, offsets_ms, regions)
    require_equal("total_w", total_w, [sum(levels) for levels in zip(*(region.level_w for region in regions))])
    check_range("start_ms", start_ms, entry.header.time_ms, MAX_MS)
    return InstructionEntry(
        instruction,
        request_digest,
        issued_at_ms,
        requests_all_regions,
        start_at_ms,
        caller,
        requested_offsets_ms or offsets_ms,
        requested_total_w or total_w,
        skipped_indexes,
        is_cease,
        is_placeholder,
    )
