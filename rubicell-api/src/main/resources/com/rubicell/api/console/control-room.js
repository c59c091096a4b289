import { Poller, fetchJson } from "./api.js";
import { openCeaseDialog } from "./cease.js";
import {
  createBar,
  createElement,
  createLinkButton,
  createMetric,
  createSpan,
  getElement,
  getTypedElement,
  updateChildren,
} from "./dom.js";
import { formatCount, formatPower, formatTime, sumValues } from "./format.js";
import { createPowerChart } from "./power-chart.js";
import { PagedTable, createNumberColumn, createTextColumn } from "./table.js";

const MAX_SAMPLE_AGE_MILLIS = 5000;
const MAX_LISTED_REGIONS = 3;
const MAX_REFUSAL_COUNT = 1000;
const NATURAL_ORDER = new Intl.Collator("en-GB", { numeric: true });

/** @type {[state: DeliveryState, className: string][]} */
const DELIVERY_STATES = [
  ["applied", "success"],
  ["superseded", "muted"],
  ["unconfirmed", "warning"],
  ["undelivered", "error"],
  ["pending", "pending"],
];

/**
 * The table shows one page of regions, so these list the affected ones of all pages.
 * @type {[title: string, isAffected: (region: RegionStatus) => boolean][]}
 */
const REGION_WARNINGS = [
  ["Shortfall", (region) => region.shortfall_w !== 0],
  [
    "Over 10% unavailable",
    (region) => region.available_count < 0.9 * (region.battery_count - region.excluded_count),
  ],
];

const scopeSelect = getTypedElement("scope", HTMLSelectElement);
const refusalsCheckbox = getTypedElement("refusals-only", HTMLInputElement);
const pauseCheckbox = getTypedElement("pause-list", HTMLInputElement);
const chart = createPowerChart(getElement("power-chart"));

/** @type {PagedTable<RegionStatus>} */
const regionTable = new PagedTable(
  [
    createTextColumn("Region", (region) => region.region_id, renderRegionLink),
    createNumberColumn("Instructed", (region) => region.instructed_w, formatPower),
    createNumberColumn("Metered", (region) => region.metered_w, formatPower),
    createNumberColumn(
      "Shortfall",
      (region) => region.shortfall_w,
      (watts) => renderWarning(watts, formatPower),
    ),
    createNumberColumn("Export headroom", computeExportHeadroom, formatPower),
    createNumberColumn("Import headroom", computeImportHeadroom, formatPower),
    createNumberColumn("Available", (region) => region.available_count),
    createNumberColumn("Silent", (region) => region.offline_count, renderWarning),
    createNumberColumn("Slow", (region) => region.slow_link_count, renderWarning),
    createNumberColumn("Not delivering", (region) => region.not_delivering_count, renderWarning),
  ],
  8,
);

/** @type {PagedTable<Outcome>} */
const outcomeTable = new PagedTable(
  [
    createTextColumn(
      "Time",
      (outcome) => outcome.time,
      (outcome) => formatTime(outcome.time),
    ),
    createTextColumn("Instruction", (outcome) => outcome.instruction_id),
    createTextColumn("Regions", ({ regions = [] }) =>
      regions.length > MAX_LISTED_REGIONS ? `${regions.length} regions` : regions.join(", "),
    ),
    createNumberColumn("Peak power", (outcome) => outcome.peak_power_w, formatPower),
    createNumberColumn(
      "Shortfall",
      (outcome) => outcome.max_shortfall_w,
      (watts) => renderWarning(watts, formatPower),
    ),
    createTextColumn(
      "Outcome",
      (outcome) => outcome.outcome,
      ({ reason }) =>
        createSpan(
          `badge ${reason ? "error" : "success"}`,
          reason?.replaceAll("_", " ") ?? "accepted",
        ),
    ),
    createTextColumn(
      "Delivery or cause",
      (outcome) => outcome.detail ?? "",
      (outcome) => outcome.detail ?? renderDelivery([outcome]),
    ),
  ],
  8,
);

