"""Recomputes the statement of one bundle: steps 1 to 7 of docs/spec/bundles.md."""

from collections import deque
from dataclasses import dataclass
from itertools import zip_longest
from pathlib import Path
from typing import NamedTuple

from bundle import MAX_FILE_BYTES, Bundle
from carried_state import CarriedState, EarlyRange
from closing_range import ClosingRange
from encoding import check_range, get_member, parse_decimal, parse_json_object
from entries import (
    DISPATCH_JOURNAL,
    NO_PERIOD,
    Entry,
    EntryType,
    Header,
    Seal,
    get_cut,
)
from errors import VerificationError, format_value, prefix_errors, require, require_equal
from meter_corrections import MeterCorrections
from period_inputs import PeriodInputs
from registry import Registry, extend_registry_digest
from ruleset_change import RulesetChange, find_ruleset_change
from statement import FORMATS, JournalRange, Revision, build_revision


class RevisionSummary(NamedTuple):
    seal_number: int
    digest: bytes
    pence_by_region: dict[str, int]


@dataclass(frozen=True)
class Replay:
    """A revision that was recomputed and equals the published files."""

    period: int
    revision: Revision
    summaries: list[RevisionSummary]
    """By revision, from 0."""
    seal: Seal
    dispatch_headers: list[Header]
    closing_range: ClosingRange
    inputs: PeriodInputs
    ranges: list[JournalRange]
    input_files: dict[str, Path]
    """By name in the bundle, the files from which `closing_range` and `inputs` were computed."""
    ruleset_change: RulesetChange | None
    corrections: MeterCorrections


def _replay_closing_range(bundle: Bundle, seal: Seal) -> ClosingRange:
    previous = bundle.read_predecessor(seal)
    headers = bundle.read_ranges(seal)[DISPATCH_JOURNAL]
    closing = ClosingRange(seal, bundle.read_carried_state(previous) if previous else CarriedState(), headers)
    require(
        [header for header in headers if header.entry_type == EntryType.SEAL]
        == ([previous.header] if previous else []),
        f"seals/{seal.number}/journal-0.headers: the range must hold the previous seal and no other",
    )
    bundle.visit_entries(seal, headers, NO_PERIOD, closing.apply_entry)
    with prefix_errors(f"seals/{seal.number}/seal.entries"):
        require(closing.state.period_seconds > 0, "the seal precedes genesis")
        end_ms = (seal.last_closed_period + 1) * closing.state.period_seconds * 1000
        check_range("time_ms", seal.header.time_ms, end_ms, 2**63 - 1)
        state_digest = closing.state.close_periods(seal.last_closed_period).compute_digest()
        require_equal("false carried state: its digest", seal.carried_state_digest, state_digest)
    return closing


class _RegistryLoader:
    """Applies the registry files of a bundle up to successive seals."""

    def __init__(self, bundle: Bundle, period: int) -> None:
        names = bundle.list_registry_files()
        self.pending = deque((name, entry) for name in names for entry in bundle.read_entries(name))
        name, genesis_entry = self.pending.popleft()
        with prefix_errors(name):
            self.registry = Registry(genesis_entry, period)

    def advance_registry(self, seal: Seal) -> None:
        while self.pending and self.pending[0][1].header.index <= seal.cuts[DISPATCH_JOURNAL].entry_index:
            name, entry = self.pending.popleft()
            with prefix_errors(f"{name}: entry {entry.header.index}"):
                self.registry.apply_entry(entry)

    def adopt_registry(self, seal: Seal, registry: Registry) -> None:
        """Continue from the `registry` at `seal`, which another bundle gave."""
        require_equal("seals/*/registry.entries: registry digest", self._compute_digest(seal), registry.digest)
        while self.pending and self.pending[0][1].header.index <= seal.cuts[DISPATCH_JOURNAL].entry_index:
            self.pending.popleft()
        self.registry = registry

    def _compute_digest(self, seal: Seal) -> bytes:
        digest = self.registry.digest
        for _, entry in self.pending:
            if entry.header.index > seal.cuts[DISPATCH_JOURNAL].entry_index:
                break
            digest = extend_registry_digest(digest, entry.header)
        return digest

    def check_state(self, seal: Seal, state: CarriedState) -> None:
        """Check that the registry at `seal`, which must not be applied beyond it yet, is that of `state`."""
        digest = self._compute_digest(seal)
        with prefix_errors(f"a registry.entries file of seals 1 to {seal.number} is missing or altered"):
            require_equal("registry digest", digest, state.registry_digest)
            require_equal("period_seconds", self.registry.genesis.period_seconds, state.period_seconds)


