/**
 * Tables in the CSV of bundles and of `explain`. Their fields are identifiers, numbers and times, so
 * none is quoted. An apostrophe occurs only as the guard against spreadsheet formulas.
 */

import { sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount, formatEnergy, formatTime } from "./format.js";
import { createNumberColumn, createTextColumn } from "./table.js";

/** @typedef {{header: string[], rows: string[][]}} CsvTable */

/** @type {Record<string, string>} */
const TITLES_BY_CSV_COLUMN = {
  battery_id: "Battery",
  region_id: "Region",
  instruction_id: "Instruction",
  readings_counted: "Readings",
  readings_expected: "Expected readings",
  readings_attributed: "Instructed readings",
  metered_j: "Metered",
  delivered_j: "Delivered",
  uninstructed_j: "Uninstructed",
  invalid_reference_j: "Invalid reference",
  time: "Time",
  energy_j: "Energy (J)",
  counted_as: "Counted as",
  instruction_index: "Instruction entry",
  journal: "Journal",
  entry_index: "Reading entry",
  offset: "Offset",
  original_j: "Original (J)",
  correction_id: "Meter correction",
};

/** @param {string} path @param {AbortSignal} signal */
export async function fetchLines(path, signal) {
  const response = await sendRequest(path, { signal });
  return (await response.text()).replaceAll("'", "").trimEnd().split("\n");
}

/**
 * Returns the rows of one region, or all rows if `regionId` is empty or there is no region column.
 * @param {string[]} lines
 * @returns {CsvTable}
 */
export function parseCsv(lines, regionId = "") {
  const header = lines[0].split(",");
  const regionIndex = regionId ? header.indexOf("region_id") : -1;
  const rows = lines
    // A fleet's file has mostly other regions' lines, which need not be split.
    .filter((line, index) => index > 0 && (regionIndex < 0 || line.includes(regionId)))
    .map((line) => line.split(","))
    .filter((row) => regionIndex < 0 || row[regionIndex] === regionId);
  return { header, rows };
}

/** @param {CsvTable} table @param {string} fileName */
export function downloadCsv({ header, rows }, fileName) {
  const lines = [header, ...rows].map((row) => {
    const fields = row.map((field, index) =>
      header[index].endsWith("_id") && field.startsWith("-") ? `'${field}` : field,
    );
    return `${fields.join(",")}\n`;
  });
  const href = URL.createObjectURL(new Blob(lines, { type: "text/csv" }));
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/**
 * @param {string[]} header
 * @param {(row: string[]) => HTMLElement} createBatteryLink
 * @returns {import("./table.js").Column<string[]>[]}
 */
export function createCsvColumns(header, createBatteryLink) {
  return header.map((name, index) => {
    const title = TITLES_BY_CSV_COLUMN[name] ?? name;
    /** @param {string[]} row */
    const getField = (row) => row[index];
    switch (name) {
      case "battery_id":
        return createTextColumn(title, getField, createBatteryLink);
      case "time":
        return createTextColumn(title, (row) => formatTime(getField(row)));
      case "region_id":
      case "instruction_id":
      case "counted_as":
      case "correction_id":
        return createTextColumn(title, getField);
      default:
        return createNumberColumn(
          title,
          getField,
          name.endsWith("_j") && !title.endsWith("(J)") ? formatEnergy : formatCount,
        );
    }
  });
}