/** The server's clock minus this browser's. A cease is dated by the server's. */
let clockOffsetMillis = 0;

/**
 * At peak a sample spans 3 s of instructions, so refusals are kept here, newest first.
 * @type {Outcome[]}
 */
let refusals = [];

/** @type {{latestOutcomes: Outcome[], refusals: Outcome[]}} */
let listedOutcomes = { latestOutcomes: [], refusals };

export const controlRoomPoller = new Poller(1000, refreshOverview, (message) =>
  showAlert(`The api node does not answer (${message}). These figures are out of date.`, true),
);

getElement("regions").append(regionTable.element);
getElement("instructions").append(outcomeTable.element);
getElement("cease").onclick = () =>
  openCeaseDialog(scopeSelect.value, () => new Date(Date.now() + clockOffsetMillis));
scopeSelect.add(new Option("Whole fleet", ""));
scopeSelect.onchange = refusalsCheckbox.onchange = () => controlRoomPoller.restartPolling();

/** @param {string} regionId */
function selectScope(regionId) {
  scopeSelect.value = regionId;
  controlRoomPoller.restartPolling();
}

/** @param {AbortSignal} signal */
async function refreshOverview(signal) {
  const regionId = scopeSelect.value;
  getElement("cease").textContent = `Cease ${regionId || "fleet"}…`;
  /** @type {Overview} */
  const { now_ms: nowMillis, status } = await fetchJson(
    regionId ? `/overview?region=${encodeURIComponent(regionId)}` : "/overview",
    signal,
  );
  clockOffsetMillis = nowMillis - Date.now();
  getElement("sample-time").textContent = status
    ? `Updated ${formatTime(status.time_ms)}`
    : "Waiting for the first sample…";
  if (status === undefined) {
    showAlert("", true);
    return;
  }
  if (nowMillis - status.time_ms > MAX_SAMPLE_AGE_MILLIS) {
    showAlert("The api node has stopped sampling. These figures are out of date.", true);
  } else {
    showAlert(
      status.has_quorum
        ? ""
        : "No quorum: this api node reaches no dispatch leader, and refuses instructions.",
      false,
    );
  }
  const regions = status.fleet?.regions ?? [];
  renderRegions(
    regions.toSorted((first, second) => NATURAL_ORDER.compare(first.region_id, second.region_id)),
  );
  renderOutcomes(status.outcomes, regionId);
  chart.setData(status.history);
  chart.setLegend({});
  renderMetrics(
    regions.filter((region) => !regionId || region.region_id === regionId),
    status.latency,
  );
  renderNodes(status);
  renderLatency(status.latency);
}

/** @param {RegionStatus[]} regions */
function renderRegions(regions) {
  // Regions are never removed, so the selection survives a loss of quorum.
  regions.forEach((region, index) => {
    if (scopeSelect.options[index + 1]?.value !== region.region_id) {
      scopeSelect.add(new Option(region.region_id), index + 1);
    }
  });
  regionTable.setRows(regions);
  updateChildren(
    getElement("region-warnings"),
    REGION_WARNINGS.flatMap(([title, isAffected]) => {
      const links = regions.filter(isAffected).map(renderRegionLink);
      return links.length > 0
        ? [createSpan("toolbar", createSpan("badge warning", title), ...links)]
        : [];
    }),
  );
}

/** @param {RegionStatus} region */
function renderRegionLink(region) {
  return createLinkButton(region.region_id, () => selectScope(region.region_id));
}

