"""Applies the market entries of one period: docs/spec/algorithms.md."""

from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

from encoding import RecordReader, check_range, compute_hash
from entries import MAX_S, Entry, EntryType
from errors import require, require_equal
from meter_corrections import MeterCorrection, read_correction
from registry import Ruleset
from schedules import NOT_FIXED, RegionSchedule

MAX_W = 10**12


class BaselineSegment(NamedTuple):
    start_offset_s: int
    end_offset_s: int
    start_w: int
    end_w: int


class Measurement(NamedTuple):
    power_w: int
    start_s: int
    end_s: int


class Pair(NamedTuple):
    pair_id: int
    band_w: int
    offer_price: int
    bid_price: int


def create_ladder(offer_price: int, bid_price: int) -> list[Pair]:
    """Return the ladder of prices that have no undo prices."""
    return [Pair(-1, 0, bid_price, bid_price), Pair(1, 0, offer_price, offer_price)]


@dataclass
class RegionMarket:
    segments: list[BaselineSegment] = field(default_factory=list)
    measurements: list[tuple[int, Measurement]] = field(default_factory=list)
    """In journal order, each with the offset of the second in which it was journaled, or 0."""
    revisions: dict[Measurement, tuple[int, int]] = field(default_factory=dict)
    """By original measurement, the seal number and the power of its latest revision."""
    ladder: list[Pair] | None = None
    restatement_hash: bytes | None = None
    """The payload hash of the last restatement that changed the final prices of an instruction."""

    def revise_measurement(self, original: Measurement) -> Measurement:
        return original._replace(power_w=self.revisions[original][1]) if original in self.revisions else original


def _read_segment(reader: RecordReader) -> tuple[int, BaselineSegment]:
    region = reader.read_i32()
    return region, BaselineSegment(reader.read_i32(), reader.read_i32(), reader.read_i64(), reader.read_i64())


def _read_derived_segments(reader: RecordReader, period_seconds: int) -> list[tuple[int, BaselineSegment]]:
    _method = reader.read_text()
    _sources = reader.read_list(lambda: (reader.read_i64(), reader.read_i32(), reader.read_hash()))
    levels = reader.read_list(lambda: (reader.read_i32(), reader.read_i64()))
    return [(region, BaselineSegment(0, period_seconds, power_w, power_w)) for region, power_w in levels]


def _read_measurement(reader: RecordReader) -> tuple[int, Measurement]:
    region, power_w = reader.read_i32(), check_range("power_w", reader.read_i64(), -MAX_W, MAX_W)
    start_s = check_range("start_s", reader.read_i64(), 0, MAX_S)
    return region, Measurement(power_w, start_s, check_range("end_s", reader.read_i64(), start_s + 1, start_s + 1800))


def _read_prices(reader: RecordReader) -> tuple[int, list[Pair]]:
    return reader.read_i32(), create_ladder(reader.read_i64(), reader.read_i64())


def _read_ladder(reader: RecordReader) -> tuple[int, list[Pair]]:
    region = reader.read_i32()
    pairs = reader.read_list(lambda: Pair(reader.read_i32(), reader.read_i64(), reader.read_i64(), reader.read_i64()))
    for pair in pairs:
        check_range("magnitude of pair_id", abs(pair.pair_id), 1, 16)
        check_range("band_w", pair.band_w, 0, MAX_W)
    pair_ids = [pair.pair_id for pair in pairs]
    require(
        pair_ids and pair_ids[0] < 0 < pair_ids[-1] and all(lower < upper for lower, upper in pairwise(pair_ids)),
        f"pair ids must strictly ascend from a negative to a positive one, but were {pair_ids}",
    )
    return region, pairs


