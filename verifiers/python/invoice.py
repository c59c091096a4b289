"""The sums of the latest revisions by settlement date and region: docs/spec/bundles.md."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from encoding import JsonObject, format_decimals, saturate_integer
from replay import RevisionSummary
from statement import escape_csv_id

AMOUNT_NAMES = ("net_pence", "previous_pence", "adjustment_pence")


def compute_invoice(periods: Iterable[tuple[str, list[RevisionSummary], int]]) -> JsonObject:
    """Sum `periods`, each a settlement date, all revisions, and the seal as of which it was invoiced, or 0."""
    sums: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for settlement_date, revisions, earlier_seal in periods:
        earlier = [revision for revision in revisions if revision.seal_number <= earlier_seal]
        for region_id, net_pence in revisions[-1].pence_by_region.items():
            previous_pence = earlier[-1].pence_by_region.get(region_id, 0) if earlier else 0
            sums[settlement_date, region_id].update(
                period_count=1,
                net_pence=net_pence,
                previous_pence=previous_pence,
                adjustment_pence=saturate_integer(net_pence - previous_pence) if earlier else 0,
            )
    rows: list[JsonObject] = [
        {
            "settlement_date": settlement_date,
            "region_id": region_id,
            "period_count": row["period_count"],
            **format_decimals(**{name: saturate_integer(row[name]) for name in AMOUNT_NAMES}),
        }
        for (settlement_date, region_id), row in sorted(sums.items())
    ]
    totals = {name: saturate_integer(sum(int(row[name]) for row in rows)) for name in AMOUNT_NAMES}
    return {"rows": rows, **format_decimals(**totals)}


def encode_invoice_csv(invoice: JsonObject) -> bytes:
    columns = ("settlement_date", "region_id", "period_count", *AMOUNT_NAMES)
    rows = [{**row, "region_id": escape_csv_id(row["region_id"])} for row in invoice["rows"]]
    lines = [",".join(columns), *(",".join(str(row[column]) for column in columns) for row in rows)]
    return "".join(line + "\n" for line in lines).encode()