/** @param {Outcome[]} latestOutcomes newest first @param {string} regionId */
function renderOutcomes(latestOutcomes, regionId) {
  const lastRefusalIndex = refusals[0]?.index ?? 0;
  refusals = latestOutcomes
    .filter(({ outcome, index }) => outcome === "refused" && index > lastRefusalIndex)
    .concat(refusals)
    .slice(0, MAX_REFUSAL_COUNT);
  updateChildren(getElement("refusal-count"), [renderWarning(refusals.length)]);
  if (!pauseCheckbox.checked) {
    listedOutcomes = { latestOutcomes, refusals };
  }
  const outcomes = refusalsCheckbox.checked
    ? listedOutcomes.refusals
    : listedOutcomes.latestOutcomes.filter(
        ({ regions }) => !regionId || regions === undefined || regions.includes(regionId),
      );
  outcomeTable.setRows(outcomes);
  updateChildren(getElement("delivery-totals"), [
    createSpan("", `Last ${outcomes.length}:`),
    renderDelivery(outcomes),
  ]);
}

/** @param {string} text @param {boolean} isStale */
function showAlert(text, isStale) {
  updateChildren(getElement("control-room-alert"), text ? [createSpan("", text)] : []);
  getElement("live-data").classList.toggle("stale", isStale);
}

/** @param {RegionStatus} region */
function computeExportHeadroom(region) {
  return Math.max(0, region.export_capacity_w - region.instructed_w);
}

/** @param {RegionStatus} region */
function computeImportHeadroom(region) {
  return Math.max(0, region.import_capacity_w + region.instructed_w);
}

/** @param {import("./format.js").Integer} value */
function renderWarning(value, formatValue = formatCount) {
  return createSpan(value === 0 ? "muted" : "badge warning", formatValue(value));
}

/** @param {RegionStatus[]} regions @param {LatencyBucket[]} latency */
function renderMetrics(regions, latency) {
  /** @param {(region: RegionStatus) => number} getValue */
  const formatSum = (getValue, formatValue = formatCount) =>
    regions.length > 0 ? formatValue(sumValues(regions, getValue)) : "–";
  updateChildren(getElement("metrics"), [
    createMetric(
      "Instructed",
      formatSum((region) => region.instructed_w, formatPower),
      `${formatSum((region) => Math.abs(region.shortfall_w), formatPower)} shortfall`,
    ),
    createMetric(
      "Metered",
      formatSum((region) => region.metered_w, formatPower),
      `${formatSum((region) => region.metered_w - region.instructed_w, formatPower)} from instructed`,
      "accent",
    ),
    createMetric(
      "Export headroom",
      formatSum(computeExportHeadroom, formatPower),
      `${formatSum(computeImportHeadroom, formatPower)} import headroom`,
    ),
    createMetric(
      "Available batteries",
      formatSum((region) => region.available_count),
      `of ${formatSum((region) => region.battery_count)} · ${formatSum((region) => region.excluded_count)} excluded`,
    ),
    createMetric(
      "Silent batteries",
      formatSum((region) => region.offline_count),
      `${formatSum((region) => region.slow_link_count)} slow · ${formatSum((region) => region.not_delivering_count)} not delivering`,
      regions.some((region) => region.offline_count > 0) ? "warning" : "",
    ),
    createMetric(
      "Acknowledgement p99",
      formatQuantile(latency, 0.99),
      `p50 ${formatQuantile(latency, 0.5)} · ${formatCount(countAcknowledgements(latency))} answers`,
    ),
  ]);
}

/** @param {Outcome[]} outcomes */
function renderDelivery(outcomes) {
  const totals = DELIVERY_STATES.map(([state, className]) => ({
    state,
    className,
    count: sumValues(outcomes, (outcome) => outcome.delivery?.[state] ?? 0),
  })).filter(({ count }) => count > 0);
  return createSpan(
    "",
    createBar(
      totals.map(({ className, count }) => [className, count]),
      sumValues(totals, ({ count }) => count),
    ),
    totals.map(({ state, count }) => `${formatCount(count)} ${state}`).join(", ") || "no setpoints",
  );
}