class Market:
    """The baselines, prices and offline batteries of the period that starts at `start_s`."""

    def __init__(
        self, start_s: int, period_seconds: int, ruleset: Ruleset, schedules: defaultdict[int, RegionSchedule]
    ) -> None:
        self._period_seconds = period_seconds
        self._start_s, self._ruleset, self._schedules = start_s, ruleset, schedules
        self.regions: defaultdict[int, RegionMarket] = defaultdict(RegionMarket)
        self.is_closed = False
        """Whether the entries of revision 0 have been applied."""
        self.meter_corrections: list[MeterCorrection] = []
        self.measurement_revision_count = 0
        self.system_price: int | None = None
        self.offline_lists: list[tuple[int, list[tuple[int, int]]]] = []
        """The time_ms of each entry, and the index and own use of each of its batteries."""

    def apply_entry(self, entry: Entry) -> None:
        reader, header = RecordReader(entry.payload), entry.header
        caller = reader.read_text()
        require_equal("period", reader.read_i64(), header.period)
        precedes_period = header.time_ms < 1000 * self._start_s
        if header.entry_type in (EntryType.BASELINE, EntryType.DERIVED_BASELINE):
            if header.entry_type == EntryType.BASELINE:
                segments = reader.read_list(lambda: _read_segment(reader))
            else:
                segments = _read_derived_segments(reader, self._period_seconds)
            if precedes_period:
                self._replace_segments([item for item in segments if header.index < self._get_fixing_index(item[0])])
        elif header.entry_type == EntryType.MEASURED_BASELINE:
            for region, measurement in reader.read_list(lambda: _read_measurement(reader)):
                if self._ruleset.has_baseline_rule and not self.is_closed:
                    self._add_measurement(entry, region, measurement)
        elif header.entry_type in (EntryType.OFFLINE_BATTERIES, EntryType.OFFLINE_BATTERIES_WITH_OWN_USE):
            battery_indexes = reader.read_list(reader.read_i32)
            has_own_use = header.entry_type == EntryType.OFFLINE_BATTERIES_WITH_OWN_USE
            own_use_w = (reader.read_list(reader.read_i32) if has_own_use else []) or [0] * len(battery_indexes)
            require_equal("count of own_use_w", len(own_use_w), len(battery_indexes))
            if not self.is_closed:
                self.offline_lists.append((header.time_ms, list(zip(battery_indexes, own_use_w))))
        elif header.entry_type == EntryType.METER_CORRECTION:
            correction = read_correction(caller, reader, entry.payload)
            if self._ruleset.has_baseline_rule:
                self.meter_corrections.append(correction)
        elif header.entry_type == EntryType.MEASUREMENT_REVISION:
            self._apply_revision(reader)
        elif header.entry_type == EntryType.PRICE_RESTATEMENT:
            for region, ladder in reader.read_list(lambda: _read_ladder(reader)):
                if self._ruleset.has_own_use_rule and self._ruleset.is_gb_balancing:
                    self._restate_ladder(entry, region, ladder)
        elif header.entry_type == EntryType.SYSTEM_PRICE:
            self.system_price = reader.read_i64()
        else:
            read_region = _read_ladder if header.entry_type == EntryType.BID_OFFER_LADDERS else _read_prices
            for region, ladder in reader.read_list(lambda: read_region(reader)):
                fixing_index = self._get_fixing_index(region)
                is_missing = self.regions[region].ladder is None and fixing_index != NOT_FIXED
                if header.index < fixing_index and (precedes_period or is_missing):
                    self.regions[region].ladder = ladder
        reader.require_end()

    def _add_measurement(self, entry: Entry, region: int, measurement: Measurement) -> None:
        offset, fixing_index = entry.header.time_ms // 1000 - self._start_s, self._get_fixing_index(region)
        measurements = self.regions[region].measurements
        if self._ruleset.has_own_use_rule:
            if offset < self._period_seconds:
                measurements.append((max(0, offset), measurement))
        elif fixing_index != NOT_FIXED and (entry.header.index < fixing_index or (offset < 0 and not measurements)):
            measurements[:] = [(0, measurement)]

    def _restate_ladder(self, entry: Entry, region: int, ladder: list[Pair]) -> None:
        market, schedule = self.regions[region], self._schedules[region]
        is_final = entry.header.index > schedule.fixing_index or entry.header.time_ms >= 1000 * self._start_s
        if schedule.fixing_index != NOT_FIXED and is_final:
            default_price = schedule.accepted_spans[0][0].price
            if ladder != (market.ladder or create_ladder(default_price, default_price)):
                market.restatement_hash = compute_hash(entry.payload)
        market.ladder = ladder

    def _apply_revision(self, reader: RecordReader) -> None:
        seal_number = reader.read_i64()
        rows = reader.read_list(lambda: (*_read_measurement(reader), check_range("revised_w", reader.read_i64(), -MAX_W, MAX_W)))
        check_range("count of rows", len(rows), 1, 1000)
        for region, original, revised_w in rows if self._ruleset.has_own_use_rule else []:
            revisions = self.regions[region].revisions
            if original not in revisions or revisions[original][0] <= seal_number:
                revisions[original] = seal_number, revised_w
                self.measurement_revision_count += 1

    def _get_fixing_index(self, region: int) -> int:
        return self._schedules[region].fixing_index

    def _replace_segments(self, segments: list[tuple[int, BaselineSegment]]) -> None:
        for region, _ in segments:
            self.regions[region].segments.clear()
        for region, segment in segments:
            if self._ruleset.has_baseline_rule:
                check_range("a baseline's watts", max(segment.start_w, segment.end_w, key=abs), -MAX_W, MAX_W)
            self.regions[region].segments.append(segment)
