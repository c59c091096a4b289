#!/usr/bin/env python3
"""Verifies bundles and divides them among households, without Rubicell's Java code: docs/spec/payout.md.

It writes the same payout.csv and payout.json as `rubicell payout`. The exit status is 0 if they were written,
1 if a bundle or the earlier run is invalid, and 2 for bad usage.
"""

import argparse
import csv
import re
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

from audit import Audit
from bundle import MAX_FILE_BYTES, Bundle
from encoding import JsonObject, compute_hash, encode_json, format_decimals, get_member, parse_json_object
from errors import VerificationError, prefix_errors, require, require_equal
from profiles import divide_rounded
from registry import METER_STEP_J, Battery
from replay import Replay
from statement import escape_csv_id
from trust import MAX_TRUST_FILE_BYTES, parse_trust_file
from verify import NO_PERIODS, find_bundles, load_file, parse_bundle_name

RULES = ("pro-rata/1", "pro-rata/2")
SHARES_PER_PENNY = 10**9
WHOLE_BP = 10_000
UNASSIGNED_ID = ""
CSV_HEADER = "household_id,total_pence,previous_pence,due_pence"

BatteryRow = dict[str, str]


@dataclass(frozen=True)
class DividedRevision:
    period: int
    revision: int
    sha256: str
    net_pence: int
    shares_by_household: Counter[str]


def _get_sign(value: int) -> int:
    return (value > 0) - (value < 0)


