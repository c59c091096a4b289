/** The network limits, opt-outs and reserves that have not ended. */

import { fetchJson } from "./api.js";
import { createSpan, getElement, getTypedElement } from "./dom.js";
import { formatCount, formatDateTime, formatIds, formatPower, formatWattHours } from "./format.js";
import { getParameter, setParameters } from "./route.js";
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

const searchInput = getTypedElement("restriction-search", HTMLInputElement);
searchInput.onchange = () => setParameters({ restricted: searchInput.value.trim() });
searchInput.oninput = () => searchInput.value || setParameters({ restricted: "" });

let shownQuery = "";
let refreshMillis = -Infinity;

export function updateRestrictionSearch() {
  searchInput.value = getParameter("restricted");
}

/** @param {string} regionId empty for the fleet @param {AbortSignal} signal */
export async function refreshRestrictions(regionId, signal) {
  const searchId = getParameter("restricted");
  const query = `${regionId} ${searchId}`;
  if (query === shownQuery && performance.now() - refreshMillis < REFRESH_INTERVAL_MILLIS) {
    return;
  }
  const pages = await Promise.all(
    listFilters(regionId, searchId).map((filter) => fetchPage(filter, signal)),
  );
  shownQuery = query;
  refreshMillis = performance.now();
  const restrictions = pages.flatMap((page) => page.restrictions);
  table.setRows(restrictions);
  const count = formatCount(restrictions.length);
  const scope = searchId ? ` for ${searchId}, in any region` : "";
  getElement("restriction-summary").textContent = pages.every((page) => page.next_after === null)
    ? `${count} scheduled or in force${scope}`
    : `the first ${count} by id · select a region, or search, for the others`;
}

/** @param {string} regionId @param {string} searchId of a zone or a battery */
function listFilters(regionId, searchId) {
  if (searchId) {
    return /^[\w-]{1,64}$/.test(searchId) ? [`zone_id=${searchId}`, `battery_id=${searchId}`] : [];
  }
  return [regionId ? `region_id=${encodeURIComponent(regionId)}` : ""];
}

/**
 * @param {string} filter @param {AbortSignal} signal
 * @returns {Promise<{restrictions: Restriction[], next_after: string | null}>}
 */
function fetchPage(filter, signal) {
  return fetchJson(
    `/v1/restrictions?limit=${MAX_RESTRICTION_COUNT}${filter && "&"}${filter}`,
    signal,
  );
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
