import { StreamFollower } from "./api.js";
import { CeaseDialog } from "./cease.js";
import { createLatencyMetric, listShardAlarms, renderLatency, renderNodes } from "./cluster.js";
import { getElement, getTypedElement, showAlarms, updateChildren } from "./dom.js";
import { hasEventGaps, updateEventHistory } from "./event-history.js";
import { formatIds, formatTime } from "./format.js";
import { formatReference, refreshOutcomes, updateInstructionFilters } from "./instructions.js";
import { createPowerChart } from "./power-chart.js";
import { createRegionMetrics, isSilent, renderRegions } from "./regions.js";
import { refreshRestrictions, updateRestrictionSearch } from "./restrictions.js";
import { getParameter, setParameters } from "./route.js";
import { renderSchedule } from "./schedule.js";

const MAX_SAMPLE_AGE_MILLIS = 5000;
const NATURAL_ORDER = new Intl.Collator("en-GB", { numeric: true });

const scopeSelect = getTypedElement("scope", HTMLSelectElement);
const ceaseButton = getTypedElement("cease", HTMLButtonElement);
const chart = createPowerChart(getElement("power-chart"));

/** Journal time, by which a cease is dated, minus this browser's clock. */
let clockOffsetMillis = 0;

/** @type {string[]} Regions are never removed, so these outlast a loss of quorum. */
let regionIds = [];

/** The region whose figures are on the page, which is empty for the fleet. */
let renderedRegionId = "";

const follower = new StreamFollower(showOverview, markOutOfDate);

ceaseButton.onclick = () =>
  new CeaseDialog(
    getParameter("region"),
    () => new Date(Date.now() + clockOffsetMillis),
  ).showDialog();
scopeSelect.onchange = () => setParameters({ region: scopeSelect.value });

/** @type {View} */
export const controlRoomView = {
  showRoute() {
    ceaseButton.disabled = false;
    ceaseButton.textContent = `Cease ${getParameter("region") || "fleet"}…`;
    if (renderedRegionId !== getParameter("region")) {
      getElement("live-data").classList.add("stale");
      renderMetrics([], []);
      chart.setData([[], [], []]);
    }
    renderScopeSelect();
    updateInstructionFilters();
    updateRestrictionSearch();
    const regionId = getParameter("region");
    follower.followStream(
      `/overview/stream${regionId ? `?region=${encodeURIComponent(regionId)}` : ""}`,
    );
  },
  stopPolling() {
    follower.stopStream();
    getElement("live-data").classList.add("stale");
  },
};

function renderScopeSelect() {
  const regionId = getParameter("region");
  updateChildren(
    scopeSelect,
    [...new Set(["", ...regionIds, regionId])].map((id) => new Option(id || "Whole fleet", id)),
  );
  if (scopeSelect.value !== regionId) {
    scopeSelect.value = regionId;
  }
}

/** @param {string} cause */
function markOutOfDate(cause) {
  showAlarms([`These figures are out of date: ${cause}.`]);
  getElement("live-data").classList.add("stale");
}

/** @param {Overview} overview @param {AbortSignal} signal */
async function showOverview({ now_ms: nowMillis, journal_time_ms: journalMillis, status }, signal) {
  const regionId = getParameter("region");
  clockOffsetMillis = journalMillis - Date.now();
  getElement("sample-time").textContent = status
    ? `Updated ${formatTime(status.time_ms)}`
    : "Waiting for the first sample…";
  getElement("live-data").classList.toggle("stale", status === undefined);
  if (status === undefined) {
    showAlarms([]);
    return;
  }
  const regions = (status.fleet?.regions ?? []).toSorted((first, second) =>
    NATURAL_ORDER.compare(first.region_id, second.region_id),
  );
  if (status.fleet) {
    regionIds = regions.map((region) => region.region_id);
    renderScopeSelect();
  }
  if (nowMillis - status.time_ms > MAX_SAMPLE_AGE_MILLIS) {
    markOutOfDate("the api node has stopped sampling");
  } else {
    showAlarms(listAlarms(status, regionId), [
      ...listBookingWarnings(status.schedule.bookings),
      ...(hasEventGaps() ? ["Earlier notices and refusals are still loading."] : []),
    ]);
  }
  const isUnknownRegion = Boolean(status.fleet && regionId && !regionIds.includes(regionId));
  ceaseButton.disabled = getElement("restrictions").hidden = isUnknownRegion;
  getElement("restriction-summary").hidden = isUnknownRegion;
  renderedRegionId = regionId;
  renderRegions(regions);
  chart.setData(status.history);
  chart.setLegend({});
  renderMetrics(
    regions.filter((region) => !regionId || region.region_id === regionId),
    status.latency,
  );
  renderNodes(status);
  renderLatency(status.latency);
  const history = await updateEventHistory(status, journalMillis, signal);
  renderSchedule({ ...status, notices: history.notices });
  await refreshOutcomes(
    status,
    history,
    regions.find((region) => region.region_id === regionId),
    journalMillis,
    signal,
  );
  if (status.has_quorum && (!regionId || regionIds.includes(regionId))) {
    await refreshRestrictions(regionId, signal);
  }
}

/** @param {RegionStatus[]} regions @param {LatencyBucket[]} latency */
function renderMetrics(regions, latency) {
  updateChildren(getElement("metrics"), [
    ...createRegionMetrics(regions),
    createLatencyMetric(latency),
  ]);
}

/** @param {ClusterStatus} status @param {string} regionId */
function listAlarms({ has_quorum: hasQuorum, fleet, nodes }, regionId) {
  if (!hasQuorum) {
    return ["No quorum: this api node reaches no dispatch leader, and refuses instructions."];
  }
  if (fleet === undefined) {
    return ["The dispatch leader has not reported the fleet's state."];
  }
  const alarms = listShardAlarms(nodes);
  const silentIds = fleet.regions.filter(isSilent).map((region) => region.region_id);
  if (silentIds.length > 0) {
    const scope = fleet.regions.some((region) => region.reporting_count > 0)
      ? formatIds(silentIds)
      : "the fleet";
    alarms.push(`No battery in ${scope} is reporting, so the power there is not known.`);
  }
  if (regionId && !regionIds.includes(regionId)) {
    alarms.push("The selected region does not exist.");
  }
  return alarms;
}

/** @param {Booking[]} bookings */
function listBookingWarnings(bookings) {
  const ids = new Set(bookings.filter((booking) => booking.missing_wh > 0).map(formatReference));
  return ids.size > 0 ? [`The batteries lack the energy for ${formatIds([...ids])}.`] : [];
}
