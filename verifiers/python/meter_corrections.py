"""Changes the values of readings: docs/spec/meter-corrections.md."""

from collections import defaultdict
from typing import NamedTuple

from encoding import JsonObject, RecordReader, check_range, compute_hash
from entries import MAX_S
from errors import format_value, require
from registry import Registry


class Row(NamedTuple):
    battery_id: str
    start_s: int
    end_s: int
    scale_ppm: int
    offset_j: int


class MeterCorrection(NamedTuple):
    correction_id: str
    digest: bytes
    rows: list[Row]


def _read_row(reader: RecordReader) -> Row:
    battery_id, start_s = reader.read_id(), check_range("start_s", reader.read_i64(), 0, MAX_S)
    end_s = check_range("end_s", reader.read_i64(), start_s + 1, MAX_S)
    return Row(battery_id, start_s, end_s, reader.read_i32(), reader.read_i32())


def read_correction(approver: str, reader: RecordReader, payload: bytes) -> MeterCorrection:
    """Read the proposal, which is the remainder of `payload`."""
    require(
        approver.startswith("operator:"),
        f"a meter correction must be approved by an operator, but the caller was {format_value(approver)}",
    )
    digest = compute_hash(payload[len(payload) - reader.count_remaining() :])
    _caller, correction_id, _reason = reader.read_text(), reader.read_id(), reader.read_text()
    rows = reader.read_list(lambda: _read_row(reader))
    check_range("count of rows", len(rows), 1, 1000)
    return MeterCorrection(correction_id, digest, rows)


class MeterCorrections:
    """The rows of `corrections` that overlap the period of `registry`."""

    def __init__(self, corrections: list[MeterCorrection], registry: Registry) -> None:
        self._start_s = registry.period * registry.genesis.period_seconds
        end_s = self._start_s + registry.genesis.period_seconds
        self.rows_by_battery: dict[int, list[Row]] = {}
        self.references_by_region: defaultdict[int, list[JsonObject]] = defaultdict(list)
        batteries = registry.batteries if corrections else []
        index_by_id = {battery.battery_id: index for index, battery in enumerate(batteries)}
        for correction in corrections:
            region_indexes = set()
            for row in correction.rows:
                if row.battery_id in index_by_id and row.start_s < end_s and row.end_s > self._start_s:
                    self.rows_by_battery.setdefault(index_by_id[row.battery_id], []).append(row)
                    region_indexes.add(batteries[index_by_id[row.battery_id]].region_index)
            for region_index in region_indexes:
                reference = {"correction_id": correction.correction_id, "sha256": correction.digest.hex()}
                self.references_by_region[region_index].append(reference)

    def correct_energy(self, battery_index: int, second_offset: int, energy_j: int) -> int:
        for row in reversed(self.rows_by_battery.get(battery_index, [])):
            if row.start_s <= self._start_s + second_offset < row.end_s:
                product = energy_j * row.scale_ppm
                magnitude = (abs(product) + 500_000) // 1_000_000
                return max(-(2**31), min(2**31 - 1, (magnitude if product >= 0 else -magnitude) + row.offset_j))
        return energy_j
