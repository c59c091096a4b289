#!/usr/bin/env python3
"""Checks Rubicell's promises under seeded faults, with clients and checks that share no code with the product.

Run it from the project checkout. It needs openssl and the 400 ports from --base-port. Partitions also need root, nft
and a network namespace whose only interface is lo. The seed fixes the fleet and
the sequence of faults, but not thread timing. One round of all faults takes about 1,500 s. Every run ends with a
self-test on mutated copies of its history. The exit status is 0 only if there is no violation.
"""

import argparse
import pickle
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from history.availability import print_availability
from history.checks import CHECKS
from history.cluster import JOURNAL_NODES, RUBICELL, has_private_loopback
from history.journal import read_bundles
from history.mutations import run_self_test
from history.report import Report
from history.workload import Options, record_history

SUMMARY_COUNTS = [
    "accepted",
    "refused",
    "indeterminate",
    "setpoints_applied",
    "readings",
    "statements",
    "corrections",
    "oracle_regions",
    "mutations_detected",
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=1500, help="time during which faults start")
    parser.add_argument("--base-port", type=int, default=21000)
    parser.add_argument("--battery-count", type=int, default=240)
    parser.add_argument("--faults", nargs="+", default=[], help="scenario names from history/faults.py (default: all)")
    parser.add_argument(
        "--small-retention", action="store_true", help="64 KiB segments and 2 retained seals, to force snapshots"
    )
    parser.add_argument(
        "--output-directory", type=Path, help="a new directory to keep (default: temporary, kept only on failure)"
    )
    parser.add_argument("--no-partitions", action="store_true", help="omit the faults that need nftables")
    parser.add_argument(
        "--no-fleet-changes", action="store_true", help="omit fleet changes, restrictions, corrections and rebalances"
    )
    parser.add_argument("--add-shard", action="store_true", help="start with one metering shard, and add the second")
    parser.add_argument("--gb-balancing", action="store_true", help="settle under gb-balancing, with market imports")
    parser.add_argument("--no-self-test", action="store_true", help="omit the checks of mutated histories")
    parser.add_argument("--recheck", action="store_true", help="check the history in --output-directory again")
    arguments = parser.parse_args()
    if arguments.recheck and not arguments.output_directory:
        parser.error("--recheck requires --output-directory")
    if not arguments.recheck and not Path(RUBICELL).exists():
        parser.error(f"{RUBICELL} does not exist: run from the project checkout")
    if not arguments.recheck and not arguments.no_partitions and not has_private_loopback():
        parser.error("partitions need a network namespace whose only interface is lo; or pass --no-partitions")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    output_directory = (arguments.output_directory or Path(tempfile.mkdtemp(prefix="check-history-"))).resolve()
    print(f"output_directory={output_directory}", flush=True)
    if arguments.recheck:
        history = pickle.loads((output_directory / "history.pickle").read_bytes())
    else:
        output_directory.mkdir(parents=True, exist_ok=True)
        options = Options(
            seed=arguments.seed,
            duration_s=arguments.duration_s,
            base_port=arguments.base_port,
            battery_count=arguments.battery_count,
            fault_names=arguments.faults,
            has_small_retention=arguments.small_retention,
            has_partitions=not arguments.no_partitions,
            has_fleet_changes=not arguments.no_fleet_changes,
            has_spare_shard=arguments.add_shard,
            is_gb_balancing=arguments.gb_balancing,
        )
        history = record_history(options, output_directory)
    journal = read_bundles(output_directory / "bundles", len(JOURNAL_NODES))
    report = Report()
    if journal.instructions and journal.readings:
        for check in CHECKS:
            check(history, journal, report)
        print_availability(history, journal)
        if not arguments.no_self_test:
            run_self_test(history, journal, report)
    else:
        report.require_condition(
            False, "EMPTY_HISTORY", "no exported instructions or readings", history.liveness_failures
        )
    print(f"counts: {dict(sorted(report.counts.items()))}\nmaxima: {report.maxima}")
    print(f"evaluated conditions: {dict(sorted(report.evaluations.items()))}")
    for code, messages in report.violations.items():
        print(f"VIOLATION {code}: {len(messages)}", *(f"  {message[:1200]}" for message in messages[:3]), sep="\n")
    violation_count = sum(map(len, report.violations.values()))
    if not violation_count and not arguments.output_directory:
        shutil.rmtree(output_directory)
    counts = " ".join(f"{name}={report.counts[name]}" for name in SUMMARY_COUNTS)
    verdict = f"FAIL {','.join(report.violations)}" if violation_count else "PASS"
    print(f"{verdict} violations={violation_count} faults={len(history.faults)} {counts}")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
