"""The state that a seal carries into later periods: docs/spec/seals.md."""

import struct
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise

from encoding import ZERO_HASH, RecordReader, check_range, compute_hash, encode_integers
from entries import INFINITE_MS, EntryType, Header, Instruction, InstructionEntry, RegionProfile, Seal
from errors import require
from spans import OpenSpans, Replacement, Span, SpanCut, read_cut, read_span, read_span_group

RETENTION_SECONDS = 120
SPAN_LAYOUT_MARKER = -2
GROUPED_LAYOUT_MARKER = -3
MIN_GROUPED_SPAN_COUNT = 4096


@dataclass(frozen=True)
class EarlyRange:
    seal_number: int


@dataclass(frozen=True)
class SpanChanges:
    ended: list[Span] = field(default_factory=list)
    displaced: list[Span] = field(default_factory=list)
    cuts: list[SpanCut] = field(default_factory=list)


def _encode_list(items: Sequence[Span | SpanCut]) -> bytes:
    return struct.pack("<i", len(items)) + b"".join(item.encode() for item in items)


def create_spans(entry_index: int, instruction: Instruction, is_cease: bool = False) -> list[Span]:
    """Return the whole span of an instruction in each of its regions."""
    head = (
        entry_index,
        instruction.instruction_id,
        instruction.price,
        is_cease,
        instruction.start_ms,
        instruction.offsets_ms,
    )
    return [
        Span(*head, region.region_index, region.level_w, instruction.start_ms, instruction.end_ms)
        for region in instruction.regions
    ]


@dataclass(frozen=True)
class CarriedInput:
    entry_index: int
    last_period: int
    content: Instruction | EarlyRange | SpanChanges

    def encode(self) -> bytes:
        content = self.content
        if isinstance(content, EarlyRange):
            return struct.pack("<qqBq", self.entry_index, self.last_period, 1, content.seal_number)
        if isinstance(content, SpanChanges):
            head = struct.pack("<qqB", self.entry_index, self.last_period, 2)
            return head + _encode_list(content.ended) + _encode_list(content.displaced) + _encode_list(content.cuts)
        parts = [
            struct.pack("<qqBi", self.entry_index, self.last_period, 0, len(content.instruction_id)),
            content.instruction_id.encode(),
            struct.pack("<qq", content.price, content.start_ms),
            encode_integers("i", content.offsets_ms),
            struct.pack("<i", len(content.regions)),
        ]
        for region in content.regions:
            parts.append(struct.pack("<iq", region.region_index, region.previous_index))
            parts.append(encode_integers("q", region.level_w))
        return b"".join(parts)


