import { describeError, fetchJson } from "./api.js";
import { renderCorrection } from "./correction.js";
import {
  createDownloadLink,
  createElement,
  createLinkButton,
  createMetric,
  createSpan,
  getElement,
  updateChildren,
} from "./dom.js";
import { hideDrillDown, parsePath, showDrillDown } from "./drill-down.js";
import {
  formatCompleteness,
  formatCount,
  formatEnergy,
  formatMoney,
  formatPrice,
  formatTime,
  formatZone,
} from "./format.js";
import { getIntegerParameter, getParameter, setParameters } from "./route.js";

const body = getElement("statement-body");
let controller = new AbortController();

/** @type {{sha256?: string, statement?: Statement, path?: string}} what is shown or loading */
let shown = {};

/**
 * Shows the revision and the drill-down that the URL names, and whether it has been superseded.
 * @param {StatementSummary[]} revisions those of the selected period, or none
 */
export async function showStatement(revisions) {
  const latest = revisions.at(-1);
  const selectedRevision = getIntegerParameter("revision") ?? latest?.revision;
  const summary = revisions.find(({ revision }) => revision === selectedRevision);
  const isChanged = shown.sha256 !== summary?.sha256;
  if (isChanged) {
    controller.abort();
    controller = new AbortController();
    shown = { sha256: summary?.sha256 };
    body.replaceChildren(createSpan("muted", "Loading…"));
    hideDrillDown();
  }
  getElement("selection").hidden = latest === undefined;
  getElement("statement").hidden = summary === undefined;
  if (summary === undefined) {
    if (latest) {
      updateChildren(getElement("superseded"), [
        createSpan("", `Revision ${selectedRevision} does not exist.`),
        createRevisionLink(latest),
      ]);
    }
    return;
  }
  const path = `/v1/statements/${summary.period}/${summary.revision}`;
  renderHeader(revisions, summary, path);
  if (isChanged) {
    await loadStatement(path, controller.signal);
  }
  if (shown.statement && shown.path !== getParameter("path")) {
    shown.path = getParameter("path");
    showDrillDown(shown.statement, parsePath(shown.path));
  }
}

/** Makes the drill-down read its filter, order and page from the URL again. */
export function resetDrillDown() {
  shown.path = undefined;
}

/** @param {StatementSummary} summary */
function createRevisionLink({ revision }) {
  return createLinkButton(`Show revision ${revision}`, () => setParameters({ revision }));
}

/** @param {string} path @param {AbortSignal} signal */
async function loadStatement(path, signal) {
  try {
    /** @type {Statement} */
    const statement = await fetchJson(path, signal);
    shown.statement = statement;
    body.replaceChildren(renderTotals(statement), ...renderCorrection(statement, signal));
  } catch (error) {
    if (!signal.aborted) {
      shown = {}; // The next poll tries again.
      body.replaceChildren(
        createSpan("alert", `The statement cannot be loaded: ${describeError(error)}.`),
      );
    }
  }
}

/** @param {StatementSummary[]} revisions @param {StatementSummary} summary @param {string} path */
function renderHeader(revisions, summary, path) {
  const latest = revisions[revisions.length - 1];
  const children = [
    renderToolbar(revisions, summary, path),
    createSpan(
      "muted",
      `Signed by ${summary.signers.join(", ")} · seal ${summary.seal} · SHA-256 ${summary.sha256}`,
    ),
  ];
  updateChildren(getElement("statement-header"), children);
  updateChildren(
    getElement("superseded"),
    summary.superseded
      ? [
          createSpan(
            "",
            `Revision ${summary.revision} is superseded. The net amount is now ${formatMoney(latest.net_pence)}.`,
          ),
          createRevisionLink(latest),
        ]
      : [],
  );
}

/** @param {StatementSummary[]} revisions @param {StatementSummary} summary @param {string} path */
function renderToolbar(revisions, summary, path) {
  const name = `${summary.period}-r${summary.revision}`;
  const options = revisions.map(
    (other) =>
      new Option(
        `Revision ${other.revision}${other.superseded ? " (superseded)" : ""}`,
        String(other.revision),
        other === summary,
        other === summary,
      ),
  );
  const select = createElement("select", { ariaLabel: "Revision" }, ...options);
  select.onchange = () => setParameters({ revision: select.value });
  return createElement(
    "div",
    { className: "toolbar" },
    createElement(
      "h1",
      {},
      `Period ${summary.settlement_period} · ${summary.settlement_date} ${formatTime(summary.period_start)} ${formatZone(summary.period_start)}`,
    ),
    select,
    createSpan(
      "toolbar align-right",
      createDownloadLink("Bundle (zip)", `${path}/bundle.zip`, `${name}.zip`),
      createDownloadLink(
        "All batteries (CSV)",
        `${path}/bundle/batteries.csv`,
        `${name}-batteries.csv`,
      ),
      createDownloadLink("Statement (JSON)", path, `${name}-statement.json`),
    ),
  );
}

/** @param {Statement} statement */
function renderTotals({ net_pence: netPence, energy, readings, ruleset, system_price: price }) {
  return createElement(
    "div",
    { className: "metrics" },
    createMetric(
      "Net amount",
      formatMoney(netPence),
      `${price?.provisional ? "provisional, " : ""}under ${ruleset.version}`,
      price?.provisional ? "warning" : "",
    ),
    price
      ? createMetric(
          "System price",
          formatPrice(price.price),
          price.provisional ? "per MWh · provisional, and so is the amount" : "per MWh",
          price.provisional ? "warning" : "",
        )
      : "",
    createMetric(
      "Metered energy",
      formatEnergy(energy.metered_j),
      `${formatEnergy(energy.attributed_j)} under instructions`,
    ),
    createMetric(
      "Uninstructed energy",
      formatEnergy(energy.uninstructed_j),
      `and ${formatEnergy(energy.invalid_reference_j)} with an invalid reference`,
    ),
    energy.ineligible_j === undefined
      ? ""
      : createMetric(
          "Ineligible energy",
          formatEnergy(energy.ineligible_j),
          "before enrolment or above the rating",
        ),
    createMetric(
      "Completeness",
      formatCompleteness(readings.counted, readings.expected),
      `${formatCount(readings.counted)} of ${formatCount(readings.expected)} readings`,
    ),
  );
}
