/** The list of recent outcomes, and the search for one by id. */

import { ApiError, describeError, fetchJson } from "./api.js";
import { renderBatteryCounts, renderDelivery } from "./delivery.js";
import {
  createSpan,
  createWarningBadge,
  getElement,
  getTypedElement,
  updateChildren,
} from "./dom.js";
import { retainEvents } from "./event-history.js";
import { formatCount, formatDateTime, formatIds, formatPower, formatTime } from "./format.js";
import { getParameter, setParameters } from "./route.js";
import { PagedTable, createNumberColumn, createTextColumn, describeEmptyTable } from "./table.js";

const STATE_CLASS_NAMES = {
  accepted: "success",
  active: "success",
  scheduled: "accent",
  completed: "muted",
  superseded: "muted",
  cancelled: "muted",
};

const searchInput = getTypedElement("instruction-search", HTMLInputElement);
const refusalsCheckbox = getTypedElement("refusals-only", HTMLInputElement);
const pauseCheckbox = getTypedElement("pause-list", HTMLInputElement);

/** @type {PagedTable<Outcome>} */
const table = new PagedTable(
  [
    createTextColumn(
      "Time",
      (outcome) => outcome.time,
      (outcome) => formatTime(outcome.time),
    ),
    createTextColumn("Instruction", (outcome) => outcome.instruction_id),
    createTextColumn("Regions", ({ regions = [] }) =>
      regions.includes("*") ? "whole fleet" : formatIds(regions),
    ),
    createNumberColumn("Peak power", (outcome) => outcome.peak_power_w, formatPower),
    createNumberColumn(
      "Unallocated",
      (outcome) => outcome.max_shortfall_w,
      (watts) => createWarningBadge(formatPower(watts), watts !== 0),
    ),
    createTextColumn("State", (outcome) => renderState(outcome).textContent, renderState),
    createTextColumn("Delivery or cause", (outcome) => outcome.detail ?? "", renderDetails),
  ],
  8,
);

/** @type {{latestOutcomes: Outcome[], refusals: Outcome[]}} */
let listedOutcomes = { latestOutcomes: [], refusals: [] };

getElement("instructions").append(table.element);
searchInput.onchange = () => setParameters({ instruction: searchInput.value.trim() });
searchInput.oninput = () => searchInput.value || setParameters({ instruction: "" });
refusalsCheckbox.onchange = () => setParameters({ refusals: refusalsCheckbox.checked ? 1 : "" });

/** @param {InstructionReference} reference */
export function formatReference(reference) {
  return reference.instruction_id ?? `entry ${reference.instruction_index}`;
}

export function updateInstructionFilters() {
  searchInput.value = getParameter("instruction");
  refusalsCheckbox.checked = getParameter("refusals") !== "";
}

/**
 * Returns the instruction in force in `region`, which may be older than all of `outcomes`.
 * @param {RegionStatus | undefined} region
 * @param {Outcome[]} outcomes
 * @param {AbortSignal} signal
 * @returns {Promise<Outcome[]>} empty if `outcomes` has it
 */
async function fetchOutcomeInForce(region, outcomes, signal) {
  const index = region?.instruction_index;
  if (!index || outcomes.some((outcome) => outcome.index === index)) {
    return [];
  }
  /** @type {EventPage} */
  const page = await fetchJson(`/events?after=${index - 1}&limit=1`, signal);
  return page.outcomes.filter((outcome) => outcome.index === index);
}

/**
 * @param {ClusterStatus} status
 * @param {import("./event-history.js").EventHistory} history
 * @param {RegionStatus | undefined} region the selected one
 * @param {number} journalMillis
 * @param {AbortSignal} signal
 */
export async function refreshOutcomes(status, history, region, journalMillis, signal) {
  const sampledOutcomes = status.outcomes;
  table.emptyText = describeEmptyTable(status.has_quorum);
  const { refusals, startMillis = journalMillis } = history;
  if (!pauseCheckbox.checked) {
    const conflicts = refusals.filter(
      ({ reason, time }) =>
        reason === "id_conflict" &&
        Date.parse(time) >= Date.parse(sampledOutcomes.at(-1)?.time ?? time),
    );
    const outcomesInForce = await fetchOutcomeInForce(region, sampledOutcomes, signal);
    const latestOutcomes = retainEvents(sampledOutcomes, conflicts.concat(outcomesInForce));
    listedOutcomes = { latestOutcomes, refusals };
  }
  const refusalCount = refusals.filter(isInScope).length;
  updateChildren(getElement("refusal-count"), [
    createWarningBadge(formatCount(refusalCount), refusalCount > 0),
    createSpan("muted", ` watched since ${formatTime(startMillis)}`),
  ]);
  const instructionId = getParameter("instruction");
  let message = "";
  try {
    /** @type {Outcome[]} */
    const outcomes = instructionId
      ? [await fetchJson(`/v1/instructions/${encodeURIComponent(instructionId)}`, signal)]
      : listedOutcomes[refusalsCheckbox.checked ? "refusals" : "latestOutcomes"].filter(isInScope);
    table.setRows(
      outcomes.map((outcome) => ({
        ...restrictToRegion(outcome, journalMillis),
        regionDelivery: region?.instruction_index === outcome.index ? region.delivery : undefined,
      })),
    );
  } catch (error) {
    if (!(error instanceof ApiError)) {
      throw error;
    }
    table.setRows([]);
    message = `No result: ${describeError(error)}.`;
  }
  getElement("search-result").textContent = message;
}