@dataclass
class CarriedState:
    period_seconds: int = 0
    registry_digest: bytes = ZERO_HASH
    last_instruction: list[int] = field(default_factory=list)
    inputs: list[CarriedInput] = field(default_factory=list)
    span_rulesets: dict[int, bool] = field(default_factory=dict)
    """By the effective period of each version 2 ruleset, whether it bills displaced spans."""
    last_cut_ms: int = 0
    open_spans: OpenSpans = field(default_factory=OpenSpans)
    last_instruction_period: int = -1
    """The greatest last_period of the instruction inputs."""

    def _compute_last_period(self, end_ms: int) -> int:
        return (end_ms // 1000 + RETENTION_SECONDS) // self.period_seconds

    def _compute_period(self, time_ms: int) -> int:
        return time_ms // (1000 * self.period_seconds)

    def has_span_rule(self, time_ms: int) -> bool:
        return bool(self.span_rulesets) and self._compute_period(time_ms) >= min(self.span_rulesets)

    def _list_billed_parts(self, displaced: list[Span]) -> list[Span]:
        periods, period_ms = sorted(self.span_rulesets), 1000 * self.period_seconds
        intervals = [
            (first * period_ms, end * period_ms)
            for first, end in pairwise([*periods, INFINITE_MS])
            if self.span_rulesets[first]
        ]
        return [
            replace(span, start_ms=max(span.start_ms, start_ms), end_ms=min(span.end_ms, end_ms))
            for span in displaced
            for start_ms, end_ms in intervals
            if span.overlaps(start_ms, end_ms)
        ]

    def apply_cut(self, entry_index: int, cut: SpanCut, bills_displaced: bool = True) -> None:
        self.last_cut_ms = cut.time_ms
        changes: defaultdict[int, SpanChanges] = defaultdict(SpanChanges)
        ended, displaced = self.open_spans.apply_cut(cut)
        for span in ended:
            changes[self._compute_last_period(span.end_ms)].ended.append(span)
        for span in self._list_billed_parts(displaced if bills_displaced else []):
            changes[self._compute_last_period(span.end_ms)].displaced.append(span)
        if self.last_instruction_period >= self._compute_period(cut.time_ms):
            changes[self.last_instruction_period].cuts.append(cut)
        self.inputs += [CarriedInput(entry_index, period, changes[period]) for period in sorted(changes)]

    def add_instruction(self, header: Header, entry: InstructionEntry) -> None:
        instruction, entry_index = entry.instruction, header.index
        if self.has_span_rule(header.time_ms):
            keeps_bookings = header.entry_type != EntryType.INSTRUCTION and not entry.is_cease
            end_ms = instruction.end_ms if keeps_bookings else INFINITE_MS
            region_indexes = [region.region_index for region in instruction.regions]
            cut = Replacement(header.time_ms, instruction.start_ms, end_ms, region_indexes)
            self.apply_cut(entry_index, cut, header.entry_type == EntryType.INSTRUCTION or not entry.is_restore_cease)
            for span in create_spans(entry_index, instruction, entry.is_cease or entry.is_placeholder):
                self.open_spans.add_span(span)
            return
        last_period = self._compute_last_period(instruction.end_ms)
        self.last_instruction_period = max(self.last_instruction_period, last_period)
        self.inputs.append(CarriedInput(entry_index, last_period, instruction))
        for region in instruction.regions:
            self.last_instruction += [0] * (region.region_index + 1 - len(self.last_instruction))
            self.last_instruction[region.region_index] = entry_index

    def add_early_ranges(self, seal: Seal) -> None:
        for period in seal.periods:
            if period > seal.last_closed_period:
                self.inputs.append(CarriedInput(seal.header.index, period, EarlyRange(seal.number)))

    def close_periods(self, last_closed_period: int) -> "CarriedState":
        """Return a copy without the inputs that no period after `last_closed_period` needs."""
        spans = [
            span for span in self.open_spans.list_spans() if self._compute_last_period(span.end_ms) > last_closed_period
        ]
        inputs = [item for item in self.inputs if item.last_period > last_closed_period]
        return replace(self, inputs=inputs, open_spans=OpenSpans(spans))

    def _encode_span_state(self) -> bytes:
        return (
            struct.pack("<i", len(self.span_rulesets))
            + b"".join(struct.pack("<q?", *ruleset) for ruleset in sorted(self.span_rulesets.items()))
            + struct.pack("<q", self.last_cut_ms)
            + _encode_list(self.open_spans.list_spans())
        )

    def compute_digest(self) -> bytes:
        chains: dict[int, bytes] = {}
        for item in self.inputs:
            chains[item.last_period] = compute_hash(chains.get(item.last_period, ZERO_HASH) + item.encode())
        return compute_hash(
            struct.pack("<i32s", self.period_seconds, self.registry_digest)
            + encode_integers("q", self.last_instruction)
            + struct.pack("<i", len(chains))
            + b"".join(struct.pack("<q32s", *chain) for chain in sorted(chains.items()))
            + (self._encode_span_state() if self.span_rulesets else b"")
        )


def decode_carried_state(content: bytes) -> CarriedState:
    reader = RecordReader(content)

    def read_region() -> RegionProfile:
        return RegionProfile(reader.read_i32(), reader.read_i64(), reader.read_list(reader.read_i64))

    def read_spans() -> list[Span]:
        if first_value == GROUPED_LAYOUT_MARKER:
            return [span for group in reader.read_list(lambda: read_span_group(reader)) for span in group]
        return reader.read_list(lambda: read_span(reader))

    def read_content() -> Instruction | EarlyRange | SpanChanges:
        kind = check_range("kind", reader.read_byte(), 0, 2)
        if kind == 2:
            return SpanChanges(read_spans(), read_spans(), reader.read_list(lambda: read_cut(reader)))
        if kind == 1:
            return EarlyRange(reader.read_i64())
        instruction_id, price, start_ms = reader.read_id(), reader.read_i64(), reader.read_i64()
        offsets_ms = reader.read_list(reader.read_i32)
        return Instruction(instruction_id, price, start_ms, offsets_ms, reader.read_list(read_region))

    first_value = reader.read_i32()
    has_spans = first_value in (SPAN_LAYOUT_MARKER, GROUPED_LAYOUT_MARKER)
    period_seconds = check_range("period_seconds", reader.read_i32(), 1, 2**31 - 1) if has_spans else first_value
    state = CarriedState(period_seconds, reader.read_hash(), reader.read_list(reader.read_i64))
    state.inputs = reader.read_list(lambda: CarriedInput(reader.read_i64(), reader.read_i64(), read_content()))
    state.last_instruction_period = max(
        (item.last_period for item in state.inputs if isinstance(item.content, Instruction)), default=-1
    )
    if has_spans:
        rulesets = reader.read_list(lambda: (reader.read_i64(), reader.read_bool("bills_displaced")))
        require(
            rulesets and all(lower[0] < upper[0] for lower, upper in pairwise(rulesets)),
            "rulesets is empty or does not ascend",
        )
        state.span_rulesets, state.last_cut_ms = dict(rulesets), reader.read_i64()
        spans = reader.read_list(lambda: read_span(reader))
        for first, second in pairwise(spans):
            require(
                (first.region_index, first.end_ms) <= (second.region_index, second.start_ms), "open_spans do not ascend"
            )
        state.open_spans = OpenSpans(spans)
    reader.require_end()
    if first_value == GROUPED_LAYOUT_MARKER:
        changes = (item.content for item in state.inputs if isinstance(item.content, SpanChanges))
        span_count = sum(len(change.ended) + len(change.displaced) for change in changes)
        check_range("count of grouped spans", span_count, MIN_GROUPED_SPAN_COUNT, 2**31 - 1)
    for lower, upper in pairwise((item.entry_index, item.last_period) for item in state.inputs):
        require(lower < upper, f"inputs do not ascend: {upper} follows {lower}")
    return state