def _create_inputs(bundle: Bundle, loader: _RegistryLoader, closing: ClosingRange) -> PeriodInputs:
    if previous := bundle.read_predecessor(closing.seal):
        loader.advance_registry(previous)
        loader.registry.closed_period = previous.last_closed_period
    loader.advance_registry(closing.seal)
    loader.registry.closed_period = loader.registry.period
    with prefix_errors(f"seals/{closing.seal.number}/seal.entries: closing state"):
        return PeriodInputs(loader.registry, closing.state)


def _count_readings_again(
    bundle: Bundle, inputs: PeriodInputs, ranges: list[JournalRange], corrections: MeterCorrections
) -> PeriodInputs:
    """Return a copy of `inputs` that has counted the readings of `ranges` from the start."""
    counted = inputs.copy_without_readings(corrections)
    unordered_entries: list[Entry] = []
    visitor = unordered_entries.append if inputs.ranks_readings_by_time else counted.count_readings
    for number in sorted({item.seal_number for item in ranges}):
        seal = bundle.read_seal(number)
        for journal, headers in enumerate(bundle.read_ranges(seal)):
            if journal != DISPATCH_JOURNAL:
                bundle.visit_entries(seal, headers, inputs.registry.period, visitor)
    for entry in sorted(unordered_entries, key=lambda item: item.header.time_ms):
        counted.count_readings(entry)
    return counted


def _check_members(path: str, published: object, computed: object) -> None:
    """Raise for the first JSON value at or below `path` that differs."""
    if published == computed:
        return
    if isinstance(published, dict) and isinstance(computed, dict):
        for name in sorted(published.keys() | computed.keys()):
            _check_members(f"{path}/{format_value(name)[1:-1]}", published.get(name), computed.get(name))
    if isinstance(published, list) and isinstance(computed, list):
        for index, values in enumerate(zip_longest(published, computed)):
            _check_members(f"{path}/{index}", *values)
    raise VerificationError(f"{path} is {format_value(published)}, but the journal gives {format_value(computed)}")


