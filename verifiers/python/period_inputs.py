"""Counts the readings and applies the market entries of one period: docs/spec/algorithms.md."""

from array import array
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from carried_state import CarriedState
from columns import decode_readings
from encoding import RecordReader, check_range
from entries import Entry, EntryType, Instruction
from errors import require_equal
from registry import Battery, Registry


@dataclass(frozen=True)
class RegionInstruction:
    """An instruction in one region. It is in force during [start_ms, in_force_end_ms)."""

    instruction_id: str
    entry_index: int
    price: int
    start_ms: int
    in_force_end_ms: int
    points: list[tuple[int, int]]
    """Unix milliseconds and watts."""
    has_expired_successor: bool

    def is_in_force(self, start_ms: int, end_ms: int) -> bool:
        return start_ms < self.in_force_end_ms and self.start_ms < end_ms and self.start_ms < self.in_force_end_ms


class BaselineSegment(NamedTuple):
    start_offset_s: int
    end_offset_s: int
    start_w: int
    end_w: int


@dataclass
class RegionInputs:
    instructions: dict[int, RegionInstruction] = field(default_factory=dict)
    """By ascending entry index."""
    attributed_by_second: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    attributed_by_instruction: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    baseline: list[BaselineSegment] = field(default_factory=list)
    offer_price: int = 0
    bid_price: int = 0


class FleetTotals:
    """One array for each quantity, by battery index. An object for each battery would cost cache misses."""

    def __init__(self, period_seconds: int) -> None:
        self.shards, self.region_indexes, self.reading_counts = array("i"), array("i"), array("i")
        self.metered_j, self.uninstructed_j, self.invalid_reference_j = array("q"), array("q"), array("q")
        self.counted_masks = [bytearray() for _ in range(0, period_seconds, 8)]
        """Bit `second % 8` of `counted_masks[second // 8][battery]` is set if that reading is counted."""

    def add_batteries(self, batteries: list[Battery]) -> None:
        self.shards.extend(battery.shard for battery in batteries)
        self.region_indexes.extend(battery.region_index for battery in batteries)
        zeros = bytes(len(batteries))
        for totals in (self.reading_counts, self.metered_j, self.uninstructed_j, self.invalid_reference_j):
            totals.extend(zeros)
        for masks in self.counted_masks:
            masks.extend(zeros)


