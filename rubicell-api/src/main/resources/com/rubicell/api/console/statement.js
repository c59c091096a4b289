import { describeError, fetchJson } from "./api.js";
import { createDownloadLink, createElement, createMetric, createSpan, getElement } from "./dom.js";
import { showDrillDown } from "./drill-down.js";
import {
  formatCompleteness,
  formatCount,
  formatDifference,
  formatEnergy,
  formatMoney,
  formatTime,
} from "./format.js";
import { PagedTable, createNumberColumn, createTextColumn } from "./table.js";

const container = getElement("statement");
let controller = new AbortController();

/**
 * Shows one of a period's revisions.
 * @param {StatementSummary[]} revisions
 * @param {StatementSummary} summary
 */
export async function showStatement(revisions, summary) {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  const path = `/v1/statements/${summary.period}/${summary.revision}`;
  const status = createSpan("muted", "Loading…");
  container.replaceChildren(renderToolbar(revisions, summary, path), status);
  container.hidden = false;
  getElement("drill-down").hidden = true;
  try {
    /** @type {Statement} */
    const statement = await fetchJson(path, signal);
    status.textContent = `Signed by ${summary.signers.join(", ")} · seal ${summary.seal} · ruleset ${statement.ruleset.version} · SHA-256 ${summary.sha256}`;
    container.append(renderTotals(statement), ...renderCorrection(statement));
    showDrillDown(statement, []);
    container.scrollIntoView({ block: "nearest" });
  } catch (error) {
    status.replaceWith(createSpan("alert", describeError(error)));
  }
}

/** @param {StatementSummary[]} revisions @param {StatementSummary} summary @param {string} path */
function renderToolbar(revisions, summary, path) {
  const name = `${summary.period}-r${summary.revision}`;
  const options = revisions.map(
    (other) =>
      new Option(
        `Revision ${other.revision}`,
        String(other.revision),
        other === summary,
        other === summary,
      ),
  );
  const select = createElement("select", { ariaLabel: "Revision" }, ...options);
  select.onchange = () => showStatement(revisions, revisions[select.selectedIndex]);
  return createElement(
    "div",
    { className: "toolbar" },
    createElement(
      "h1",
      {},
      `Period ${summary.settlement_period} · ${summary.settlement_date} ${formatTime(summary.period_start)}`,
    ),
    select,
    ...(summary === revisions.at(-1) ? [] : [createSpan("badge warning", "Superseded")]),
    createSpan(
      "toolbar align-right",
      createDownloadLink("Bundle (zip)", `${path}/bundle.zip`, `${name}.zip`),
      createDownloadLink(
        "Batteries (CSV)",
        `${path}/bundle/batteries.csv`,
        `${name}-batteries.csv`,
      ),
      createDownloadLink("Statement (JSON)", path, `${name}-statement.json`),
    ),
  );
}

/** @param {Statement} statement */
function renderTotals({ net_pence: netPence, energy, readings, system_price: systemPrice }) {
  return createElement(
    "div",
    { className: "metrics" },
    createMetric(
      "Net amount",
      formatMoney(netPence),
      systemPrice?.provisional ? "at a provisional system price" : "after charges",
    ),
    createMetric(
      "Metered energy",
      formatEnergy(energy.metered_j),
      `${formatEnergy(energy.attributed_j)} under instructions`,
    ),
    createMetric(
      "Uninstructed energy",
      formatEnergy(energy.uninstructed_j),
      `${formatEnergy(energy.invalid_reference_j)} with an invalid reference`,
    ),
    createMetric(
      "Completeness",
      formatCompleteness(readings.counted, readings.expected),
      `${formatCount(readings.counted)} of ${formatCount(readings.expected)} readings`,
    ),
  );
}

/** @param {Statement} statement */
function renderCorrection({ correction, revision }) {
  if (correction === undefined) {
    return [];
  }
  /** @type {PagedTable<RegionDifference>} */
  const table = new PagedTable(
    [
      createTextColumn("Region", (row) => row.region_id),
      createNumberColumn(
        "Readings",
        (row) => row.readings_counted,
        (count) => formatDifference(count, formatCount),
      ),
      createNumberColumn(
        "Metered",
        (row) => row.metered_j,
        (joules) => formatDifference(joules, formatEnergy),
      ),
      createNumberColumn(
        "Net amount",
        (row) => row.net_pence,
        (pence) => formatDifference(pence, formatMoney),
      ),
    ],
    6,
    [{ ...correction, region_id: "All regions" }, ...correction.regions],
  );
  return [createElement("h2", {}, `Difference from revision ${revision - 1}`), table.element];
}
