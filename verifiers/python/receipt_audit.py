"""Compares receipts with the journal in both directions: docs/spec/attestation.md."""

from collections import defaultdict
from dataclasses import dataclass

from encoding import JsonObject, format_decimals, saturate_integer
from entries import CANCELLATION_TYPES, SPAN_INSTRUCTION_TYPES, CancellationEntry, EntryType, Header, InstructionEntry
from errors import VerificationError
from receipts import Receipt, check_request
from registry import Registry
from replay import Replay

ACKNOWLEDGED_TYPES = {EntryType.INSTRUCTION, *SPAN_INSTRUCTION_TYPES, *CANCELLATION_TYPES}


@dataclass
class _Unconfirmed:
    instruction_id: str
    caller: str | None = None
    """None if the entry is in none of the closing ranges."""
    amount_pence: int = 0


class ReceiptAudit:
    """Collects every difference: call examine_replay for each bundle, then create_result."""

    def __init__(self, receipts: list[Receipt]) -> None:
        self._receipts: defaultdict[int, list[Receipt]] = defaultdict(list)
        for receipt in dict.fromkeys(receipts):
            self._receipts[receipt.entry_index].append(receipt)
        self._found_receipts: set[Receipt] = set()
        self._mismatches: dict[Receipt, str] = {}
        self._unconfirmed: dict[int, _Unconfirmed] = {}
        self._examined_periods: set[int] = set()
        self._algorithm_changes: dict[int, str] = {}

    def examine_replay(self, replay: Replay) -> None:
        for header in replay.dispatch_headers:
            self._compare_header(header)
        # No correction changes what is instructed, so one revision of a period suffices.
        if replay.period in self._examined_periods:
            return
        self._examined_periods.add(replay.period)
        closing = replay.closing_range
        for header in closing.headers:
            self._compare_header(header)
            if entry := closing.instruction_entries.get(header.index) or closing.cancellation_entries.get(header.index):
                self._compare_entry(header, entry, replay.inputs.registry)
        for region in replay.revision.document["regions"]:
            self._add_amounts(replay, region)
        if replay.ruleset_change and replay.ruleset_change.changes_algorithm:
            self._algorithm_changes[replay.period] = replay.ruleset_change.describe_change()

    def create_result(self) -> JsonObject:
        without_receipt, unchecked = [], []
        for index, item in sorted(self._unconfirmed.items()):
            receipts = self._receipts.get(index, [])
            document = {
                "instruction_id": item.instruction_id,
                **format_decimals(entry_index=index, amount_pence=saturate_integer(item.amount_pence)),
                **({} if item.caller is None else {"caller": item.caller}),
            }
            if not receipts or item.caller is not None:
                without_receipt.append(document)
            elif not any(receipt in self._found_receipts or receipt in self._mismatches for receipt in receipts):
                unchecked.append(document)
        receipt_count = sum(map(len, self._receipts.values()))
        mismatches = sorted(self._mismatches.items(), key=lambda pair: pair[0].entry_index)
        return {
            "found_count": len(self._found_receipts),
            "outside_count": receipt_count - len(self._found_receipts) - len(mismatches),
            "mismatches": [message for _, message in (*mismatches, *sorted(self._algorithm_changes.items()))],
            "without_receipt": without_receipt,
            "unchecked": unchecked,
        }

    def _compare_header(self, header: Header) -> None:
        for receipt in self._receipts.get(header.index, []):
            self._compare_field(receipt, "entry hash", receipt.entry_hash, header.entry_hash.hex())
            if header.entry_type not in ACKNOWLEDGED_TYPES:
                self._record_omission(receipt, "an instruction", f"type {header.entry_type}")

    def _compare_entry(self, header: Header, entry: InstructionEntry | CancellationEntry, registry: Registry) -> None:
        instruction_id = (
            entry.instruction_id if isinstance(entry, CancellationEntry) else entry.instruction.instruction_id
        )
        has_receipt = False
        for receipt in self._receipts.get(header.index, []):
            has_receipt |= (receipt.instruction_id, receipt.entry_hash, receipt.request_digest) == (
                instruction_id,
                header.entry_hash.hex(),
                entry.request_digest.hex(),
            )
            self._compare_field(receipt, "instruction_id", receipt.instruction_id, instruction_id)
            self._compare_field(receipt, "request_digest", receipt.request_digest, entry.request_digest.hex())
            if receipt not in self._mismatches:
                try:
                    check_request(entry, header.time_ms, registry)
                    self._found_receipts.add(receipt)
                except VerificationError as error:
                    self._mismatches[receipt] = (
                        f"acknowledged instruction {instruction_id} was altered: entry {header.index}: {error}"
                    )
        if not has_receipt:
            # The journal's text must not be able to add lines or escape sequences to a report.
            caller = "".join(character if " " <= character <= "~" else "?" for character in entry.caller)
            self._unconfirmed.setdefault(header.index, _Unconfirmed(instruction_id)).caller = caller

    def _add_amounts(self, replay: Replay, region: JsonObject) -> None:
        """gb-balancing has no amount for one instruction, so that of the region's offers and bids stands for it."""
        inputs = replay.inputs
        lines = region.get("pay_as_instructed", {}).get("lines", [])
        pence_by_index = {int(line["entry_index"]): int(line["amount_pence"]) for line in lines}
        region_pence = sum(int(region.get("gb_balancing", {}).get(name, 0)) for name in ("offer_pence", "bid_pence"))
        start_ms, end_ms = 1000 * inputs.start_s, 1000 * (inputs.start_s + inputs.period_seconds)
        schedule = inputs.get_region(inputs.registry.region_ids.index(region["region_id"])).schedule
        bills_whole_profiles = inputs.ruleset.is_gb_balancing and not inputs.ruleset.is_version_2
        billed_spans = {span.entry_index: span for span, _ in reversed(schedule.accepted_spans)}
        for index, span in schedule.instructions.items():
            profile_overlaps = span.profile_start_ms < end_ms and span.profile_start_ms + span.offsets_ms[-1] > start_ms
            if profile_overlaps if bills_whole_profiles else span.overlaps(start_ms, end_ms):
                billed_spans[index] = span
        for index, span in billed_spans.items():
            receipts = self._receipts.get(index, [])
            if self._found_receipts.isdisjoint(receipts):
                for receipt in receipts:
                    self._compare_field(receipt, "instruction_id", receipt.instruction_id, span.instruction_id)
                item = self._unconfirmed.setdefault(index, _Unconfirmed(span.instruction_id))
                item.amount_pence += pence_by_index.get(index, saturate_integer(region_pence))

    def _compare_field(self, receipt: Receipt, field_name: str, expected: str, actual: str) -> None:
        if expected != actual:
            self._record_omission(receipt, f"{field_name} {expected}", actual)

    def _record_omission(self, receipt: Receipt, expected: str, actual: str) -> None:
        self._mismatches.setdefault(
            receipt,
            f"acknowledged instruction {receipt.instruction_id} is omitted: its receipt requires {expected}"
            f" at index {receipt.entry_index}, but the journal has {actual}",
        )