def replay_bundle(bundle: Bundle, earlier: Replay | None = None) -> Replay:
    """Continue from `earlier`, which is consumed, if `bundle` has its seal and identical input files."""
    published_json = bundle.read_file("statement.json")
    with prefix_errors("statement.json"):
        published = parse_json_object(published_json)
        statement_format = published.get("format")
        require(statement_format in FORMATS, f"format is {format_value(statement_format)}, expected one of {FORMATS}")
        period = parse_decimal("period", published.get("period"))
        published_seal = get_member(published, "seal", dict)
        seal_number = check_range("seal.number", parse_decimal("seal.number", published_seal.get("number")), 1, 2**53)

    seals = deque([last_seal := bundle.read_seal(seal_number)])
    with prefix_errors(f"statement.json and seals/{seal_number}/seal.entries disagree"):
        require_equal("seal.hash", published_seal.get("hash"), last_seal.header.entry_hash.hex())
        check_range("period", period, 0, last_seal.last_closed_period)
    while seals[0].first_closed_period > period:
        require(seals[0].number > 1, f"statement.json: no seal closes period {period}")
        seals.appendleft(bundle.read_seal(seals[0].number - 1))

    if not (
        earlier
        and earlier.period == period
        and earlier.seal.number < last_seal.number
        and earlier.seal in seals
        and all(bundle.has_identical_file(name, path) for name, path in earlier.input_files.items())
    ):
        earlier = None
    closing = earlier.closing_range if earlier else _replay_closing_range(bundle, seals[0])
    early_numbers = [
        item.content.seal_number
        for item in closing.state.inputs
        if isinstance(item.content, EarlyRange) and item.last_period == period
    ]
    for number in reversed(range(max(1, min(early_numbers, default=closing.seal.number)), closing.seal.number)):
        seals.appendleft(bundle.read_seal(number))

    loader = _RegistryLoader(bundle, period)
    loader.check_state(closing.seal, closing.state)
    loader.check_state(last_seal, bundle.read_carried_state(last_seal))
    if earlier:
        loader.adopt_registry(earlier.seal, earlier.inputs.registry)
    inputs = earlier.inputs if earlier else _create_inputs(bundle, loader, closing)
    ranges = list(earlier.ranges) if earlier else []
    revision = earlier.revision if earlier else None
    summaries = list(earlier.summaries) if earlier else []
    unapplied_seals: list[Seal] = []
    for seal in seals:
        if earlier and seal.number <= earlier.seal.number:
            continue
        if seal is closing.seal or period in seal.periods:
            unapplied_seals.append(seal)
        is_correcting = seal.number > closing.seal.number and seal.can_revise(period, inputs.period_seconds)
        if not (seal is closing.seal or (unapplied_seals and is_correcting)):
            require(seal is not last_seal, f"statement.json: seal {seal.number} yields no revision of period {period}")
            continue
        loader.advance_registry(seal)
        revision_count, duplicate_count = inputs.market.measurement_revision_count, inputs.duplicate_count
        headers_by_seal = [bundle.read_ranges(input_seal) for input_seal in unapplied_seals]
        for input_seal, headers_by_journal in zip(unapplied_seals, headers_by_seal):
            bundle.visit_entries(input_seal, headers_by_journal[DISPATCH_JOURNAL], period, inputs.market.apply_entry)
        for input_seal, headers_by_journal in zip(unapplied_seals, headers_by_seal):
            for journal, headers in enumerate(headers_by_journal):
                after = get_cut(bundle.read_predecessor(input_seal), journal)
                ranges.append(JournalRange(input_seal.number, journal, after, input_seal.cuts[journal]))
                if journal != DISPATCH_JOURNAL:
                    bundle.visit_entries(input_seal, headers, period, inputs.count_readings)
        unapplied_seals.clear()
        inputs.market.is_closed = True
        if inputs.market.measurement_revision_count > revision_count or (
            inputs.ranks_readings_by_time and inputs.duplicate_count > duplicate_count
        ):
            inputs = _count_readings_again(bundle, inputs, ranges, inputs.corrections)
        corrections = MeterCorrections(inputs.market.meter_corrections, inputs.registry)
        corrected = _count_readings_again(bundle, inputs, ranges, corrections) if corrections.rows_by_battery else inputs
        with prefix_errors("statement.json"):
            revision = build_revision(corrected, inputs, seal, ranges, revision)
        pence_by_region = {region["region_id"]: int(region["net_pence"]) for region in revision.document["regions"]}
        summaries.append(RevisionSummary(seal.number, revision.digest, pence_by_region))
    assert revision is not None  # The closing seal always yields one.

    published_csv = bundle.read_file("batteries.csv", max(MAX_FILE_BYTES, len(revision.batteries_csv)))
    rows = zip_longest(published_csv.split(b"\n"), revision.batteries_csv.split(b"\n"))
    for line_number, pair in enumerate(rows, 1):
        require_equal(f"batteries.csv: line {line_number}", *(row and row.decode("latin-1") for row in pair))
    with prefix_errors("statement.json"):
        _check_members("", published, revision.document)
        require(published_json == revision.statement_json, "the JSON is not in canonical form")
    input_names = {*bundle.journal_file_names, *(earlier.input_files if earlier else ())}
    if closing.seal.number > 1:
        input_names.add(f"seals/{closing.seal.number - 1}/carried.state")
    input_files = {name: bundle.directory / name for name in input_names}
    headers = bundle.read_ranges(last_seal)[DISPATCH_JOURNAL]
    change = earlier.ruleset_change if earlier else find_ruleset_change(inputs.registry, closing.state)
    return Replay(period, revision, summaries, last_seal, headers, closing, inputs, ranges, input_files, change, corrections)
