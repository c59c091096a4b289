/** The network limits, opt-outs and reserves that have not ended. */

import { ApiError, fetchJson } from "./api.js";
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
  const pages = searchId
    ? await searchRestrictions(searchId, signal)
    : [await fetchPage(regionId && `region_id=${encodeURIComponent(regionId)}`, signal)];
  shownQuery = query;
  refreshMillis = performance.now();
  const restrictionsById = new Map(
    pages.flatMap((page) => page.restrictions).map((each) => [each.restriction_id, each]),
  );
  table.setRows([...restrictionsById.values()]);
  const count = formatCount(restrictionsById.size);
  const scope = searchId ? ` for ${searchId}, in any region` : "";
  getElement("restriction-summary").textContent = pages.every((page) => page.next_after === null)
    ? `${count} scheduled or in force${scope}`
    : `the first ${count} by id · select a region, or search, for the others`;
}

/** @typedef {{restrictions: Restriction[], next_after: string | null}} RestrictionPage */

/**
 * @param {string} id of a restriction, a zone or a battery @param {AbortSignal} signal
 * @returns {Promise<RestrictionPage[]>}
 */
async function searchRestrictions(id, signal) {
  if (!/^[\w-]{1,64}$/.test(id)) {
    return [];
  }
  const requests = [
    fetchPage(`zone_id=${id}`, signal),
    fetchPage(`battery_id=${id}`, signal),
    fetchJson(`/v1/restrictions/${id}`, signal).then((/** @type {Restriction} */ restriction) => ({
      restrictions: restriction.state === "ended" ? [] : [restriction],
      next_after: null,
    })),
  ];
  return Promise.all(requests.map((request) => request.catch(replaceUnknownId)));
}

/** @param {unknown} error @returns {RestrictionPage} */
function replaceUnknownId(error) {
  if (error instanceof ApiError && error.reason === "not_found") {
    return { restrictions: [], next_after: null };
  }
  throw error;
}

/** @param {string} filter @param {AbortSignal} signal @returns {Promise<RestrictionPage>} */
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
