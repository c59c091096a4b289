#!/usr/bin/env python3
"""Reproduces Rubicell statements from their bundles, without Rubicell's Java code.

Requires Python 3.10 and OpenSSL 3.0, or later. The exit status is 0 if every statement is identical
and correctly signed, 1 if anything differs or is missing, and 2 for bad usage.
"""

import argparse
import gc
import os
import re
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from audit import Audit, format_ranges
from bundle import Bundle
from encoding import JsonObject, encode_json, read_file
from errors import UsageError, VerificationError, prefix_errors
from invoice import encode_invoice_csv
from merkle import read_signed_checkpoint
from receipt_audit import ReceiptAudit
from receipts import read_signed_receipts
from trust import MAX_TRUST_FILE_BYTES, parse_trust_file

T = TypeVar("T")
NO_PERIODS = range(0)
METADATA_NAME = re.compile(r"\.(snap|snapshots?|zfs|AppleDouble|Trash.*)|__MACOSX|lost\+found", re.DOTALL)


def parse_digest(text: str) -> str:
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError(f"expected 64 hexadecimal digits, got {text!r}")
    return text.lower()


def parse_periods(text: str) -> range:
    match = re.fullmatch(r"([0-9]{1,18})-([0-9]{1,18})", text)
    if not match or int(match[1]) > int(match[2]):
        raise argparse.ArgumentTypeError(f"expected ascending period indexes as FIRST-LAST, got {text!r}")
    return range(int(match[1]), int(match[2]) + 1)