def _divide_towards_zero(numerator: int, denominator: int) -> int:
    return _get_sign(numerator) * (abs(numerator) // denominator)


def compute_attributed_joules(row: BatteryRow, battery: Battery, rule: str) -> int:
    attributed_j = int(row["metered_j"]) - int(row["uninstructed_j"]) - int(row["invalid_reference_j"])
    if rule == "pro-rata/1" or "readings_attributed" not in row:
        return attributed_j
    ratings = [battery.rating, *dict(battery.rating_changes).values()]
    import_j, export_j = (
        int(row["readings_attributed"]) * (110 * int(max(watts)) // 100) + METER_STEP_J for watts in zip(*ratings)
    )
    return max(-import_j, min(export_j, attributed_j))


def compute_weights(region: JsonObject, rows: list[BatteryRow], energies_j: list[int]) -> list[int]:
    direction, forgone_j = _get_sign(int(region["energy"]["attributed_j"])), 0
    if "assessment" in region:
        if result := region.get("gb_balancing"):
            direction = _get_sign(int(result["offer_j"]) + int(result["bid_j"]))
        else:
            direction = _get_sign(sum(int(line["instructed_j"]) for line in region["pay_as_instructed"]["lines"]))
        delivered_j = int(region["assessment"]["delivered_j"])
        forgone_j = delivered_j - direction * sum(energies_j) if delivered_j > 0 else 0
    held_counts = [int(row.get("readings_attributed", 0)) for row in rows]
    total_held_count = max(1, sum(held_counts))
    weights = [
        max(0, direction * energy_j + _divide_towards_zero(forgone_j * held_count, total_held_count))
        for energy_j, held_count in zip(energies_j, held_counts)
    ]
    return weights if any(weights) else [int(row["readings_counted"]) for row in rows]


def divide_revision(replay: Replay, rule: str, aggregator_share_bp: int) -> DividedRevision:
    document = replay.revision.document
    battery_by_id = {battery.battery_id: battery for battery in replay.inputs.registry.batteries}
    rows_by_region: defaultdict[str, list[BatteryRow]] = defaultdict(list)
    for row in csv.DictReader(replay.revision.batteries_csv.decode().splitlines()):
        rows_by_region[row["region_id"].removeprefix("'")].append(row)
    shares = Counter[str]()
    for region in document["regions"]:
        pool = int(region["net_pence"]) * (WHOLE_BP - aggregator_share_bp) * (SHARES_PER_PENNY // WHOLE_BP)
        rows = rows_by_region[region["region_id"]]
        batteries = [battery_by_id[row["battery_id"].removeprefix("'")] for row in rows]
        energies_j = [compute_attributed_joules(row, battery, rule) for row, battery in zip(rows, batteries)]
        weights = compute_weights(region, rows, energies_j)
        if total_weight := sum(weights):
            for battery, weight in zip(batteries, weights):
                shares[battery.household_id] += _divide_towards_zero(pool * weight, total_weight)
        else:
            shares[UNASSIGNED_ID] += pool
    return DividedRevision(
        replay.period, document["revision"], replay.revision.digest.hex(), int(document["net_pence"]), shares
    )


def round_shares(shares_by_household: Counter[str]) -> Counter[str]:
    """Return each household's pence, by the largest remainders."""
    remainders = {household_id: shares % SHARES_PER_PENNY for household_id, shares in shares_by_household.items()}
    pence = Counter({household_id: shares // SHARES_PER_PENNY for household_id, shares in shares_by_household.items()})
    ranked_ids = sorted(remainders, key=lambda household_id: (-remainders[household_id], household_id))
    pence.update(ranked_ids[: divide_rounded(sum(remainders.values()), SHARES_PER_PENNY)])
    return pence


def read_previous_totals(directory: Path, terms: JsonObject, audit: Audit) -> Counter[str]:
    """Return the `total_pence` of an earlier run, which must have the same `terms` and no unverified revision."""
    summary = load_file(directory / "payout.json", MAX_FILE_BYTES, parse_json_object)
    content = load_file(directory / "payout.csv", MAX_FILE_BYTES, bytes)
    with prefix_errors(directory / "payout.json"):
        for name, value in (*terms.items(), ("payout_csv_sha256", compute_hash(content).hex())):
            require_equal(name, summary.get(name), value)
        require(summary.get("rule") in RULES, f"rule must be one of {', '.join(RULES)}")
        for item in get_member(summary, "revisions", list):
            period, revision = get_member(item, "period", str), get_member(item, "revision", int)
            digests = audit.list_digests(int(period))
            require(0 <= revision < len(digests), f"no bundle has revision {revision} or later of period {period}")
            require_equal(f"sha256 of period {period}", item.get("sha256"), digests[revision].hex())
    rows = csv.DictReader(content.decode().splitlines())
    return Counter({row["household_id"].removeprefix("'"): int(row["total_pence"]) for row in rows})


def encode_payout(terms: JsonObject, revisions: list[DividedRevision], previous: Counter[str]) -> dict[str, bytes]:
    """Return the content of each output file by name."""
    shares = Counter[str]()
    for revision in revisions:
        shares.update(revision.shares_by_household)
    totals = round_shares(shares)
    unassigned_pence = totals.pop(UNASSIGNED_ID, 0)
    lines = [CSV_HEADER] + [
        f"{escape_csv_id(name)},{totals[name]},{previous[name]},{totals[name] - previous[name]}"
        for name in sorted(totals.keys() | previous.keys())
        if totals[name] or previous[name]
    ]
    content = "".join(line + "\n" for line in lines).encode()
    net_pence = sum(revision.net_pence for revision in revisions)
    summary = {
        **terms,
        "revisions": [{"period": str(item.period), "revision": item.revision, "sha256": item.sha256} for item in revisions],
        "payout_csv_sha256": compute_hash(content).hex(),
        **format_decimals(
            net_pence=net_pence,
            households_pence=totals.total(),
            unassigned_pence=unassigned_pence,
            aggregator_pence=net_pence - totals.total() - unassigned_pence,
            due_pence=totals.total() - previous.total(),
        ),
    }
    return {"payout.csv": content, "payout.json": encode_json(summary)}


def create_files(arguments: argparse.Namespace) -> dict[str, bytes]:
    trust = load_file(arguments.trust, MAX_TRUST_FILE_BYTES, parse_trust_file)
    audit = Audit(trust, [], None, None)
    latest: dict[int, DividedRevision] = {}
    for directory in sorted((item for path in arguments.bundles for item in find_bundles(path)), key=parse_bundle_name):
        with prefix_errors(directory):
            replay = audit.verify_bundle(Bundle(directory))
            divided = divide_revision(replay, arguments.rule, arguments.aggregator_share_bp)
        latest[divided.period] = max(divided, latest.get(divided.period, divided), key=lambda item: item.revision)
    report = audit.create_report(has_every_period=True, has_every_receipt=False, invoiced_periods=NO_PERIODS)
    require(not report["failures"], "; ".join(report["failures"]))
    require_equal("periods without a bundle", report["periods_without_bundle"], [])
    terms = {"cluster_id": trust.cluster_id, "aggregator_share_bp": arguments.aggregator_share_bp}
    previous = read_previous_totals(arguments.previous, terms, audit) if arguments.previous else Counter[str]()
    return encode_payout({"rule": arguments.rule, **terms}, [latest[period] for period in sorted(latest)], previous)


def parse_basis_points(text: str) -> int:
    if not re.fullmatch(r"[0-9]{1,3}(\.[0-9]{1,2})?", text) or Decimal(text) > 100:
        raise argparse.ArgumentTypeError(f"expected 0 to 100 with at most two decimals, got {text!r}")
    return int(Decimal(text) * 100)


def main(argument_texts: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("bundles", metavar="BUNDLE", type=Path, nargs="+", help="a bundle, or a directory of bundles")
    parser.add_argument("--trust", metavar="KEY_FILE", type=Path, required=True, help="trusted-keys.pem")
    parser.add_argument(
        "--aggregator-percent", metavar="PERCENT", dest="aggregator_share_bp", type=parse_basis_points, required=True
    )
    parser.add_argument("--rule", choices=RULES, default=RULES[-1], help="default: %(default)s")
    parser.add_argument("--previous", metavar="DIR", type=Path, help="the --output of the span's last run")
    parser.add_argument("--output", metavar="DIR", type=Path, required=True, help="a new directory")
    arguments = parser.parse_intermixed_args(argument_texts)
    if arguments.output.exists():
        parser.error(f"--output {arguments.output} already exists")
    for path in (*arguments.bundles, arguments.trust, arguments.previous):
        if path and not path.exists():
            parser.error(f"{path} does not exist")
    try:
        files = create_files(arguments)
        with prefix_errors(arguments.output):
            arguments.output.mkdir(parents=True)
            for name, content in files.items():
                (arguments.output / name).write_bytes(content)
    except VerificationError as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    print(f"Wrote payout.csv and payout.json to {arguments.output}.")
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
