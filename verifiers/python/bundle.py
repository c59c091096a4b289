"""The files under seals/ in a bundle, with their hash checks: docs/spec/bundles.md."""

import filecmp
import re
from collections.abc import Callable, Iterator
from functools import cached_property
from io import BytesIO
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO

from carried_state import CarriedState, decode_carried_state
from encoding import MEBIBYTE, RecordReader, get_file_size, read_file
from entries import (
    DISPATCH_JOURNAL,
    HEADER_FORMAT,
    NO_PERIOD,
    Entry,
    Header,
    Seal,
    check_chain_rules,
    check_payload_length,
    decode_header,
    decode_seal,
    follow_chain,
    get_cut,
)
from errors import prefix_errors, require, require_equal

MAX_FILE_BYTES = 512 * MEBIBYTE


class Bundle:
    """Reads one bundle directory. Each failure names the file relative to `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.seals: dict[int, Seal] = {}
        self.journal_file_names: set[str] = set()
        """The header and payload files that were read."""
        self._chains: dict[int, list[Entry]] = {}

    def read_file(self, name: str, size_limit: int = MAX_FILE_BYTES) -> bytes:
        with prefix_errors(name):
            return read_file(self.directory / name, size_limit)

    def has_identical_file(self, name: str, other_path: Path) -> bool:
        path = self.directory / name
        with prefix_errors(name):
            return path.is_file() and (path.samefile(other_path) or filecmp.cmp(path, other_path, shallow=False))

    def read_entries(self, name: str) -> Iterator[Entry]:
        with prefix_errors(name):
            size = get_file_size(self.directory / name)
            require(size, "the file is empty")
            with (self.directory / name).open("rb") as file:
                while file.tell() < size:
                    header = decode_header(RecordReader(file.read(HEADER_FORMAT.size)).read_raw(HEADER_FORMAT.size))
                    length = check_payload_length(header)
                    yield Entry(header, RecordReader(file.read(length)).read_raw(length))

    def _read_seal_entry(self, number: int) -> Seal:
        if number not in self.seals:
            chain_number = self._find_chain(number)
            self.seals[number] = (
                self._read_chained_seal(number, chain_number) if chain_number else self._read_seal_file(number)
            )
        return self.seals[number]

    def _find_chain(self, number: int) -> int | None:
        """Return the seal whose chain.entries holds seal `number`, unless that seal has its own file."""
        if (self.directory / f"seals/{number}/seal.entries").exists():
            return None
        return next((chain_number for chain_number in self._chain_numbers if chain_number >= number), None)

    @cached_property
    def _chain_numbers(self) -> list[int]:
        return self._list_seals_with_file("chain.entries")

    def _read_chained_seal(self, number: int, chain_number: int) -> Seal:
        name = f"seals/{chain_number}/chain.entries"
        if chain_number not in self._chains:
            self._chains[chain_number] = list(self.read_entries(name))
        index = len(self._chains[chain_number]) - 1 - (chain_number - number)
        require(index >= 0, f"seals/{number}/seal.entries: the file is missing, and {name} does not hold that seal")
        with prefix_errors(name):
            seal = decode_seal(self._chains[chain_number][index])
            require_equal("seal number", seal.number, number)
        return seal

    def _read_seal_file(self, number: int) -> Seal:
        name = f"seals/{number}/seal.entries"
        headers = []
        for entry in self.read_entries(name):
            headers.append(entry.header)
            last_entry = entry
        with prefix_errors(name):
            seal = decode_seal(last_entry)
            require_equal("seal number", seal.number, number)
            follow_chain(DISPATCH_JOURNAL, seal.cuts[DISPATCH_JOURNAL], headers)
        return seal

    def read_predecessor(self, seal: Seal) -> Seal | None:
        return self._read_seal_entry(seal.number - 1) if seal.number > 1 else None

    def read_seal(self, number: int) -> Seal:
        """Read a seal and check its chain rules against its predecessor."""
        seal = self._read_seal_entry(number)
        previous = self.read_predecessor(seal)
        predecessor_name = f" (after seals/{number - 1}/seal.entries)" if previous else ""
        with prefix_errors(f"seals/{number}/seal.entries{predecessor_name}"):
            check_chain_rules(previous, seal)
        return seal

    def read_carried_state(self, seal: Seal) -> CarriedState:
        name = f"seals/{seal.number}/carried.state"
        content = self.read_file(name)
        with prefix_errors(name):
            state = decode_carried_state(content)
            require_equal("carried state digest", state.compute_digest(), seal.carried_state_digest)
        return state

    def read_ranges(self, seal: Seal) -> list[list[Header]]:
        """Check the header rules of `seal`, and return the headers of its range in each journal."""
        require(not self._find_chain(seal.number), f"seals/{seal.number}/seal.entries: the file is missing")
        ranges = [self._read_range(seal, journal) for journal in range(len(seal.cuts))]
        periods = sorted({header.period for headers in ranges for header in headers} - {NO_PERIOD})
        with prefix_errors(f"seals/{seal.number}/seal.entries"):
            omitted_period = min(set(periods) - set(seal.periods), default=None)
            require(omitted_period is None, f"periods omits period {omitted_period}, which a sealed entry has")
            require_equal("periods", seal.periods, periods)
        return ranges

    def _read_range(self, seal: Seal, journal: int) -> list[Header]:
        start, end = get_cut(self.read_predecessor(seal), journal), seal.cuts[journal]
        entry_count = end.entry_index - start.entry_index
        name = f"seals/{seal.number}/journal-{journal}.headers"
        headers = []
        with prefix_errors(name):
            if entry_count:
                self.journal_file_names.add(name)
                require_equal("size", get_file_size(self.directory / name), entry_count * HEADER_FORMAT.size)
                with (self.directory / name).open("rb") as file:
                    headers = [decode_header(file.read(HEADER_FORMAT.size)) for _ in range(entry_count)]
            require_equal("last entry hash", follow_chain(journal, start, headers).entry_hash, end.entry_hash)
            for earlier, later in pairwise(headers):
                require(earlier.time_ms <= later.time_ms, f"time_ms decreases at entry {later.index}")
            for header in headers:
                header.check_period()
        return headers

    def visit_entries(self, seal: Seal, headers: list[Header], period: int, visitor: Callable[[Entry], None]) -> None:
        """Pass each entry of one range that has the header period `period` to `visitor`."""
        selected = [header for header in headers if header.period == period]
        if not selected:
            return
        suffix = "" if period == NO_PERIOD else f"-period-{period}"
        name = f"seals/{seal.number}/journal-{selected[0].journal}{suffix}.payloads"
        with prefix_errors(name):
            size = sum(map(check_payload_length, selected))
            if size:
                self.journal_file_names.add(name)
                require_equal("size", get_file_size(self.directory / name), size)
            file: BinaryIO = (self.directory / name).open("rb") if size else BytesIO()
            with file:
                for header in selected:
                    entry = Entry(header, file.read(header.payload_length))
                    with prefix_errors(f"entry {header.index}"):
                        visitor(entry)

    def list_registry_files(self) -> list[str]:
        numbers = {1, *self._list_seals_with_file("registry.entries")}
        return [f"seals/{number}/registry.entries" for number in sorted(numbers)]

    def _list_seals_with_file(self, file_name: str) -> list[int]:
        """List the directory, since a loop up to an untrusted seal number might not end."""
        names = [path.parent.name for path in self.directory.glob(f"seals/*/{file_name}")]
        return sorted(int(name) for name in names if re.fullmatch(r"[1-9][0-9]*", name))
