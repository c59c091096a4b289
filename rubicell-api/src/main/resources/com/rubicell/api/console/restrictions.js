/** The network limits, opt-outs and reserves that have not ended. */

import { fetchJson } from "./api.js";
import { createSpan, getElement } from "./dom.js";
import { formatCount, formatDateTime, formatIds, formatPower, formatWattHours } from "./format.js";
import { PagedTable, createTextColumn } from "./table.js";

/** A page of restrictions costs the dispatch leader more than a sample does. */
const REFRESH_INTERVAL_MILLIS = 5000;
const MAX_RESTRICTION_COUNT = 500;

/** @type {PagedTable<Restriction>} */
const table = new PagedTable(
  [
    createTextColumn("Restriction", (restriction) => restriction.restriction_id),
    createTextColumn("Applies to", (restriction) =>
      restriction.zone_id ? `zone ${restriction.zone_id}` : formatIds(restriction.battery_ids),
    ),
    createTextColumn("Limits", describeLimits),
    createTextColumn(
      "Start",
      (restriction) => restriction.start_at,
      (restriction) => formatDateTime(restriction.start_at),
    ),
    createTextColumn(
      "End",
      (restriction) => restriction.end_at,
      (restriction) => formatDateTime(restriction.end_at),
    ),
    createTextColumn(
      "State",
      (restriction) => restriction.state,
      ({ state }) => createSpan(state === "scheduled" ? "muted" : "badge", state.replace("_", " ")),
    ),
  ],
  6,
);

getElement("restrictions").append(table.element);

let shownRegionId = "";
let refreshMillis = -Infinity;

/** @param {string} regionId empty for the fleet @param {AbortSignal} signal */
export async function refreshRestrictions(regionId, signal) {
  if (regionId === shownRegionId && performance.now() - refreshMillis < REFRESH_INTERVAL_MILLIS) {
    return;
  }
  const filter = regionId ? `&region_id=${encodeURIComponent(regionId)}` : "";
  /** @type {{restrictions: Restriction[], next_after: string | null}} */
  const page = await fetchJson(`/v1/restrictions?limit=${MAX_RESTRICTION_COUNT}${filter}`, signal);
  shownRegionId = regionId;
  refreshMillis = performance.now();
  table.setRows(page.restrictions);
  getElement("restriction-summary").textContent =
    page.next_after === null
      ? `${formatCount(page.restrictions.length)} scheduled or in force`
      : `the first ${formatCount(page.restrictions.length)} by id · select a region for the others`;
}

/** @param {Restriction} restriction */
function describeLimits({ max_export_w: exportWatts, max_import_w: importWatts, reserve_wh }) {
  const limits =
    exportWatts === 0 && importWatts === 0
      ? ["opted out"]
      : [
          exportWatts === null ? "" : `export ≤ ${formatPower(exportWatts)}`,
          importWatts === null ? "" : `import ≤ ${formatPower(importWatts)}`,
        ];
  return [...limits, reserve_wh === null ? "" : `reserve ${formatWattHours(reserve_wh)}`]
    .filter(Boolean)
    .join(" · ");
}
