#!/usr/bin/env python3
"""Reproduces Rubicell statements from their bundles, without Rubicell's Java code.

Requires Python 3.10 and OpenSSL 3.0, or later. The exit status is 0 if every statement is identical
and correctly signed, 1 at the first difference, and 2 for bad usage.
"""

import argparse
import gc
import re
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from audit import Audit
from bundle import MAX_FILE_BYTES, Bundle
from encoding import read_file
from errors import UsageError, VerificationError, prefix_errors
from merkle import read_signed_checkpoint
from receipts import Receipt, read_signed_receipts
from trust import MAX_TRUST_FILE_BYTES, parse_trust_file

T = TypeVar("T")


def parse_digest(text: str) -> str:
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError(f"expected 64 hexadecimal digits, got {text!r}")
    return text.lower()


def parse_arguments(arguments: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+", help="a bundle, or a directory of bundles")
    parser.add_argument("--trust", metavar="KEY_FILE", type=Path, required=True, help="trusted-keys.pem")
    parser.add_argument(
        "--ruleset", metavar="SHA256", type=parse_digest, action="append", help="an agreed ruleset digest; repeatable"
    )
    parser.add_argument("--checkpoint", metavar="FILE", type=Path, help="a checkpoint.txt stored earlier")
    parser.add_argument("--receipts", metavar="FILE", type=Path, help="the operator's receipts or outcomes, as JSON")
    return parser.parse_intermixed_args(arguments)


def is_bundle(directory: Path) -> bool:
    """An incomplete bundle counts, so that it fails and is not skipped."""
    return (directory / "statement.json").exists() or (directory / "seals").exists()


def find_bundles(directory: Path) -> list[Path]:
    """Return `directory` if it is a bundle, and otherwise the bundles in it."""
    if not directory.is_dir():
        raise UsageError(f"BUNDLE {directory} is not a directory")
    with prefix_errors(directory):
        if is_bundle(directory):
            return [directory]
        subdirectories = [
            path for path in directory.iterdir() if re.fullmatch(r"[0-9]+-r[0-9]+", path.name) or is_bundle(path)
        ]
    subdirectories.sort(key=lambda path: [int(number) for number in re.findall(r"[0-9]+", path.name)])
    return subdirectories or [directory]


def load_file(path: Path, size_limit: int, parse_content: Callable[[bytes], T]) -> T:
    if not path.is_file():
        raise UsageError(f"{path} is not a file")
    with prefix_errors(path):
        return parse_content(read_file(path, size_limit))


def run_audit(arguments: argparse.Namespace) -> None:
    directories = [directory for path in arguments.bundles for directory in find_bundles(path)]
    trust = load_file(arguments.trust, MAX_TRUST_FILE_BYTES, parse_trust_file)
    checkpoint = None
    if arguments.checkpoint:
        checkpoint = load_file(arguments.checkpoint, MAX_TRUST_FILE_BYTES, partial(read_signed_checkpoint, trust=trust))
    receipts: list[Receipt] = []
    if arguments.receipts:
        receipts = load_file(arguments.receipts, MAX_FILE_BYTES, partial(read_signed_receipts, trust=trust))

    audit = Audit(trust, arguments.ruleset or [], checkpoint, receipts)
    for number, directory in enumerate(directories, 1):
        with prefix_errors(directory):
            revision = audit.verify_bundle(Bundle(directory))
        summary = "period {period} ({period_start}) revision {revision}: net {net_pence} pence".format(
            **revision.document
        )
        print(f"[{number}/{len(directories)}] {summary}, sha256 {revision.digest.hex()}", flush=True)
    audit.check_all_bundles()

    periods = audit.latest_revisions.keys()
    if missing_count := max(periods) - min(periods) + 1 - len(periods):
        print(f"Periods within the span that have no bundle: {missing_count}.")
    if checkpoint:
        print("The stored checkpoint is consistent with the bundles.")
    if arguments.receipts:
        matched_count = sum(receipt in audit.matched_receipts for receipt in receipts)
        print(f"Receipts: {matched_count} found, {len(receipts) - matched_count} outside these bundles and unchecked.")
    latest = audit.latest_revisions.values()
    net_pence = sum(revision.net_pence for revision in latest)
    print(f"OK: {len(directories)} statements of {len(latest)} periods. Latest revisions: net {net_pence} pence.")


def main(arguments: list[str]) -> int:
    # A fleet is millions of long-lived objects without cycles, which each full collection would traverse.
    gc.set_threshold(1_000_000)
    try:
        run_audit(parse_arguments(arguments))
    except VerificationError as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    except UsageError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