def parse_arguments(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+", help="a bundle, or a directory of bundles")
    parser.add_argument("--trust", metavar="KEY_FILE", type=Path, required=True, help="trusted-keys.pem")
    parser.add_argument(
        "--ruleset", metavar="SHA256", type=parse_digest, action="append", help="an agreed ruleset digest; repeatable"
    )
    parser.add_argument("--checkpoint", metavar="FILE", type=Path, help="a checkpoint.txt stored earlier")
    parser.add_argument(
        "--invoiced-periods", metavar="FIRST-LAST", type=parse_periods, help="the periods of the checkpoint's invoice"
    )
    parser.add_argument(
        "--receipts", metavar="FILE", type=Path, action="append", help="the operator's receipts as JSON; repeatable"
    )
    parser.add_argument("--partial-receipts", action="store_true", help="only list instructions without a receipt")
    parser.add_argument("--sample", action="store_true", help="the bundles are selected periods, not a whole span")
    parser.add_argument("--invoice", metavar="CSV_FILE", type=Path, help="write the totals by day and region")
    parser.add_argument("--json", action="store_true", help="print the result as one JSON object")
    parser.add_argument("--threads", metavar="N", type=int, default=1, help="a limit; this verifier uses one thread")
    return parser.parse_intermixed_args(arguments)


def check_arguments(arguments: argparse.Namespace) -> None:
    for path in arguments.bundles:
        if not path.is_dir():
            raise UsageError(f"BUNDLE {path} is not a directory; unpack a zip file first")
    for path in (arguments.trust, arguments.checkpoint, *(arguments.receipts or [])):
        if path and not path.is_file():
            raise UsageError(f"{path} is not a file")
    if arguments.invoice and (arguments.invoice.is_dir() or not os.access(arguments.invoice.parent, os.W_OK)):
        raise UsageError(f"--invoice {arguments.invoice} cannot be written")
    if arguments.invoiced_periods and not arguments.checkpoint:
        raise UsageError("--invoiced-periods requires --checkpoint")
    if arguments.invoice and arguments.checkpoint and not arguments.invoiced_periods:
        raise UsageError("an invoice with --checkpoint requires --invoiced-periods")
    if arguments.threads < 1:
        raise UsageError(f"--threads must be at least 1, but was {arguments.threads}")


def has_bundle_content(directory: Path) -> bool:
    return any(os.access(directory / name, os.F_OK) for name in ("statement.json", "seals"))


def parse_bundle_name(directory: Path) -> list[int]:
    """Return the period and the revision, or nothing for another name."""
    match = re.fullmatch(r"([0-9]{1,18})-r([0-9]{1,18})", directory.name)
    return [int(number) for number in match.groups()] if match else []


def is_cycle(directory: Path, depth: int) -> bool:
    return any(map(directory.samefile, list(directory.parents)[:depth]))


def find_bundles(directory: Path, depth: int = 0, allows_inaccessible: bool = False) -> list[Path]:
    """An incomplete or empty bundle counts, so that it fails and is not skipped.

    So does a path that could hide one, unless it is among a bundle's unused files, or is or is below a dot file. File systems
    and zip tools keep snapshots, trash, attributes and data that only root can read in metadata directories.
    """
    name = directory.name if depth > 0 else ""
    is_metadata = bool(METADATA_NAME.fullmatch(name))
    may_be_inaccessible = allows_inaccessible or is_metadata or name.startswith(".")
    with prefix_errors(directory):
        has_content = has_bundle_content(directory)
        is_directory = os.path.isdir(directory)
        is_listable = is_directory and os.access(directory, os.R_OK | os.X_OK)
        bundles = [directory] if has_content and not is_cycle(directory, depth) else []
        children = sorted(directory.iterdir()) if is_listable and not is_metadata and not is_cycle(directory, depth) else []
    for child in children:
        bundles += find_bundles(child, depth + 1, has_content or may_be_inaccessible)
    is_inaccessible = not is_listable if is_directory else not os.path.exists(directory)
    may_hide_bundles = is_inaccessible and not may_be_inaccessible
    return bundles or ([directory] if may_hide_bundles or depth == 0 or parse_bundle_name(directory) else [])


def load_file(path: Path, size_limit: int, parse_content: Callable[[bytes], T]) -> T:
    with prefix_errors(path):
        return parse_content(read_file(path, size_limit))


def create_report(arguments: argparse.Namespace, directories: list[Path]) -> JsonObject:
    trust = load_file(arguments.trust, MAX_TRUST_FILE_BYTES, parse_trust_file)
    checkpoint = None
    if arguments.checkpoint:
        checkpoint = load_file(arguments.checkpoint, MAX_TRUST_FILE_BYTES, partial(read_signed_checkpoint, trust=trust))
    receipts = [
        receipt
        for path in arguments.receipts or []
        for receipt in load_file(path, sys.maxsize, partial(read_signed_receipts, trust=trust))
    ]
    has_every_receipt = bool(arguments.receipts) and not arguments.partial_receipts
    receipt_audit = ReceiptAudit(receipts) if receipts or has_every_receipt else None

    audit = Audit(trust, arguments.ruleset or [], checkpoint, receipt_audit)
    for number, directory in enumerate(directories, 1):
        with prefix_errors(directory):
            revision = audit.verify_bundle(Bundle(directory)).revision
        summary = "period {period} ({period_start}) revision {revision}: net {net_pence} pence".format(
            **revision.document
        )
        if not arguments.json:
            print(f"[{number}/{len(directories)}] {summary}, sha256 {revision.digest.hex()}", flush=True)
    return audit.create_report(
        has_every_period=not arguments.sample,
        has_every_receipt=has_every_receipt,
        invoiced_periods=arguments.invoiced_periods or NO_PERIODS,
    )


def print_receipts(receipts: JsonObject) -> None:
    print("Receipts: {found_count} found in the journal, {outside_count} outside the verified ranges.".format(**receipts))
    for label, name in (("No receipt", "without_receipt"), ("Receipt not checked", "unchecked")):
        for item in receipts[name]:
            origin = (
                f"was sent by {item['caller']}"
                if "caller" in item
                else f"its entry is in the bundle of `rubicell export --entry {item['entry_index']}`"
            )
            description = "instruction {instruction_id} (entry {entry_index}) is billed {amount_pence} pence"
            print(f"{label}: {description.format(**item)}, and {origin}.")


def print_report(report: JsonObject, bundle_count: int, has_checkpoint: bool) -> None:
    if has_checkpoint and not report["failures"]:
        print("The stored checkpoint is consistent with the bundles.")
    for label, name in (
        ("Periods within the span that have no bundle", "periods_without_bundle"),
        ("Later seals exist, were not examined, and may have revised these periods", "unexamined_seals"),
        ("Periods with late inputs that await a revision", "periods_awaiting_revision"),
        ("Periods whose ruleset changed after an instruction was accepted", "periods_with_changed_ruleset"),
    ):
        if report[name]:
            print(f"{label}: {format_ranges(report[name])}.")
    if periods := sorted({int(claim["period"]) for claim in report["unchecked_baselines"]}):
        print(f"Periods with a measured baseline whose readings are in no bundle: {', '.join(map(str, periods))}.")
    for claim in report["mismatched_baselines"]:
        print(
            "Baseline mismatch: the baseline of {power_w} W for region {region_id} in period {period} is not its output"
            " without instructions in the Unix seconds {start_s} to {last_s}, or is outdated.".format(
                last_s=int(claim["end_s"]) - 1, **claim
            )
        )
    if "receipts" in report:
        print_receipts(report["receipts"])
    if not report["failures"]:
        print(
            f"OK: {bundle_count} statements of {len(report['latest_revisions'])} periods."
            f" Latest revisions as of seal {report['last_seal']}: net {report['invoice']['net_pence']} pence."
        )


def run_audit(arguments: argparse.Namespace) -> int:
    """Print the results and return the exit status."""
    check_arguments(arguments)
    try:
        directories = [directory for path in arguments.bundles for directory in find_bundles(path)]
        report = create_report(arguments, sorted(directories, key=parse_bundle_name))
        if not arguments.json:
            print_report(report, len(directories), has_checkpoint=bool(arguments.checkpoint))
    except VerificationError as error:
        report = {"failures": [str(error).encode(errors="replace").decode()]}  # A path need not be UTF-8.
    if arguments.json:
        print(encode_json(report).decode())
    sys.stdout.flush()
    for failure in report["failures"]:
        print(f"FAILED: {failure}", file=sys.stderr)
    if arguments.invoice and not report["failures"]:
        try:
            arguments.invoice.write_bytes(encode_invoice_csv(report["invoice"]))
        except OSError as error:
            raise UsageError(f"--invoice {arguments.invoice} cannot be written: {error.strerror}") from None
    return 1 if report["failures"] else 0


def main(arguments: list[str]) -> int:
    # A fleet is millions of long-lived objects without cycles, which each full collection would traverse.
    gc.set_threshold(1_000_000)
    try:
        return run_audit(parse_arguments(arguments))
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
