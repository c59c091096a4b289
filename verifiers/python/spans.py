"""Spans, and the entries that cut them: docs/spec/entries.md and seals.md."""

import struct
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace

from encoding import RecordReader, check_range, encode_integers, encode_text
from entries import MAX_MS, check_offsets
from errors import require_equal


@dataclass(frozen=True, slots=True)
class Span:
    """The part [start_ms, end_ms) of one instruction in one region."""

    entry_index: int
    instruction_id: str
    price: int
    is_cease: bool
    profile_start_ms: int
    offsets_ms: list[int]
    region_index: int
    level_w: list[int]
    start_ms: int
    end_ms: int

    @property
    def points(self) -> list[tuple[int, int]]:
        """Unix milliseconds and watts."""
        return [(self.profile_start_ms + offset, level) for offset, level in zip(self.offsets_ms, self.level_w)]

    def overlaps(self, start_ms: int, end_ms: int) -> bool:
        return max(start_ms, self.start_ms) < min(end_ms, self.end_ms)

    def encode(self) -> bytes:
        return (
            struct.pack("<q", self.entry_index)
            + encode_text(self.instruction_id)
            + struct.pack("<q?q", self.price, self.is_cease, self.profile_start_ms)
            + encode_integers("i", self.offsets_ms)
            + struct.pack("<i", self.region_index)
            + encode_integers("q", self.level_w)
            + struct.pack("<qq", self.start_ms, self.end_ms)
        )


def read_span(reader: RecordReader) -> Span:
    span = Span(
        reader.read_i64(),
        reader.read_id(),
        reader.read_i64(),
        reader.read_bool("is_cease"),
        check_range("profile_start_ms", reader.read_i64(), 0, MAX_MS),
        check_offsets(reader.read_list(reader.read_i32)),
        check_range("region_index", reader.read_i32(), 0, 2**20 - 1),
        reader.read_list(reader.read_i64),
        reader.read_i64(),
        reader.read_i64(),
    )
    require_equal("count of level_w", len(span.level_w), len(span.offsets_ms))
    profile_end_ms = span.profile_start_ms + span.offsets_ms[-1]
    check_range("start_ms of a span", span.start_ms, span.profile_start_ms, profile_end_ms)
    check_range("end_ms of a span", span.end_ms, span.start_ms + 1, profile_end_ms)
    return span


def read_span_group(reader: RecordReader) -> list[Span]:
    first = read_span(reader)

    def read_member() -> Span:
        region_index = check_range("region_index", reader.read_i32(), 0, 2**20 - 1)
        level_w = reader.read_list(reader.read_i64)
        require_equal("count of level_w", len(level_w), len(first.offsets_ms))
        return replace(first, region_index=region_index, level_w=level_w)

    return [first, *reader.read_list(read_member)]


@dataclass(frozen=True)
class Replacement:
    time_ms: int
    start_ms: int
    end_ms: int
    region_indexes: list[int]

    def encode(self) -> bytes:
        return struct.pack("<Bqqq", 0, self.time_ms, self.start_ms, self.end_ms) + encode_integers(
            "i", self.region_indexes
        )

    def find_displaced_part(self, span: Span) -> tuple[int, int]:
        can_resume = span.start_ms > self.time_ms and span.start_ms >= self.start_ms
        return max(span.start_ms, self.start_ms), min(span.end_ms, self.end_ms) if can_resume else span.end_ms


@dataclass(frozen=True)
class Removal:
    time_ms: int
    target_id: str

    def encode(self) -> bytes:
        return struct.pack("<Bq", 1, self.time_ms) + encode_text(self.target_id)

    def find_displaced_part(self, span: Span) -> tuple[int, int]:
        return (max(span.start_ms, self.time_ms), span.end_ms) if span.instruction_id == self.target_id else (0, 0)


SpanCut = Replacement | Removal


def read_cut(reader: RecordReader) -> SpanCut:
    if check_range("kind of a cut", reader.read_byte(), 0, 1) == 1:
        return Removal(reader.read_i64(), reader.read_id())
    cut = Replacement(reader.read_i64(), reader.read_i64(), reader.read_i64(), reader.read_list(reader.read_i32))
    check_range("start_ms of a cut", cut.start_ms, cut.time_ms, cut.end_ms - 1)
    return cut


class OpenSpans:
    """The spans that a later entry may still cut. Those of one region are disjoint and ascend."""

    def __init__(self, spans: Iterable[Span] = ()) -> None:
        self._spans_by_region: defaultdict[int, list[Span]] = defaultdict(list)
        for span in spans:
            self.add_span(span)

    def list_spans(self) -> list[Span]:
        return [span for _, spans in sorted(self._spans_by_region.items()) for span in spans]

    def add_span(self, span: Span) -> None:
        spans = self._spans_by_region[span.region_index]
        spans.insert(bisect_right(spans, span.start_ms, key=lambda other: other.start_ms), span)

    def apply_cut(self, cut: SpanCut) -> tuple[list[Span], list[Span]]:
        """Remove and return the spans that have ended, and the parts that `cut` displaces."""
        ended, displaced = [], []
        is_replacement = isinstance(cut, Replacement)
        for region in cut.region_indexes if isinstance(cut, Replacement) else sorted(self._spans_by_region):
            remaining = []
            for span in self._spans_by_region[region]:
                start_ms, end_ms = cut.find_displaced_part(span)
                rest = span
                if start_ms < end_ms:
                    displaced.append(replace(span, start_ms=start_ms, end_ms=end_ms))
                    rest = (
                        replace(span, end_ms=start_ms) if start_ms > span.start_ms else replace(span, start_ms=end_ms)
                    )
                if rest.start_ms == rest.end_ms:
                    continue
                if is_replacement and rest.end_ms <= cut.time_ms:
                    ended.append(rest)
                else:
                    remaining.append(rest)
            self._spans_by_region[region] = remaining
        return ended, displaced
