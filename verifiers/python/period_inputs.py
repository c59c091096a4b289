"""Counts the readings of one period: docs/spec/algorithms.md."""

import copy
from array import array
from collections import defaultdict
from dataclasses import dataclass, field

from assessments import AssessmentSums, RegionPlan
from carried_state import CarriedState
from columns import decode_readings
from entries import Entry
from errors import require_equal
from market import Market, RegionMarket
from meter_corrections import MeterCorrections
from registry import METER_STEP_J, Battery, Registry
from schedules import RegionSchedule, build_schedules


@dataclass
class RegionInputs:
    schedule: RegionSchedule
    market: RegionMarket
    plan: RegionPlan | None
    """Present under the baseline rule."""
    attributed_by_second: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    attributed_by_instruction: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))
    ineligible_j: int = 0


class FleetTotals:
    """One array for each quantity, by battery index. An object for each battery would cost cache misses."""

    def __init__(self, period_seconds: int) -> None:
        self.shards, self.region_indexes, self.reading_counts = array("i"), array("i"), array("i")
        self.metered_j, self.uninstructed_j, self.invalid_reference_j = array("q"), array("q"), array("q")
        self.attributed_counts = array("i")
        self.counted_masks = [bytearray() for _ in range(0, period_seconds, 8)]
        """Bit `second % 8` of `counted_masks[second // 8][battery]` is set if that reading is counted."""

    def add_batteries(self, batteries: list[Battery]) -> None:
        self.shards.extend(battery.shard for battery in batteries)
        self.region_indexes.extend(battery.region_index for battery in batteries)
        zeros = bytes(len(batteries))
        for totals in (self.reading_counts, self.metered_j, self.uninstructed_j, self.invalid_reference_j):
            totals.extend(zeros)
        self.attributed_counts.extend(zeros)
        for masks in self.counted_masks:
            masks.extend(zeros)


class PeriodInputs:
    """Accumulates the entries of a period, so that each revision reads only the new ones.

    A revision's market entries must be applied before its readings, because a baseline decides how they are summed.
    """

    def __init__(self, registry: Registry, closing_state: CarriedState) -> None:
        self.registry = registry
        self.ruleset = registry.get_ruleset()
        self.period_seconds = registry.genesis.period_seconds
        self.start_s = registry.period * self.period_seconds
        self._schedules = build_schedules(closing_state, registry)
        self.market = Market(self.start_s, self.period_seconds, self.ruleset, self._schedules)
        self.corrections = MeterCorrections([], registry)
        self._clear_readings()

    def _clear_readings(self) -> None:
        self._regions: dict[int, RegionInputs] = {}
        self._totals = FleetTotals(self.period_seconds)
        self.assessment_sums = AssessmentSums()
        self._early_readings: dict[tuple[int, int], tuple[int, int, int]] = {}
        """By battery and second, the shard, energy and instruction index of each counted early reading."""
        self.duplicate_count = 0

    def copy_without_readings(self, corrections: MeterCorrections) -> "PeriodInputs":
        inputs = copy.copy(self)
        inputs.corrections = corrections
        inputs._clear_readings()
        return inputs

    @property
    def ranks_readings_by_time(self) -> bool:
        return self.ruleset.has_own_use_rule and self.registry.is_rebalanced

    def get_region(self, region_index: int) -> RegionInputs:
        if region_index not in self._regions:
            schedule, market = self._schedules[region_index], self.market.regions[region_index]
            plan = RegionPlan(self.registry, schedule, market) if self.ruleset.has_baseline_rule else None
            self._regions[region_index] = RegionInputs(schedule, market, plan)
        return self._regions[region_index]

    def get_totals(self) -> FleetTotals:
        """Return the totals, extended to the batteries enrolled since. No battery moves in a closed period."""
        if new_batteries := self.registry.batteries[len(self._totals.shards) :]:
            self._totals.add_batteries(new_batteries)
        return self._totals

    def _find_attributed_offsets(self, region: RegionInputs, instruction_index: int) -> tuple[int, int]:
        """Return the start and end of the second offsets whose readings are attributed to an instruction."""
        instruction = region.schedule.instructions.get(instruction_index)
        if not instruction or instruction.end_ms <= instruction.start_ms:
            return 0, 0
        grace_s = self.ruleset.parameters["attribution_grace_s"]
        start_s, end_s = instruction.start_ms // 1000, (instruction.end_ms + 999) // 1000
        return start_s - grace_s - self.start_s, end_s + grace_s - self.start_s

    def count_readings(self, entry: Entry) -> None:
        shard, totals = 0 if self.ranks_readings_by_time else entry.header.journal - 1, self.get_totals()
        shards, region_indexes, battery_count = totals.shards, totals.region_indexes, len(totals.shards)
        batteries, checks_eligibility = self.registry.batteries, self.ruleset.is_version_2
        allowance_j = METER_STEP_J if self.ruleset.has_baseline_rule else 0
        readings, is_early = decode_readings(entry.payload, self.period_seconds)
        is_early = is_early and self.ruleset.has_baseline_rule
        is_rebalanced = self.registry.is_rebalanced
        current_region = current_instruction = -1
        if self.corrections.rows_by_battery:
            readings = [
                (battery_index, second, self.corrections.correct_energy(battery_index, second, energy), instruction)
                for battery_index, second, energy, instruction in readings
            ]
        for battery_index, second, new_energy, new_instruction in readings:
            if battery_index >= battery_count or (shards[battery_index] != shard and not is_rebalanced):
                battery = self.registry.get_battery(battery_index)
                require_equal(f"shard of battery {battery.battery_id}", battery.shard, shard)
            changes: tuple[tuple[int, int, int], ...] = ((new_energy, new_instruction, 1),)
            masks, bit = totals.counted_masks[second >> 3], 1 << (second & 7)
            if masks[battery_index] & bit:
                self.duplicate_count += 1
                early = self._early_readings.get((battery_index, second))
                if early is None or (is_early and early[0] <= shard):
                    continue
                del self._early_readings[battery_index, second]
                changes += ((early[1], early[2], -1),)
            if is_early:
                self._early_readings[battery_index, second] = shard, new_energy, new_instruction
            masks[battery_index] |= bit
            for energy, instruction_index, sign in changes:
                if region_indexes[battery_index] != current_region or instruction_index != current_instruction:
                    current_region, current_instruction = region_indexes[battery_index], instruction_index
                    region = self.get_region(current_region)
                    start_offset, end_offset = self._find_attributed_offsets(region, instruction_index)
                is_eligible = not checks_eligibility or batteries[battery_index].is_eligible(
                    self.start_s + second, energy, allowance_j
                )
                signed_j = sign * energy
                totals.reading_counts[battery_index] += sign
                totals.metered_j[battery_index] += signed_j
                if not is_eligible:
                    region.ineligible_j += signed_j
                elif region.plan and second in region.plan.key_by_second:
                    energies, counts = self.assessment_sums.get_sums(region.plan.key_by_second[second], battery_count)
                    energies[battery_index] += signed_j
                    counts[battery_index] += sign
                if instruction_index == 0:
                    totals.uninstructed_j[battery_index] += signed_j
                elif is_eligible and start_offset <= second < end_offset:
                    totals.attributed_counts[battery_index] += sign
                    region.attributed_by_second[second] += signed_j
                    region.attributed_by_instruction[instruction_index] += signed_j
                else:
                    totals.invalid_reference_j[battery_index] += signed_j