/** @param {ClusterStatus} status */
function renderNodes(status) {
  const groups = Map.groupBy(status.nodes, (report) => report.node.replace(/-\d+$/, ""));
  const term = Math.max(0, ...(groups.get("dispatch") ?? []).map((report) => report.term ?? 0));
  updateChildren(getElement("quorum"), [
    status.has_quorum
      ? createSpan("badge success", `Leader elected · term ${term}`)
      : createSpan("badge error", "No quorum"),
  ]);
  updateChildren(
    getElement("nodes"),
    [...groups].flatMap(([name, reports]) => [
      createSpan("", name),
      createSpan("toolbar", ...reports.map(renderNode)),
      createSpan("muted", `${reports.filter((report) => report.ready).length}/${reports.length}`),
    ]),
  );
  updateChildren(
    getElement("link-warnings"),
    listLinkWarnings(status.nodes).map((text) =>
      createElement("p", { className: "warning" }, text),
    ),
  );
}

/** @param {NodeReport[]} reports */
function listLinkWarnings(reports) {
  const answering = reports.filter((report) => report.ready !== undefined);
  const replicas = answering.filter(({ node }) => node.startsWith("dispatch"));
  const isolated = answering.filter(
    (report) =>
      2 * replicas.filter(({ node }) => report.unreachable_replicas.includes(node)).length >
      replicas.length,
  );
  return answering.flatMap((report) => {
    const name = `${report.node} on ${report.host}`;
    if (isolated.includes(report)) {
      return [`${name} is cut off from most dispatch replicas`];
    }
    if (report.slow_round_trip_ms) {
      return [`${name} is slow: its round trip takes ${report.slow_round_trip_ms} ms`];
    }
    const cutOffNodes = answering
      .filter(
        (other) => !isolated.includes(other) && other.unreachable_replicas.includes(report.node),
      )
      .map(({ node }) => node);
    return cutOffNodes.length > 0 ? [`${name} is cut off from ${cutOffNodes.join(", ")}`] : [];
  });
}

/** @param {NodeReport} report */
function renderNode({ node, ready, role, slow_round_trip_ms: roundTripMs }) {
  const index = node.slice(node.lastIndexOf("-") + 1);
  let [className, state] = ["success", ""];
  if (!ready) {
    [className, state] = ready === undefined ? ["error", "unreachable"] : ["warning", "not ready"];
  } else if (roundTripMs) {
    [className, state] = ["warning", role === "leader" ? "slow leader" : "slow"];
  } else if (role === "leader") {
    [className, state] = ["leader", "leader"];
  }
  return createElement(
    "span",
    { className: `badge ${className}`, title: node },
    `${index} ${state}`,
  );
}

/** @param {LatencyBucket[]} buckets */
function countAcknowledgements(buckets) {
  return buckets.at(-1)?.cumulative_count ?? 0;
}

/** @param {LatencyBucket[]} buckets @param {number} index */
function formatBucket(buckets, index) {
  return buckets[index].bound_ms === null
    ? `> ${buckets[index - 1].bound_ms} ms`
    : `≤ ${buckets[index].bound_ms} ms`;
}

/** @param {LatencyBucket[]} buckets @param {number} quantile */
function formatQuantile(buckets, quantile) {
  const rank = quantile * countAcknowledgements(buckets);
  return rank === 0
    ? "–"
    : formatBucket(
        buckets,
        buckets.findIndex((bucket) => bucket.cumulative_count >= rank),
      );
}

/** @param {LatencyBucket[]} buckets */
function renderLatency(buckets) {
  updateChildren(
    getElement("latency"),
    buckets.flatMap((bucket, index) => {
      const count = Math.max(
        0,
        bucket.cumulative_count - (buckets[index - 1]?.cumulative_count ?? 0),
      );
      return [
        createSpan("muted", formatBucket(buckets, index)),
        createBar([["accent", count]], countAcknowledgements(buckets)),
        createSpan("", formatCount(count)),
      ];
    }),
  );
}
