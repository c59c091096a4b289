"""Compares `rubicell payout` with the rule pro-rata/2 (docs/spec/payout.md)."""

import csv
from collections import Counter
from fractions import Fraction

from .journal import Journal
from .records import AGGREGATOR_PERCENT, METER_STEP_J, PERIOD_S, History, Json
from .reference_settlement import round_half_away
from .report import Report

SHARES_PER_PENNY = 10**9


def compute_attributed_joules(journal: Journal, period: int, row: dict[str, str]) -> int:
    ratings = map(journal.registry[row["battery_id"]].get_rating, range(period * PERIOD_S, (period + 1) * PERIOD_S))
    held_s = int(row["readings_attributed"])
    import_j, export_j = (held_s * (110 * int(max(watts)) // 100) + METER_STEP_J for watts in zip(*ratings))
    attributed_j = int(row["metered_j"]) - int(row["uninstructed_j"]) - int(row["invalid_reference_j"])
    return max(-import_j, min(export_j, attributed_j))


def compute_weights(region: Json, rows: list[dict[str, str]], energies_j: list[int]) -> list[int]:
    if result := region.get("gb_balancing"):
        instructed_j = int(result["offer_j"]) + int(result["bid_j"])
    else:
        instructed_j = sum(int(line["instructed_j"]) for line in region["pay_as_instructed"]["lines"])
    direction, delivered_j = (instructed_j > 0) - (instructed_j < 0), int(region["assessment"]["delivered_j"])
    forgone_j = delivered_j - direction * sum(energies_j) if delivered_j > 0 else 0
    held_s, weights = max(1, sum(int(row["readings_attributed"]) for row in rows)), []
    for row, attributed_j in zip(rows, energies_j):
        share_j = int(Fraction(forgone_j * int(row["readings_attributed"]), held_s))
        weights.append(max(0, direction * attributed_j + share_j))
    return weights if any(weights) else [int(row["readings_counted"]) for row in rows]


def compute_shares(journal: Journal) -> Counter[str]:
    """Returns the shares of the latest revisions by household_id, which is empty for the unassigned ones."""
    shares = Counter[str]()
    for period, statement in {key[0]: item for key, item in sorted(journal.statements.items())}.items():
        for region in statement.document["regions"]:
            pool = int(region["net_pence"]) * (100 - AGGREGATOR_PERCENT) * SHARES_PER_PENNY // 100
            rows = [row for row in statement.battery_rows if row["region_id"] == region["region_id"]]
            weights = compute_weights(region, rows, [compute_attributed_joules(journal, period, row) for row in rows])
            shares[""] += 0 if any(weights) else pool
            for row, weight in zip(rows, weights):
                household_id = journal.registry[row["battery_id"]].get_household_id(period)
                shares[household_id] += int(Fraction(pool * weight, max(1, sum(weights))))
    return shares


def round_shares(shares: Counter[str]) -> dict[str, int]:
    remainders = {name: value % SHARES_PER_PENNY for name, value in shares.items()}
    extra_count = round_half_away(Fraction(sum(remainders.values()), SHARES_PER_PENNY))
    extra_ids = sorted(remainders, key=lambda name: (-remainders[name], name))[:extra_count]
    return {name: value // SHARES_PER_PENNY + (name in extra_ids) for name, value in shares.items()}


def check_payout(history: History, journal: Journal, report: Report) -> None:
    expected = {name: pence for name, pence in round_shares(compute_shares(journal)).items() if name and pence}
    actual = {row["household_id"]: int(row["total_pence"]) for row in csv.DictReader(history.payout_csv.splitlines())}
    report.require_condition(actual == expected, "PO_WRONG_PAYOUT", sorted(actual.items() ^ expected.items()))
    report.counts["paid_households"] = len(actual)
