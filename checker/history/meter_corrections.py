"""Proposes and decides meter corrections, and compares them with the journal (docs/month-end.md)."""

import asyncio
import random

from .api_clients import format_time, repeat_until_answered
from .cluster import Cluster
from .journal import Journal
from .records import PERIOD_S, CorrectionRow, History, Json, MeterCorrection, get_time
from .report import Report


def create_row(history: History, generator: random.Random) -> CorrectionRow:
    """Uses few batteries, so that corrections overlap."""
    start_s = generator.randrange(int(history.started_at), int(get_time()) - 2)
    end_s = generator.randint(start_s + 1, min(start_s + 3 * PERIOD_S, int(get_time()) - 1))
    scale_ppm = generator.choice((0, 0, -1_000_000, 500_000, 1_000_000, 1_234_567, 20_000_000))
    offset_j = 0 if scale_ppm else generator.randint(-4000, 4000)
    return CorrectionRow(generator.choice(list(history.enrolments)[:12]), start_s, end_s, scale_ppm, offset_j)


def format_row(row: CorrectionRow) -> str:
    values = f"{row.scale_ppm / 1e6}," if row.scale_ppm else f",{row.offset_j}"
    return f"{row.battery_id},{format_time(1000 * row.start_s)},{format_time(1000 * row.end_s)},{values}\n"


async def correct_meters(cluster: Cluster, history: History, seed: int, end_time: float) -> None:
    generator = random.Random(f"{seed}-meter-corrections")
    administrator, operator = map(cluster.create_api_clients, ("administrator", "operator"))
    while get_time() + 10 < end_time:
        await asyncio.sleep(generator.uniform(2, 10))
        rows = list({row.battery_id: row for row in (create_row(history, generator) for _ in range(4))}.values())
        correction_id = f"correction-{len(history.meter_corrections)}"
        is_approved = not history.meter_corrections or generator.random() < 0.7
        path = f"/v1/meter-corrections?correction_id={correction_id}&reason=test"
        content = "battery_id,start_at,end_at,scale,energy_j\n" + "".join(map(format_row, rows))
        answers = (await repeat_until_answered(administrator, path, content))[-1:]
        path = f"/v1/meter-corrections/{correction_id}/{'approve' if is_approved else 'reject'}"
        body: Json | str = {"sha256": answers[0].body.get("sha256")} if is_approved else ""
        answers += (await repeat_until_answered(operator, path, body))[-1:]
        history.meter_corrections.append(MeterCorrection(correction_id, rows, is_approved, answers))


def check_meter_corrections(history: History, journal: Journal, report: Report) -> None:
    """Each period has the rows of its approved corrections once, in order of approval, and a revision after them."""
    expected: dict[int, list[list[CorrectionRow]]] = {}
    for correction in history.meter_corrections:
        report.require_condition(all(item.status == 200 for item in correction.answers), "MC_REFUSED", correction)
        report.counts["meter_corrections"] += correction.is_approved
        periods = {second // PERIOD_S for row in correction.rows for second in range(row.start_s, row.end_s)}
        for period in periods if correction.is_approved else ():
            expected.setdefault(period, []).append(correction.rows)
    entries = [entry for entry in journal.market_entries if entry.entry_type == 68]
    seal_numbers = {key[0]: int(item.document["seal"]["number"]) for key, item in sorted(journal.statements.items())}
    for period in expected.keys() | {entry.period for entry in entries}:
        actual = [entry for entry in entries if entry.period == period]
        is_equal = [entry.values for entry in actual] == expected.get(period)
        report.require_condition(is_equal, "MC_WRONG_ENTRIES", period, expected.get(period), actual)
        last_index = journal.cuts[seal_numbers[period], 0][0] if period in seal_numbers else 0
        report.require_condition(all(entry.index <= last_index for entry in actual), "P3_REVISION_MISSING", period)
