"""Hashes, bounded file reads, JSON and the record encoding of docs/spec/entries.md."""

import hashlib
import json
import re
import stat
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from errors import VerificationError, format_value, require

T = TypeVar("T")
JsonObject = dict[str, Any]

ZERO_HASH = bytes(32)
MEBIBYTE = 1 << 20
ID_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")


def compute_hash(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()


def get_file_size(path: Path) -> int:
    """Return the size of a regular file. Reading a pipe or a device might never end."""
    status = path.stat()
    require(stat.S_ISREG(status.st_mode), "not a regular file")
    return status.st_size


def read_file(path: Path, size_limit: int) -> bytes:
    size = get_file_size(path)
    require(size <= size_limit, f"size {size} exceeds the limit of {size_limit} bytes")
    return path.read_bytes()


def decode_text(content: bytes, encoding: str = "utf-8") -> str:
    try:
        return content.decode(encoding)
    except UnicodeDecodeError as error:
        raise VerificationError(f"invalid {error.encoding.upper()} at byte {error.start}") from None


def split_lines(text: str) -> list[str]:
    """Split at LF, CR and CRLF. `str.splitlines` would also split at other characters."""
    return [line.decode() for line in text.encode().splitlines()]


def parse_decimal(field_name: str, value: object) -> int:
    if not isinstance(value, str) or not re.fullmatch(r"0|[1-9][0-9]{0,17}", value):
        raise VerificationError(f"{field_name} is {format_value(value)}, expected a decimal string")
    return int(value)


def check_range(field_name: str, value: int, minimum: int, maximum: int) -> int:
    """Return `value` if it is from `minimum` to `maximum`, inclusive."""
    if not minimum <= value <= maximum:
        raise VerificationError(f"{field_name} is {value}, expected {minimum} to {maximum}")
    return value


def format_decimals(**members: int) -> JsonObject:
    """Return `members` with each value, which must fit in 64 bits, as a decimal string."""
    return {name: str(check_range(name, value, -(2**63), 2**63 - 1)) for name, value in members.items()}


def saturate_integer(value: int) -> int:
    """Return the signed 64-bit integer that is nearest to `value`."""
    return max(-(2**63), min(value, 2**63 - 1))


def encode_json(value: JsonObject) -> bytes:
    """Return the RFC 8785 form of `value`, which has ASCII member names and no fractions."""
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def _build_object(members: list[tuple[str, Any]]) -> JsonObject:
    result = dict(members)
    require(len(result) == len(members), "a JSON object has duplicate member names")
    return result


def _reject_constant(name: str) -> None:
    raise ValueError(f"{name} is not a JSON value")


def parse_json_sequence(text: str) -> list[Any]:
    """Parse consecutive JSON values."""
    decoder = json.JSONDecoder(object_pairs_hook=_build_object, parse_constant=_reject_constant)
    token_pattern = re.compile(r"[^ \t\r\n]")
    values = []
    position = 0
    while token := token_pattern.search(text, position):
        try:
            value, position = decoder.raw_decode(text, token.start())
        except (ValueError, RecursionError) as error:
            raise VerificationError(f"invalid JSON: {error}") from None
        values.append(value)
    return values


def parse_json_object(content: bytes) -> JsonObject:
    match parse_json_sequence(decode_text(content)):
        case [dict() as value]:
            return value
    raise VerificationError("expected one JSON object")


def get_member(parent: object, name: str, member_type: type[T]) -> T:
    value = parent.get(name) if isinstance(parent, dict) else None
    if not isinstance(value, member_type) or isinstance(value, bool):
        raise VerificationError(f"{name} is {format_value(value)}, expected type {member_type.__name__}")
    return value


class RecordReader:
    """Reads the fields of one record in order."""

    def __init__(self, content: bytes) -> None:
        self.content = content
        self.position = 0

    def count_remaining(self) -> int:
        return len(self.content) - self.position

    def require_end(self) -> None:
        require(not self.count_remaining(), f"{self.count_remaining()} trailing bytes")

    def read_raw(self, length: int) -> bytes:
        start = self.position
        if not 0 <= length <= len(self.content) - start:
            raise VerificationError(f"truncated: offset {start} needs {length} bytes, {self.count_remaining()} remain")
        self.position += length
        return self.content[start : self.position]

    def read_byte(self) -> int:
        return self.read_raw(1)[0]

    def read_i32(self) -> int:
        return int.from_bytes(self.read_raw(4), "little", signed=True)

    def read_i64(self) -> int:
        return int.from_bytes(self.read_raw(8), "little", signed=True)

    def read_hash(self) -> bytes:
        return self.read_raw(32)

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_i32())

    def read_bool(self, field_name: str) -> bool:
        return check_range(field_name, self.read_byte(), 0, 1) == 1

    def read_text(self) -> str:
        return decode_text(self.read_bytes())

    def read_id(self, allow_empty: bool = False) -> str:
        text = self.read_text()
        if not (ID_PATTERN.fullmatch(text) or (allow_empty and not text)):
            raise VerificationError(f"id {format_value(text)} does not match {ID_PATTERN.pattern}")
        return text

    def read_list(self, read_element: Callable[[], T]) -> list[T]:
        count = check_range("element count", self.read_i32(), 0, self.count_remaining())
        return [read_element() for _ in range(count)]


def encode_text(text: str) -> bytes:
    content = text.encode()
    return struct.pack("<i", len(content)) + content


def encode_integers(format_character: str, values: list[int]) -> bytes:
    """Encode `[i32]` (format_character "i") or `[i64]` ("q")."""
    return struct.pack(f"<i{len(values)}{format_character}", len(values), *values)
