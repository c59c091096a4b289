"""Applies the dispatch range of a closing seal: the dispatch rules of docs/spec/seals.md."""

from dataclasses import dataclass, field
from typing import NamedTuple

from carried_state import CarriedState
from encoding import RecordReader, check_range
from entries import (
    CANCELLATION_TYPES,
    MAX_MS,
    REGISTRY_TYPES,
    SPAN_INSTRUCTION_TYPES,
    CancellationEntry,
    Entry,
    EntryType,
    Header,
    InstructionEntry,
    Seal,
    decode_cancellation,
    decode_instruction,
    decode_seal,
)
from errors import require, require_equal
from registry import decode_genesis, extend_registry_digest, parse_ruleset
from spans import Removal


class JournaledDigest(NamedTuple):
    period: int
    revision: int
    seal_number: int
    digest: bytes


@dataclass
class ClosingRange:
    """The result of applying the dispatch range of a closing seal."""

    seal: Seal
    state: CarriedState
    headers: list[Header]
    journaled_digests: list[JournaledDigest] = field(default_factory=list)
    instruction_entries: dict[int, InstructionEntry] = field(default_factory=dict)
    """By entry index, like `cancellation_entries`."""
    cancellation_entries: dict[int, CancellationEntry] = field(default_factory=dict)

    def apply_entry(self, entry: Entry) -> None:
        state, header, entry_type = self.state, entry.header, entry.header.entry_type
        if entry_type in SPAN_INSTRUCTION_TYPES | CANCELLATION_TYPES:
            require(
                state.has_span_rule(header.time_ms), f"type {entry_type} needs a /2 ruleset at time_ms {header.time_ms}"
            )
        if entry_type in REGISTRY_TYPES or (entry_type == EntryType.RATING_CHANGE and state.span_rulesets):
            self._apply_registry_entry(entry)
        elif entry_type == EntryType.INSTRUCTION or entry_type in SPAN_INSTRUCTION_TYPES:
            require(state.period_seconds > 0, "an instruction precedes genesis")
            decoded = self.instruction_entries[header.index] = decode_instruction(entry, state.last_instruction)
            check_range("start_ms", decoded.instruction.start_ms, self._get_closed_until_ms(), MAX_MS)
            self._check_time(header)
            state.add_instruction(header, decoded)
        elif entry_type in CANCELLATION_TYPES:
            cancellation = self.cancellation_entries[header.index] = decode_cancellation(entry)
            self._check_time(header)
            state.apply_cut(header.index, Removal(header.time_ms, cancellation.target_id))
        elif entry_type == EntryType.SEAL:
            state.add_early_ranges(decode_seal(entry))
        elif entry_type == EntryType.STATEMENT_DIGEST:
            reader = RecordReader(entry.payload)
            self.journaled_digests.append(
                JournaledDigest(reader.read_i64(), reader.read_i32(), reader.read_i64(), reader.read_hash())
            )
            reader.require_end()

    def _get_closed_until_ms(self) -> int:
        return self.seal.first_closed_period * self.state.period_seconds * 1000 if self.seal.number > 1 else 0

    def _check_time(self, header: Header) -> None:
        closed_until_ms = self._get_closed_until_ms()
        minimum_ms = max(
            self.state.last_cut_ms, closed_until_ms if self.state.has_span_rule(closed_until_ms - 1) else 0
        )
        if minimum_ms > 0:
            check_range("time_ms", header.time_ms, minimum_ms, 2**63 - 1)

    def _apply_registry_entry(self, entry: Entry) -> None:
        state, reader = self.state, RecordReader(entry.payload)
        self._check_time(entry.header)
        state.registry_digest = extend_registry_digest(state.registry_digest, entry.header)
        if entry.header.entry_type == EntryType.GENESIS:
            genesis = decode_genesis(entry)
            state.period_seconds = genesis.period_seconds
            first_period = genesis.settlement_start_s // genesis.period_seconds
            require_equal("the seal's first_closed_period", self.seal.first_closed_period, first_period)
        elif entry.header.entry_type == EntryType.RULESET:
            require(state.period_seconds > 0, "a ruleset precedes genesis")
            _caller, effective_period = reader.read_text(), reader.read_i64()
            ruleset = parse_ruleset(reader.read_bytes(), state.period_seconds)
            if ruleset.is_version_2:
                state.span_rulesets[effective_period] = ruleset.is_gb_balancing
        elif entry.header.entry_type == EntryType.RULESET_WITHDRAWAL:
            _caller, effective_period = reader.read_text(), reader.read_i64()
            state.span_rulesets.pop(effective_period, None)