/**
 * An instruction is active, scheduled or completed if it is so in any region, so this derives the
 * state in the selected one.
 * @param {Outcome} outcome
 * @param {number} journalMillis
 * @returns {Outcome}
 */
function restrictToRegion(outcome, journalMillis) {
  const spans = outcome.spans?.filter(isInScope) ?? [];
  const isPerRegion = ["active", "scheduled", "completed"].includes(outcome.state ?? "");
  if (!isPerRegion || !isInScope(outcome) || spans.length === (outcome.spans?.length ?? 0)) {
    return outcome;
  }
  if (outcome.state === "completed") {
    const isCutShort = findEndMillis(spans) < findEndMillis(outcome.spans ?? []);
    return { ...outcome, spans, state: isCutShort ? "superseded" : "completed" };
  }
  const openSpan = spans.find((span) => Date.parse(span.end_at) > journalMillis);
  if (openSpan === undefined) {
    return { ...outcome, spans, state: "superseded" };
  }
  return {
    ...outcome,
    spans,
    state: Date.parse(openSpan.start_at) > journalMillis ? "scheduled" : "active",
  };
}

/** @param {{end_at: string}[]} spans */
function findEndMillis(spans) {
  return Math.max(...spans.map((span) => Date.parse(span.end_at)));
}

/** @param {{regions?: string[]}} outcomeOrSpan */
function isInScope({ regions = [] }) {
  const regionId = getParameter("region");
  return !regionId || regions.includes(regionId) || regions.includes("*");
}

/** @param {Outcome} outcome */
function renderState({ reason, state, unsent, delivery, peak_power_w: peakWatts }) {
  if (reason || unsent) {
    return createSpan("badge error", reason?.replaceAll("_", " ") ?? "never sent");
  }
  if (
    state === "completed" &&
    delivery &&
    delivery.applied + delivery.continued + (peakWatts ? 0 : delivery.idle) === 0
  ) {
    return createSpan(
      "badge error",
      delivery.unconfirmed + delivery.pending > 0 ? "not confirmed" : "not delivered",
    );
  }
  const label = state ?? "accepted";
  return createSpan(`badge ${STATE_CLASS_NAMES[label]}`, label);
}

/** @param {Outcome} outcome */
function renderProgress({
  detail,
  cancel,
  state,
  spans = [],
  delivery,
  regionDelivery,
  regions = [],
}) {
  if (delivery === undefined) {
    return detail ?? `cancels ${cancel}`;
  }
  if (spans.length === 0) {
    return "never in force";
  }
  if (regionDelivery && state === "active") {
    return renderBatteryCounts(regionDelivery);
  }
  return state === "scheduled"
    ? `starts ${formatDateTime(Math.min(...spans.map((span) => Date.parse(span.start_at))))}`
    : createSpan(
        "",
        renderDelivery(delivery),
        getParameter("region") && (regions.length > 1 || regions.includes("*"))
          ? " in all its regions"
          : "",
      );
}

/** @param {Outcome} outcome */
function renderDetails(outcome) {
  /** @type {[label: string, className: string, ids: string[] | undefined][]} */
  const effects = [
    ["ended by", "muted", outcome.ended_by && [formatReference(outcome.ended_by)]],
    ["displaces", "muted", outcome.cancel ? [] : outcome.displaced?.map(formatReference)],
    ["puts at risk", "warning", outcome.at_risk?.map(formatReference)],
    ["not ceased in", "error", outcome.skipped_regions],
  ];
  return createSpan(
    "",
    renderProgress(outcome),
    ...effects.flatMap(([label, className, ids]) =>
      ids?.length ? [createSpan(className, ` · ${label} ${formatIds([...new Set(ids)])}`)] : [],
    ),
  );
}
