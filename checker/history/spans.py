"""Models of the span rule (docs/spec/entries.md) and of each region's newest split (docs/spec/setpoints.md)."""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, field, replace

from .journal import Journal, JournalInstruction, Split, interpolate_power


@dataclass(frozen=True)
class Span:
    """[start_ms, end_ms) of instruction_index in region_id. cut_by is the last entry that shortened it, or 0."""

    instruction_index: int
    region_id: str
    start_ms: int
    end_ms: int
    cut_by: int = 0

    def is_empty(self) -> bool:
        return self.end_ms <= self.start_ms


@dataclass
class SpanModel:
    # By (instruction index, region_id): the span after each entry that changed it, as (entry index, span).
    versions: dict[tuple[int, str], list[tuple[int, Span]]] = field(default_factory=dict)
    # By the index of the entry that displaced them.
    displaced: dict[int, list[Span]] = field(default_factory=lambda: defaultdict(list))
    region_keys: dict[str, list[tuple[int, str]]] = field(default_factory=lambda: defaultdict(list))

    def get_span(self, key: tuple[int, str], index: float = math.inf) -> Span:
        """Returns the span of key after the entry index."""
        return [span for entry_index, span in self.versions[key] if entry_index <= index][-1]

    def get_region_spans(self, region_id: str, index: float = math.inf) -> list[Span]:
        """Returns the non-empty spans of region_id after the entry index, in order of time."""
        spans = (self.get_span(key, index) for key in self.region_keys[region_id] if key[0] <= index)
        return sorted((span for span in spans if not span.is_empty()), key=lambda span: span.start_ms)


def cut_span(span: Span, entry: JournalInstruction) -> tuple[Span, Span]:
    """Returns what remains of span after entry, and the displaced part. Either may be empty."""
    start_ms = entry.time_ms if entry.target_id else entry.start_ms
    is_unbounded = entry.target_id or entry.is_cease()
    end_ms = math.inf if is_unbounded else entry.get_end_ms()
    if span.start_ms <= entry.time_ms or span.start_ms < start_ms:
        return replace(span, end_ms=min(span.end_ms, start_ms)), replace(span, start_ms=max(span.start_ms, start_ms))
    boundary_ms = int(max(span.start_ms, min(span.end_ms, end_ms)))
    return replace(span, start_ms=boundary_ms), replace(span, end_ms=boundary_ms)


def compute_spans(journal: Journal) -> SpanModel:
    model = SpanModel()
    open_spans: dict[str, list[Span]] = defaultdict(list)
    instruction_ids = {entry.index: entry.instruction_id for entry in journal.instructions}
    for entry in journal.instructions:
        for region_id in list(open_spans) if entry.target_id else entry.region_ids:
            remaining_spans = []
            for span in open_spans[region_id]:
                if entry.target_id in ("", instruction_ids[span.instruction_index]):
                    remainder, displaced = cut_span(span, entry)
                    if not displaced.is_empty():
                        span = replace(remainder, cut_by=entry.index)
                        model.versions[span.instruction_index, region_id].append((entry.index, span))
                        model.displaced[entry.index].append(replace(displaced, cut_by=entry.index))
                if not span.is_empty() and span.end_ms > entry.time_ms:
                    remaining_spans.append(span)
            if not entry.target_id:
                remaining_spans.append(Span(entry.index, region_id, entry.start_ms, entry.get_end_ms()))
                model.versions[entry.index, region_id] = [(entry.index, remaining_spans[-1])]
                model.region_keys[region_id].append((entry.index, region_id))
            open_spans[region_id] = remaining_spans
    return model


@dataclass(frozen=True)
class Assignment:
    """What the journal tells one battery to do. changed_at_ms is the time of the split or move that decided it."""

    power_w: float = 0
    setpoint_index: int = 0
    instruction_index: int = 0
    region_id: str = ""
    changed_at_ms: int = 0
    is_held: bool = False


class SplitTimeline:
    """The splits that replace each other in each region, which are all but the provisional ones."""

    def __init__(self, journal: Journal) -> None:
        self.journal = journal
        self.indexes: dict[str, list[int]] = defaultdict(list)
        for (index, region_id), split in journal.splits.items():
            if split.kind != "provisional":
                self.indexes[region_id].append(index)

    def get_newest_split(self, region_id: str, index: int) -> tuple[int, Split | None]:
        """Returns the entry index and the content of the newest split of region_id at the entry index."""
        count = bisect_right(self.indexes[region_id], index)
        split_index = self.indexes[region_id][count - 1] if count else 0
        return split_index, self.journal.splits.get((split_index, region_id))

    def get_next_index(self, region_id: str, index: int) -> int | None:
        count = bisect_right(self.indexes[region_id], index)
        return self.indexes[region_id][count] if count < len(self.indexes[region_id]) else None

    def get_assignment(self, battery_id: str, time_ms: int) -> Assignment:
        index, registration = self.journal.get_index_at(time_ms), self.journal.registry[battery_id]
        placement = registration.get_placement(index)
        if placement is None:
            last_index = min(registration.placements[-1].end_index, index)
            return Assignment(changed_at_ms=self.journal.times_ms[int(last_index) - 1])
        split_index, split = self.get_newest_split(placement.region_id, index)
        if split is None:
            return Assignment(region_id=placement.region_id, changed_at_ms=placement.first_time_ms)
        power_w = float(interpolate_power(split.get_battery_profile(placement.offset), time_ms - split.start_ms))
        changed_at_ms = max(split.time_ms, placement.first_time_ms)
        is_held = split.is_held(placement.offset) and 0 <= time_ms - split.start_ms < split.offsets_ms[-1]
        return Assignment(power_w, split_index, split.instruction_index, placement.region_id, changed_at_ms, is_held)
