"""The bytes of statement.json and batteries.csv: docs/spec/statements.md."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, datetime, timedelta, timezone
from typing import NamedTuple

from algorithms import get_system_price, settle_gb_balancing, settle_ladder, settle_pay_as_instructed
from assessments import compute_deliveries, find_offline_batteries, format_assessment
from encoding import JsonObject, check_range, compute_hash, encode_json, format_decimals, saturate_integer
from entries import MAX_S, Cut, Seal
from period_inputs import FleetTotals, PeriodInputs

FORMATS = ("rubicell-statement/1", "rubicell-statement/2", "rubicell-statement/3")
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
CSV_HEADER = "battery_id,region_id,readings_counted,readings_expected,metered_j,uninstructed_j,invalid_reference_j"


class JournalRange(NamedTuple):
    seal_number: int
    journal: int
    after: Cut
    last: Cut


@dataclass(frozen=True)
class Revision:
    document: JsonObject
    statement_json: bytes
    batteries_csv: bytes

    @property
    def digest(self) -> bytes:
        return compute_hash(self.statement_json)


def _compute_day_start(day: date) -> int:
    """Return the Unix second at which a London day starts."""
    spring_change, autumn_change = (
        last_day - timedelta(last_day.isoweekday() % 7) for last_day in (date(day.year, 3, 31), date(day.year, 10, 31))
    )
    return 86400 * (day - UNIX_EPOCH.date()).days - (3600 if spring_change < day <= autumn_change else 0)


def _format_labels(start_s: int, period_seconds: int) -> JsonObject:
    start = UNIX_EPOCH + timedelta(seconds=check_range("period start", start_s, 0, MAX_S))
    day = start.date()
    if day < date.max and _compute_day_start(day + timedelta(1)) <= start_s:
        day += timedelta(1)
    return {
        "period_start": start.strftime("%Y-%m-%dT%H:%M:%SZ"),
        "settlement_date": day.isoformat(),
        "settlement_period": (start_s - _compute_day_start(day)) // period_seconds + 1,
    }


def _format_ranges(ranges: list[JournalRange]) -> JsonObject:
    encoded = b"".join(struct.pack("<qiq32sq32s", *item[:2], *item.after, *item.last) for item in ranges)
    return {
        "range_hash": compute_hash(encoded).hex(),
        "ranges": [
            {
                "journal": journal,
                "after_hash": after.entry_hash.hex(),
                "last_hash": last.entry_hash.hex(),
                **format_decimals(seal=seal_number, after_index=after.entry_index, last_index=last.entry_index),
            }
            for seal_number, journal, after, last in ranges
        ],
    }


def _format_energy(totals: FleetTotals, battery_indexes: Sequence[int]) -> JsonObject:
    metered_j, uninstructed_j, invalid_reference_j = (
        sum(joules[index] for index in battery_indexes)
        for joules in (totals.metered_j, totals.uninstructed_j, totals.invalid_reference_j)
    )
    return format_decimals(
        metered_j=metered_j,
        attributed_j=metered_j - uninstructed_j - invalid_reference_j,
        uninstructed_j=uninstructed_j,
        invalid_reference_j=invalid_reference_j,
    )


def escape_csv_id(identifier: str) -> str:
    return "'" + identifier if identifier.startswith("-") else identifier


def _encode_batteries_csv(inputs: PeriodInputs) -> bytes:
    has_counts, totals = inputs.ruleset.has_baseline_rule, inputs.get_totals()
    rows = [CSV_HEADER + (",readings_attributed\n" if has_counts else "\n")]
    for index, battery in sorted(enumerate(inputs.registry.batteries), key=lambda item: item[1].battery_id):
        if totals.reading_counts[index] or battery.expected_count:
            region_id = inputs.registry.region_ids[battery.region_index]
            rows.append(
                f"{escape_csv_id(battery.battery_id)},{escape_csv_id(region_id)},"
                f"{totals.reading_counts[index]},{battery.expected_count},"
                f"{totals.metered_j[index]},{totals.uninstructed_j[index]},{totals.invalid_reference_j[index]}"
                + (f",{totals.attributed_counts[index]}\n" if has_counts else "\n")
            )
    return "".join(rows).encode()


def _settle_regions(inputs: PeriodInputs) -> list[JsonObject]:
    registry, totals = inputs.registry, inputs.get_totals()
    battery_indexes: list[list[int]] = [[] for _ in registry.region_ids]
    for index, battery in enumerate(registry.batteries):
        battery_indexes[battery.region_index].append(index)
    offline = find_offline_batteries(registry, inputs.market) if inputs.ruleset.has_baseline_rule else {}
    regions = []
    for region_index, region_id in sorted(enumerate(registry.region_ids), key=lambda item: item[1]):
        indexes, region = battery_indexes[region_index], inputs.get_region(region_index)
        energy = _format_energy(totals, indexes)
        if inputs.ruleset.is_version_2:
            energy |= format_decimals(ineligible_j=region.ineligible_j)
        plan = region.plan
        deliveries = compute_deliveries(registry, plan, indexes, inputs.assessment_sums, offline) if plan else {}
        if not inputs.ruleset.is_gb_balancing:
            net_pence, details = settle_pay_as_instructed(inputs, region, deliveries)
        elif plan:
            net_pence, details = settle_ladder(inputs, region, plan, deliveries)
        else:
            net_pence, details = settle_gb_balancing(inputs, region, int(energy["metered_j"]))
        if plan:
            offline_count = len(offline.keys() & indexes)
            details["assessment"] = format_assessment(
                plan, inputs.start_s, list(deliveries.values()), offline_count
            )
            if region.market.restatement_hash:
                details["assessment"]["price_restatement"] = region.market.restatement_hash.hex()
        decimals = format_decimals(
            readings_counted=sum(totals.reading_counts[index] for index in indexes),
            readings_expected=sum(registry.batteries[index].expected_count for index in indexes),
            net_pence=saturate_integer(net_pence),
        )
        regions.append({"region_id": region_id, "energy": energy, **decimals, **details})
    return regions


def _format_correction(regions: list[JsonObject], previous: Revision) -> JsonObject:
    def get_figures(region: JsonObject) -> dict[str, int]:
        return {
            "readings_counted": int(region["readings_counted"]),
            "metered_j": int(region["energy"]["metered_j"]),
            "net_pence": int(region["net_pence"]),
        }

    previous_figures = {region["region_id"]: get_figures(region) for region in previous.document["regions"]}
    totals = dict.fromkeys(["readings_counted", "metered_j", "net_pence"], 0)
    changed_regions = []
    for region in regions:
        old_figures = previous_figures.get(region["region_id"], {})
        differences = {name: value - old_figures.get(name, 0) for name, value in get_figures(region).items()}
        differences["net_pence"] = saturate_integer(differences["net_pence"])
        if any(differences.values()):
            changed_regions.append({"region_id": region["region_id"], **format_decimals(**differences)})
            totals = {name: total + differences[name] for name, total in totals.items()}
    totals["net_pence"] = saturate_integer(totals["net_pence"])
    return {"previous_revision_digest": previous.digest.hex(), "regions": changed_regions, **format_decimals(**totals)}


def _add_meter_corrections(regions: list[JsonObject], inputs: PeriodInputs, original_inputs: PeriodInputs) -> None:
    for region, original in zip(regions, _settle_regions(original_inputs)):
        if references := inputs.corrections.references_by_region[inputs.registry.region_ids.index(region["region_id"])]:
            differences = format_decimals(
                metered_j=int(region["energy"]["metered_j"]) - int(original["energy"]["metered_j"]),
                net_pence=saturate_integer(int(region["net_pence"]) - int(original["net_pence"])),
            )
            region["meter_corrections"] = {"corrections": references, **differences}


def build_revision(
    inputs: PeriodInputs,
    original_inputs: PeriodInputs,
    seal: Seal,
    ranges: list[JournalRange],
    previous: Revision | None,
) -> Revision:
    """Build the revision that `seal` yields. Both inputs have applied `ranges`, the second without meter corrections."""
    regions = _settle_regions(inputs)
    if inputs is not original_inputs:
        _add_meter_corrections(regions, inputs, original_inputs)
    batteries_csv = _encode_batteries_csv(inputs)
    counted, expected, net_pence = (
        sum(int(region[name]) for region in regions) for name in ("readings_counted", "readings_expected", "net_pence")
    )
    document: JsonObject = {
        "format": FORMATS[inputs.ruleset.is_version_2 + inputs.ruleset.has_baseline_rule],
        "cluster_id": inputs.registry.genesis.cluster_id,
        "period_seconds": inputs.period_seconds,
        "revision": previous.document["revision"] + 1 if previous else 0,
        "ruleset": {"version": inputs.ruleset.version, "digest": inputs.ruleset.digest.hex()},
        "seal": {"number": str(seal.number), "hash": seal.header.entry_hash.hex()},
        "readings": format_decimals(
            counted=counted,
            expected=expected,
            duplicates=inputs.duplicate_count,
            completeness_bp=counted * 10_000 // expected if expected else 10_000,
        ),
        "energy": _format_energy(inputs.get_totals(), range(len(inputs.registry.batteries))),
        "batteries_csv_digest": compute_hash(batteries_csv).hex(),
        "regions": regions,
        **format_decimals(period=inputs.registry.period, net_pence=saturate_integer(net_pence)),
        **_format_labels(inputs.start_s, inputs.period_seconds),
        **_format_ranges(ranges),
    }
    if inputs.ruleset.is_gb_balancing:
        is_provisional = inputs.market.system_price is None
        document["system_price"] = {"price": str(get_system_price(inputs)), "provisional": is_provisional}
    if inputs.ruleset.is_version_2:
        document["energy"] |= format_decimals(
            ineligible_j=sum(int(region["energy"]["ineligible_j"]) for region in regions)
        )
    if previous:
        document["correction"] = _format_correction(regions, previous)
    return Revision(document, encode_json(document), batteries_csv)
