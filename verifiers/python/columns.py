"""Packed integer columns and reading batches: docs/spec/readings.md."""

from array import array
from collections.abc import Iterator
from itertools import chain

from encoding import RecordReader, check_range
from errors import require, require_equal

BLOCK_LENGTH = 128
MAX_HIGH_PART_BYTES = 512
MAX_COLUMN_LENGTH = 2**26
EARLY_MARKER = 1
MAX_BATCH_READINGS = 262_144
PATCH_MARKERS = range(64, 65)
BAND_MARKERS = range(96, 112)
MAX_BAND_COUNT = 256


def _wrap_i32(value: int) -> int:
    return ((value + 2**31) & 0xFFFFFFFF) - 2**31


def _read_varint(reader: RecordReader, field_name: str, minimum: int, maximum: int) -> int:
    value = 0
    for shift in range(0, 63, 7):
        byte = reader.read_byte()
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    require(byte < 0x80, f"{field_name} is longer than 9 bytes")
    return check_range(field_name, value, minimum, maximum)


def _read_high_part(reader: RecordReader, value_count: int) -> list[int]:
    window = reader.content[reader.position : reader.position + MAX_HIGH_PART_BYTES]
    bits = format(int.from_bytes(window, "little"), "b")[::-1]
    highs = list(map(len, bits.split("1", value_count)[:-1]))
    require_equal("value count of a high part", len(highs), value_count)
    reader.read_raw((sum(highs) + value_count + 7) // 8)
    return highs


def _read_block(reader: RecordReader, value_count: int) -> list[int]:
    mode = reader.read_byte()
    require(mode <= 32 or 128 <= mode <= 159, f"block mode is {mode}, expected 0 to 32 or 128 to 159")
    width = mode & 0x7F
    zigzag = _read_varint(reader, "block base", 0, 2**32 - 1)
    base = (zigzag >> 1) ^ -(zigzag & 1)
    low_bits = int.from_bytes(reader.read_raw((value_count * width + 7) // 8), "little")
    mask = (1 << width) - 1
    if width:
        values = [base + (low_bits >> shift & mask) for shift in range(0, value_count * width, width)]
    else:
        values = [base] * value_count
    if mode >= 128:
        values = [value + (high << width) for value, high in zip(values, _read_high_part(reader, value_count))]
    return values if max(values) < 2**31 else [_wrap_i32(value) for value in values]


def _iterate_blocks(reader: RecordReader, value_count: int) -> Iterator[list[int]]:
    for start in range(0, value_count, BLOCK_LENGTH):
        yield _read_block(reader, min(BLOCK_LENGTH, value_count - start))


def _read_values(reader: RecordReader, value_count: int) -> "array[int]":
    return array("i", chain.from_iterable(_iterate_blocks(reader, value_count)))


def _read_marker(reader: RecordReader, markers: range) -> int | None:
    next_byte = reader.content[reader.position : reader.position + 1]
    return reader.read_byte() if next_byte and next_byte[0] in markers else None


def _read_patched_values(reader: RecordReader, value_count: int) -> "array[int]":
    has_patches = _read_marker(reader, PATCH_MARKERS) is not None
    values = _read_values(reader, value_count)
    row = 0
    for _ in range(_read_varint(reader, "patch count", 0, value_count) if has_patches else 0):
        row += _read_varint(reader, "patch row delta", 0, value_count - 1 - row)
        values[row] = _wrap_i32(values[row] + _read_varint(reader, "patch addend", 0, 2**32 - 1))
    return values


def _read_reading_column(reader: RecordReader, value_count: int) -> "array[int]":
    marker = _read_marker(reader, BAND_MARKERS)
    if marker is None:
        return _read_patched_values(reader, value_count)
    width = marker - BAND_MARKERS.start
    starts = _read_values(reader, _read_varint(reader, "band count", 0, MAX_BAND_COUNT))
    stored_values = _read_patched_values(reader, value_count)
    for stored in (min(stored_values), max(stored_values)):
        check_range("band number", stored >> width, 0, len(starts) - 1)
    addends = [start - (number << width) for number, start in enumerate(starts)]
    values = [stored + addends[stored >> width] for stored in stored_values]
    return array("i", values if max(values) < 2**31 else map(_wrap_i32, values))


def count_values(content: bytes) -> int:
    return _read_varint(RecordReader(content), "column count", 0, MAX_COLUMN_LENGTH)


def sum_column(content: bytes) -> int:
    """Return the exact sum of an integer column, which is all that settlement reads of setpoints."""
    reader = RecordReader(content)
    value_count = _read_varint(reader, "column count", 0, MAX_COLUMN_LENGTH)
    transform = _read_varint(reader, "column transform", 0, 2)
    total = 0
    if transform == 0:
        total = sum(chain.from_iterable(_iterate_blocks(reader, value_count)))
    elif transform == 1:
        value = 0
        for delta in chain.from_iterable(_iterate_blocks(reader, value_count)):
            value = _wrap_i32(value + delta)
            total += value
    else:
        dictionary = _read_values(reader, _read_varint(reader, "dictionary size", 0, MAX_COLUMN_LENGTH))
        for block in _iterate_blocks(reader, value_count):
            for index in (min(block), max(block)):
                check_range("dictionary index", index, 0, len(dictionary) - 1)
            total += sum(map(dictionary.__getitem__, block))
    reader.require_end()
    return total


def decode_readings(payload: bytes, period_seconds: int) -> tuple[list[tuple[int, int, int, int]], bool]:
    """Return each (battery index, second offset, energy, instruction index) by offset, and whether they are early."""
    readings = []
    reader = RecordReader(payload)
    remaining_count = _read_varint(reader, "reading count", 0, MAX_BATCH_READINGS)
    instruction_index = 0
    for _ in range(_read_varint(reader, "group count", 0, remaining_count)):
        instruction_index += _read_varint(reader, "instruction delta", 0, 2**63 - 1 - instruction_index)
        group_size = _read_varint(reader, "group size", 1, remaining_count)
        remaining_count -= group_size
        columns = [_read_reading_column(reader, group_size) for _ in range(3)]
        battery_index, second = 0, -1
        for battery_delta, second_value, energy in zip(*columns):
            # A sum that would wrap is out of range both before and after wrapping.
            if battery_delta:
                battery_index += battery_delta
                second = second_value
            else:
                second += 1 + second_value
            if not (0 <= battery_index < 2**31 and 0 <= second < period_seconds):
                check_range("battery index", battery_index, 0, 2**31 - 1)
                check_range("second offset", second, 0, period_seconds - 1)
            readings.append((battery_index, second, energy, instruction_index))
    require_equal("count of readings outside all groups", remaining_count, 0)
    is_early = reader.count_remaining() == 1 and payload[-1] == EARLY_MARKER
    if not is_early:
        reader.require_end()
    return readings, is_early
