import { Poller, fetchJson } from "./api.js";
import {
  createElement,
  createMetric,
  createSpan,
  getElement,
  getTypedElement,
  updateChildren,
} from "./dom.js";
import { formatCompleteness, formatCount, formatMoney, formatTime, sumValues } from "./format.js";
import { showStatement } from "./statement.js";

const PERIODS_PER_PAGE = 48;

/** The number of half hours on the day that summer time ends, which also fit on one page. */
const MAX_SINGLE_PAGE_PERIODS = 50;

const dateInput = getTypedElement("date", HTMLInputElement);

/** Empty while the view follows the current day. */
let selectedDate = "";
/** @type {number | undefined} undefined while the page ends at the current period */
let pageLastPeriod;
/** @type {number | undefined} */
let selectedPeriod;

export const settlementPoller = new Poller(5000, refreshPeriods, (message) => {
  getElement("settlement-alert").textContent = `The periods cannot be refreshed: ${message}`;
});

dateInput.onchange = () => {
  if (dateInput.validity.valid) {
    selectPage(undefined);
  }
};

/** @param {number | undefined} lastPeriod */
function selectPage(lastPeriod) {
  selectedDate = dateInput.value;
  pageLastPeriod = lastPeriod;
  settlementPoller.restartPolling();
}

/** @param {AbortSignal} signal */
async function refreshPeriods(signal) {
  /** @type {SettlementDay} */
  const day = await fetchJson(selectedDate ? `/day?date=${selectedDate}` : "/day", signal);
  const dayLength = day.last_period - day.first_period + 1;
  const pageSize = dayLength <= MAX_SINGLE_PAGE_PERIODS ? dayLength : PERIODS_PER_PAGE;
  // The page advances a quarter at a time, so that cells do not move under the pointer.
  const step = PERIODS_PER_PAGE / 4;
  const requestedLastPeriod =
    pageLastPeriod ?? day.current_period - (day.current_period % step) + step - 1;
  const lastPeriod = Math.max(
    day.first_period + pageSize - 1,
    Math.min(day.last_period, requestedLastPeriod),
  );
  const firstPeriod = lastPeriod - pageSize + 1;
  const revisionsByPeriod = Map.groupBy(
    await fetchSummaries(firstPeriod, lastPeriod, signal),
    (summary) => summary.period,
  );

  getElement("settlement-alert").textContent = "";
  if (document.activeElement !== dateInput) {
    dateInput.value = day.date;
  }
  getElement("period-range").textContent =
    `Periods ${formatCount(firstPeriod - day.first_period + 1)}–${formatCount(lastPeriod - day.first_period + 1)} of ${formatCount(dayLength)}`;
  configurePageButton("earlier-periods", firstPeriod > day.first_period, lastPeriod - pageSize);
  configurePageButton("later-periods", lastPeriod < day.last_period, lastPeriod + pageSize);
  renderTotals(
    [...revisionsByPeriod.values()].flatMap((revisions) => revisions.slice(-1)),
    pageSize,
  );
  updateChildren(
    getElement("periods"),
    Array.from({ length: pageSize }, (_, index) =>
      renderPeriod(day, firstPeriod + index, revisionsByPeriod.get(firstPeriod + index) ?? []),
    ),
  );
}

/** @param {string} id @param {boolean} isEnabled @param {number} lastPeriod */
function configurePageButton(id, isEnabled, lastPeriod) {
  const button = getTypedElement(id, HTMLButtonElement);
  button.disabled = !isEnabled;
  button.onclick = () => selectPage(lastPeriod);
}

/**
 * @param {number} firstPeriod
 * @param {number} lastPeriod
 * @param {AbortSignal} signal
 * @returns {Promise<StatementSummary[]>}
 */
async function fetchSummaries(firstPeriod, lastPeriod, signal) {
  /** @type {{statements: StatementSummary[], truncated: boolean}} */
  const { statements, truncated } = await fetchJson(
    `/v1/statements?from=${firstPeriod}&to=${lastPeriod}`,
    signal,
  );
  return truncated
    ? statements.concat(
        await fetchSummaries(statements[statements.length - 1].period + 1, lastPeriod, signal),
      )
    : statements;
}

/** @param {StatementSummary[]} latest @param {number} periodCount */
function renderTotals(latest, periodCount) {
  const countedReadings = sumValues(latest, (summary) => summary.readings_counted);
  const expectedReadings = sumValues(latest, (summary) => summary.readings_expected);
  updateChildren(getElement("day-metrics"), [
    createMetric(
      "Net amount",
      formatMoney(latest.reduce((sum, summary) => sum + BigInt(summary.net_pence), 0n)),
      "latest revisions of the periods shown",
    ),
    createMetric("Published periods", formatCount(latest.length), `of ${periodCount} shown`),
    createMetric(
      "Completeness",
      formatCompleteness(countedReadings, expectedReadings),
      `${formatCount(countedReadings)} of ${formatCount(expectedReadings)} readings`,
    ),
    createMetric(
      "Corrections",
      formatCount(sumValues(latest, (summary) => summary.revision)),
      "revisions after the first",
    ),
  ]);
}

/** @param {SettlementDay} day @param {number} period @param {StatementSummary[]} revisions */
function renderPeriod(day, period, revisions) {
  const startTime = formatTime(period * day.period_s * 1000).slice(
    0,
    day.period_s % 60 === 0 ? 5 : 8,
  );
  const title = `${day.date}, period ${period - day.first_period + 1}`;
  const latest = revisions.at(-1);
  if (latest === undefined) {
    const state = ["No statement", "In progress", ""][Math.sign(period - day.current_period) + 1];
    return createElement(
      "button",
      { className: "period", title, disabled: true },
      createSpan("muted", startTime),
      state,
    );
  }
  return createElement(
    "button",
    {
      className: `period ${latest.readings_counted < latest.readings_expected ? "warning" : "success"}`,
      title,
      ariaPressed: String(period === selectedPeriod),
      onclick: () => {
        selectedPeriod = period;
        showStatement(revisions, latest);
        settlementPoller.restartPolling();
      },
    },
    createSpan(
      "muted",
      startTime,
      createSpan("accent", latest.revision > 0 ? ` · r${latest.revision}` : ""),
    ),
    createElement("strong", {}, formatMoney(latest.net_pence)),
    `${formatCompleteness(latest.readings_counted, latest.readings_expected)} · ${latest.signers.length} sig.`,
  );
}
