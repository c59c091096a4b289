/** What a correction changed, and why. */

import { describeError, fetchJson } from "./api.js";
import { createCsvColumns, fetchLines, parseCsv } from "./csv.js";
import { createElement, createLinkButton, createSpan } from "./dom.js";
import { createPathLink } from "./drill-down.js";
import { formatCount, formatDifference, formatEnergy, formatMoney, formatPrice } from "./format.js";
import { PagedTable, createNumberColumn, createTextColumn } from "./table.js";

const PAGE_SIZE = 6;

/**
 * Returns elements that are completed asynchronously.
 * @param {Statement} statement
 * @param {AbortSignal} signal
 */
export function renderCorrection(statement, signal) {
  const { correction, revision } = statement;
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
    PAGE_SIZE,
    [{ ...correction, region_id: "All regions" }, ...correction.regions],
  );
  const causes = createElement("div", { id: "correction-cause" });
  const loadCauses = () => {
    causes.replaceChildren("Finding the cause…");
    renderCauses(statement, Number(correction.readings_counted), signal).then(
      (children) => causes.replaceChildren(...children),
      (error) =>
        causes.replaceChildren(
          createSpan("error", `The cause is not known: ${describeError(error)}. `),
          createLinkButton("Retry", loadCauses),
        ),
    );
  };
  loadCauses();
  return [
    createElement("h2", {}, `Difference from revision ${revision - 1}`),
    table.element,
    causes,
  ];
}

/** @param {Statement} statement @param {number} readingCount @param {AbortSignal} signal */
async function renderCauses(statement, readingCount, signal) {
  const path = `/v1/statements/${statement.period}/${statement.revision}`;
  const previousPath = `/v1/statements/${statement.period}/${statement.revision - 1}`;
  /** @type {HTMLElement[]} */
  const children = [];
  /** @param {string} text */
  const addCause = (text) => children.push(createElement("h2", {}, `Cause: ${text}`));
  const correctionIds = listMeterCorrectionIds(statement);
  if (statement.system_price || correctionIds.length > 0) {
    /** @type {Statement} */
    const previous = await fetchJson(previousPath, signal);
    const [previousPrice, price] = [previous, statement].map(
      (each) => each.system_price && formatSystemPrice(each.system_price),
    );
    if (price !== previousPrice) {
      addCause(`the system price changed from ${previousPrice} to ${price}`);
    }
    const previousIds = listMeterCorrectionIds(previous);
    for (const id of correctionIds.filter((each) => !previousIds.includes(each))) {
      addCause(`the meter correction ${id}`);
    }
  }
  const { header, rows } = await fetchBatteryDifferences(path, previousPath, signal);
  /** @param {string} column */
  const describeBatteries = (column) => {
    const count = rows.filter((row) => row[header.indexOf(column)] !== "0").length;
    return count > 0 ? `${formatCount(count)} ${count === 1 ? "battery" : "batteries"}` : "";
  };
  if (readingCount > 0) {
    addCause(
      `${formatCount(readingCount)} late ${readingCount === 1 ? "reading" : "readings"} from ${describeBatteries("readings_counted")}`,
    );
  }
  const enrolledBatteries = describeBatteries("readings_expected");
  if (enrolledBatteries) {
    addCause(`the enrolment of ${enrolledBatteries} from an earlier time`);
  }
  if (rows.length > 0) {
    children.push(
      createSpan("muted", `Each figure is a difference from revision ${statement.revision - 1}.`),
    );
    const columns = createCsvColumns(header, ([batteryId, regionId]) =>
      createPathLink(batteryId, [
        { kind: "region", id: regionId },
        { kind: "battery", id: batteryId },
      ]),
    );
    children.push(new PagedTable(columns, PAGE_SIZE, rows).element);
  }
  if (children.length === 0) {
    addCause("late inputs that changed nothing, such as duplicate readings");
  }
  return children;
}

/** @param {Statement} statement */
function listMeterCorrectionIds({ regions }) {
  const corrections = regions.flatMap((region) => region.meter_corrections?.corrections ?? []);
  return [...new Set(corrections.map((correction) => correction.correction_id))];
}

/** @param {SystemPrice} systemPrice */
function formatSystemPrice({ price, provisional }) {
  return `${provisional ? "a provisional " : ""}${formatPrice(price)} per MWh`;
}

/** @param {string} path @param {string} previousPath @param {AbortSignal} signal */
async function fetchBatteryDifferences(path, previousPath, signal) {
  const previousLines = await fetchLines(`${previousPath}/bundle/batteries.csv`, signal);
  const previousRows = new Map(parseCsv(previousLines).rows.map((row) => [row[0], row]));
  const { header, rows } = parseCsv(await fetchLines(`${path}/bundle/batteries.csv`, signal));
  return {
    header,
    rows: rows
      .filter((row) => row.join() !== previousRows.get(row[0])?.join())
      .map((row) =>
        row.map((field, index) =>
          header[index].endsWith("_id")
            ? field
            : String(BigInt(field) - BigInt(previousRows.get(row[0])?.[index] ?? 0)),
        ),
      ),
  };
}