class PeriodInputs:
    """Accumulates the entries of a period, so that each revision reads only the new ones."""

    def __init__(self, registry: Registry, closing_state: CarriedState) -> None:
        self.registry = registry
        self.ruleset = registry.get_ruleset()
        self.period_seconds = registry.genesis.period_seconds
        self.start_s = registry.period * self.period_seconds
        self.regions: defaultdict[int, RegionInputs] = defaultdict(RegionInputs)
        self._totals = FleetTotals(self.period_seconds)
        self.duplicate_count = 0
        self.system_price: int | None = None
        self._add_instructions(closing_state)

    def _add_instructions(self, state: CarriedState) -> None:
        region_count = len(self.registry.region_ids)
        check_range("count of last_instruction", len(state.last_instruction), 0, region_count)
        linked_indexes = dict(enumerate(state.last_instruction))
        replacement_times_ms: dict[int, int] = {}
        for item in reversed(state.inputs):
            instruction = item.content
            if not isinstance(instruction, Instruction):
                continue
            times_ms = [instruction.start_ms + offset for offset in instruction.offsets_ms]
            for profile in instruction.regions:
                region = check_range("region_index", profile.region_index, 0, region_count - 1)
                has_expired_successor = linked_indexes.get(region, 0) != item.entry_index
                replacement_ms = 0 if has_expired_successor else replacement_times_ms.get(region, 2**63)
                self.regions[region].instructions[item.entry_index] = RegionInstruction(
                    instruction.instruction_id,
                    item.entry_index,
                    instruction.price,
                    instruction.start_ms,
                    min(instruction.end_ms, replacement_ms),
                    list(zip(times_ms, profile.level_w)),
                    has_expired_successor,
                )
                linked_indexes[region] = profile.previous_index
                replacement_times_ms[region] = min(replacement_ms, instruction.start_ms)
        for inputs in self.regions.values():
            inputs.instructions = dict(reversed(inputs.instructions.items()))

    def get_totals(self) -> FleetTotals:
        """Return the totals, extended to the batteries enrolled since. No battery moves in a closed period."""
        if new_batteries := self.registry.batteries[len(self._totals.shards) :]:
            self._totals.add_batteries(new_batteries)
        return self._totals

    def apply_entry(self, entry: Entry) -> None:
        if entry.header.entry_type == EntryType.READING_BATCH:
            self._count_readings(entry)
        else:
            self._apply_market_entry(entry)

    def _find_attributed_offsets(self, region: RegionInputs, instruction_index: int) -> tuple[int, int]:
        """Return the start and end of the second offsets whose readings are attributed to an instruction."""
        instruction = region.instructions.get(instruction_index)
        if not instruction or instruction.in_force_end_ms <= instruction.start_ms:
            return 0, 0
        grace_s = self.ruleset.parameters["attribution_grace_s"]
        start_s, end_s = instruction.start_ms // 1000, (instruction.in_force_end_ms + 999) // 1000
        return start_s - grace_s - self.start_s, end_s + grace_s - self.start_s

    def _count_readings(self, entry: Entry) -> None:
        shard, totals = entry.header.journal - 1, self.get_totals()
        shards, region_indexes, battery_count = totals.shards, totals.region_indexes, len(totals.shards)
        current_region = current_instruction = -1
        for battery_index, second, energy, instruction_index in decode_readings(entry.payload, self.period_seconds):
            if battery_index >= battery_count or shards[battery_index] != shard:
                battery = self.registry.get_battery(battery_index)
                require_equal(f"shard of battery {battery.battery_id}", battery.shard, shard)
            if region_indexes[battery_index] != current_region or instruction_index != current_instruction:
                current_region, current_instruction = region_indexes[battery_index], instruction_index
                region = self.regions[current_region]
                start_offset, end_offset = self._find_attributed_offsets(region, instruction_index)
            masks, bit = totals.counted_masks[second >> 3], 1 << (second & 7)
            if masks[battery_index] & bit:
                self.duplicate_count += 1
                continue
            masks[battery_index] |= bit
            totals.reading_counts[battery_index] += 1
            totals.metered_j[battery_index] += energy
            if instruction_index == 0:
                totals.uninstructed_j[battery_index] += energy
            elif start_offset <= second < end_offset:
                region.attributed_by_second[second] += energy
                region.attributed_by_instruction[instruction_index] += energy
            else:
                totals.invalid_reference_j[battery_index] += energy

    def _apply_market_entry(self, entry: Entry) -> None:
        reader = RecordReader(entry.payload)
        _caller = reader.read_text()
        require_equal("period", reader.read_i64(), entry.header.period)
        precedes_period = entry.header.time_ms < 1000 * self.start_s

        def read_segment() -> tuple[int, BaselineSegment]:
            region = reader.read_i32()
            return region, BaselineSegment(reader.read_i32(), reader.read_i32(), reader.read_i64(), reader.read_i64())

        def read_prices() -> tuple[int, int, int]:
            return reader.read_i32(), reader.read_i64(), reader.read_i64()

        if entry.header.entry_type == EntryType.BASELINE:
            segments = reader.read_list(read_segment)
            if precedes_period:
                for region, _ in segments:
                    self.regions[region].baseline.clear()
                for region, segment in segments:
                    self.regions[region].baseline.append(segment)
        elif entry.header.entry_type == EntryType.BID_OFFER_PRICES:
            for region, offer_price, bid_price in reader.read_list(read_prices):
                if precedes_period:
                    self.regions[region].offer_price, self.regions[region].bid_price = offer_price, bid_price
        else:
            self.system_price = reader.read_i64()
        reader.require_end()
