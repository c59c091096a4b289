"""The state that a seal carries into later periods: docs/spec/seals.md."""

import struct
from dataclasses import dataclass, field, replace
from itertools import pairwise

from encoding import ZERO_HASH, RecordReader, check_range, compute_hash, encode_integers
from entries import Instruction, RegionProfile, Seal
from errors import require

RETENTION_SECONDS = 120


@dataclass(frozen=True)
class EarlyRange:
    seal_number: int


@dataclass(frozen=True)
class CarriedInput:
    entry_index: int
    last_period: int
    content: Instruction | EarlyRange

    def encode(self) -> bytes:
        content = self.content
        if isinstance(content, EarlyRange):
            return struct.pack("<qqBq", self.entry_index, self.last_period, 1, content.seal_number)
        parts = [
            struct.pack("<qqBi", self.entry_index, self.last_period, 0, len(content.instruction_id)),
            content.instruction_id.encode(),
            struct.pack("<qq", content.price, content.start_ms),
            encode_integers("i", content.offsets_ms),
            struct.pack("<i", len(content.regions)),
        ]
        for region in content.regions:
            parts.append(struct.pack("<iq", region.region_index, region.previous_index))
            parts.append(encode_integers("q", region.level_w))
        return b"".join(parts)


@dataclass
class CarriedState:
    period_seconds: int = 0
    registry_digest: bytes = ZERO_HASH
    last_instruction: list[int] = field(default_factory=list)
    inputs: list[CarriedInput] = field(default_factory=list)

    def add_instruction(self, entry_index: int, instruction: Instruction) -> None:
        last_period = (instruction.end_ms // 1000 + RETENTION_SECONDS) // self.period_seconds
        self.inputs.append(CarriedInput(entry_index, last_period, instruction))
        for region in instruction.regions:
            self.last_instruction += [0] * (region.region_index + 1 - len(self.last_instruction))
            self.last_instruction[region.region_index] = entry_index

    def add_early_ranges(self, seal: Seal) -> None:
        for period in seal.periods:
            if period > seal.last_closed_period:
                self.inputs.append(CarriedInput(seal.header.index, period, EarlyRange(seal.number)))

    def close_periods(self, last_closed_period: int) -> "CarriedState":
        """Return a copy without the inputs that no period after `last_closed_period` needs."""
        return replace(self, inputs=[item for item in self.inputs if item.last_period > last_closed_period])

    def compute_digest(self) -> bytes:
        chains: dict[int, bytes] = {}
        for item in self.inputs:
            chains[item.last_period] = compute_hash(chains.get(item.last_period, ZERO_HASH) + item.encode())
        return compute_hash(
            struct.pack("<i32s", self.period_seconds, self.registry_digest)
            + encode_integers("q", self.last_instruction)
            + struct.pack("<i", len(chains))
            + b"".join(struct.pack("<q32s", *chain) for chain in sorted(chains.items()))
        )


def decode_carried_state(content: bytes) -> CarriedState:
    reader = RecordReader(content)

    def read_region() -> RegionProfile:
        return RegionProfile(reader.read_i32(), reader.read_i64(), reader.read_list(reader.read_i64))

    def read_content() -> Instruction | EarlyRange:
        if check_range("kind", reader.read_byte(), 0, 1) == 1:
            return EarlyRange(reader.read_i64())
        instruction_id, price, start_ms = reader.read_id(), reader.read_i64(), reader.read_i64()
        offsets_ms = reader.read_list(reader.read_i32)
        return Instruction(instruction_id, price, start_ms, offsets_ms, reader.read_list(read_region))

    state = CarriedState(reader.read_i32(), reader.read_hash(), reader.read_list(reader.read_i64))
    state.inputs = reader.read_list(lambda: CarriedInput(reader.read_i64(), reader.read_i64(), read_content()))
    reader.require_end()
    for lower, upper in pairwise((item.entry_index, item.last_period) for item in state.inputs):
        require(lower < upper, f"inputs do not ascend: {upper} follows {lower}")
    return state
