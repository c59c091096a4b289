"""The instructions of each region in one period: docs/spec/algorithms.md."""

from collections import defaultdict
from dataclasses import dataclass, field, replace

from carried_state import CarriedState, SpanChanges, create_spans
from encoding import check_range
from entries import INFINITE_MS, Instruction
from errors import require
from registry import Registry
from spans import OpenSpans, Span

NOT_DISPLACED = 0
NOT_FIXED = 2**63 - 1


@dataclass
class RegionSchedule:
    instructions: dict[int, Span] = field(default_factory=dict)
    """By ascending entry index, the span in force. Under version 1 it may be empty."""
    indexes_with_expired_successor: set[int] = field(default_factory=set)
    """Under version 1, the entry indexes of the instructions that have an expired successor."""
    accepted_spans: list[tuple[Span, int]] = field(default_factory=list)
    """From gb-balancing/2 and pay-as-instructed/4 on, each billed span and the index of the entry that displaced it."""
    fixing_index: int = NOT_FIXED


def _build_version_1(state: CarriedState, region_count: int) -> defaultdict[int, RegionSchedule]:
    check_range("count of last_instruction", len(state.last_instruction), 0, region_count)
    schedules: defaultdict[int, RegionSchedule] = defaultdict(RegionSchedule)
    linked_indexes = dict(enumerate(state.last_instruction))
    replacement_times_ms: dict[int, int] = {}
    for item in reversed(state.inputs):
        if not isinstance(item.content, Instruction):
            continue
        for profile, span in zip(item.content.regions, create_spans(item.entry_index, item.content)):
            region = check_range("region_index", span.region_index, 0, region_count - 1)
            if linked_indexes.get(region, 0) != item.entry_index:
                schedules[region].indexes_with_expired_successor.add(item.entry_index)
                replacement_times_ms[region] = 0
            replacement_ms = replacement_times_ms.get(region, INFINITE_MS)
            schedules[region].instructions[item.entry_index] = replace(span, end_ms=min(span.end_ms, replacement_ms))
            linked_indexes[region] = profile.previous_index
            replacement_times_ms[region] = min(replacement_ms, span.start_ms)
    return schedules


def _build_version_2(
    state: CarriedState, registry: Registry, earlier_spans: OpenSpans
) -> defaultdict[int, RegionSchedule]:
    schedules: defaultdict[int, RegionSchedule] = defaultdict(RegionSchedule)
    start_ms, end_ms = (1000 * state.period_seconds * period for period in (registry.period, registry.period + 1))
    ruleset = registry.get_ruleset()

    def add_spans(spans: list[Span], displacing_index: int, fixes_inputs: bool) -> None:
        for span in spans:
            schedule = schedules[check_range("region_index", span.region_index, 0, len(registry.region_ids) - 1)]
            if displacing_index == NOT_DISPLACED:
                require(span.entry_index not in schedule.instructions, f"instruction {span.entry_index} has two spans")
                schedule.instructions[span.entry_index] = span
            if ruleset.has_baseline_rule:
                is_billed = fixes_inputs and (ruleset.is_gb_balancing or displacing_index == NOT_DISPLACED)
            else:
                is_billed = ruleset.is_gb_balancing
            if is_billed and not span.is_cease and span.overlaps(start_ms, end_ms):
                schedule.accepted_spans.append((span, displacing_index))
                if fixes_inputs:
                    schedule.fixing_index = min(schedule.fixing_index, span.entry_index)

    for item in state.inputs:
        if isinstance(item.content, SpanChanges):
            add_spans(item.content.ended, NOT_DISPLACED, fixes_inputs=True)
            add_spans(item.content.displaced, item.entry_index, fixes_inputs=True)
            for cut in item.content.cuts:
                ended, displaced = earlier_spans.apply_cut(cut)
                add_spans(ended, NOT_DISPLACED, fixes_inputs=False)
                add_spans(displaced, item.entry_index, fixes_inputs=False)
    add_spans(state.open_spans.list_spans(), NOT_DISPLACED, fixes_inputs=True)
    add_spans(earlier_spans.list_spans(), NOT_DISPLACED, fixes_inputs=False)
    return schedules


def build_schedules(state: CarriedState, registry: Registry) -> defaultdict[int, RegionSchedule]:
    """Return the schedules by region index, from a closing state."""
    schedules = _build_version_1(state, len(registry.region_ids))
    if registry.get_ruleset().is_version_2:
        spans = (span for schedule in schedules.values() for span in reversed(schedule.instructions.values()))
        schedules = _build_version_2(state, registry, OpenSpans(span for span in spans if span.start_ms < span.end_ms))
    for schedule in schedules.values():
        schedule.instructions = dict(sorted(schedule.instructions.items()))
        schedule.accepted_spans.sort(key=lambda pair: pair[0].entry_index)
    return schedules
