"""Counts the readings and applies the market entries of one period: docs/spec/algorithms.md."""

from array import array
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from carried_state import CarriedState
from columns import decode_readings
from encoding import RecordReader
from entries import Entry, EntryType
from errors import require_equal
from registry import Battery, Registry
from schedules import NOT_FIXED, RegionSchedule, build_schedules


class BaselineSegment(NamedTuple):
    start_offset_s: int
    end_offset_s: int
    start_w: int
    end_w: int


@dataclass
class RegionInputs:
    schedule: RegionSchedule = field(default_factory=RegionSchedule)
    attributed_by_second: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    attributed_by_instruction: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    baseline: list[BaselineSegment] = field(default_factory=list)
    prices: tuple[int, int] | None = None
    """The offer price and the bid price."""
    ineligible_j: int = 0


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
        for region_index, schedule in build_schedules(closing_state, registry).items():
            self.regions[region_index].schedule = schedule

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
        instruction = region.schedule.instructions.get(instruction_index)
        if not instruction or instruction.end_ms <= instruction.start_ms:
            return 0, 0
        grace_s = self.ruleset.parameters["attribution_grace_s"]
        start_s, end_s = instruction.start_ms // 1000, (instruction.end_ms + 999) // 1000
        return start_s - grace_s - self.start_s, end_s + grace_s - self.start_s

    def _count_readings(self, entry: Entry) -> None:
        shard, totals = entry.header.journal - 1, self.get_totals()
        shards, region_indexes, battery_count = totals.shards, totals.region_indexes, len(totals.shards)
        batteries, checks_eligibility = self.registry.batteries, self.ruleset.is_version_2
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
            is_eligible = not checks_eligibility or batteries[battery_index].is_eligible(self.start_s + second, energy)
            if not is_eligible:
                region.ineligible_j += energy
            if instruction_index == 0:
                totals.uninstructed_j[battery_index] += energy
            elif is_eligible and start_offset <= second < end_offset:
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
            segments = [
                pair
                for pair in reader.read_list(read_segment)
                if entry.header.index < self.regions[pair[0]].schedule.fixing_index
            ]
            if precedes_period:
                for region, _ in segments:
                    self.regions[region].baseline.clear()
                for region, segment in segments:
                    self.regions[region].baseline.append(segment)
        elif entry.header.entry_type == EntryType.BID_OFFER_PRICES:
            for region, offer_price, bid_price in reader.read_list(read_prices):
                inputs = self.regions[region]
                fixing_index = inputs.schedule.fixing_index
                is_missing = inputs.prices is None and fixing_index != NOT_FIXED
                if entry.header.index < fixing_index and (precedes_period or is_missing):
                    inputs.prices = offer_price, bid_price
        else:
            self.system_price = reader.read_i64()
        reader.require_end()
