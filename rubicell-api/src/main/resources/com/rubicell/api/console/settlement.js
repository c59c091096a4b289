import { Poller, fetchJson } from "./api.js";
import {
  fetchSummaries,
  isIncomplete,
  pollDayTotals,
  renderDayTotals,
  stopPollingDayTotals,
} from "./day-totals.js";
import {
  createElement,
  createSpan,
  getElement,
  getTypedElement,
  showAlarms,
  trackInteraction,
  updateChildren,
} from "./dom.js";
import { NO_TABLE_STATE } from "./drill-down.js";
import {
  formatCompleteness,
  formatCount,
  formatIsoDate,
  formatMoney,
  formatTime,
  formatZone,
} from "./format.js";
import { isProvisional, loadProvisionalStates } from "./provisional.js";
import { getIntegerParameter, getParameter, setParameters } from "./route.js";
import { resetDrillDown, showStatement } from "./statement.js";

const PERIODS_PER_PAGE = 48;

/** A page that follows the current period advances by this many at a time. */
const PERIODS_PER_ROW = 12;

/** The number of half hours on the day that summer time ends, which also fit on one page. */
const MAX_SINGLE_PAGE_PERIODS = 50;

/** The height of a statement's header and totals. */
const MIN_VISIBLE_STATEMENT_PIXELS = 220;

const SECONDS_PER_DAY = 86_400;
const NO_SELECTION = { period: "", revision: "", path: "", ...NO_TABLE_STATE };

const dateInput = getTypedElement("date", HTMLInputElement);
const grid = getElement("periods");
const isGridInUse = trackInteraction(grid);

/** The day and the last period of the grid. */
let shownPage = { date: "", until: 0 };

/** The `date` parameter that the grid was loaded for, which is empty for the current day. */
let shownDateParameter = "";

/** @type {Map<number, StatementSummary[]>} */
let revisionsByPeriod = new Map();

const poller = new Poller(2000, refreshPeriods, (message) => {
  showAlarms([`These statements may be out of date: ${message}.`]);
  getElement("settlement-data").classList.add("stale");
  showSelectedStatement();
});

dateInput.onchange = () => {
  if (dateInput.validity.valid) {
    setParameters({ ...NO_SELECTION, date: dateInput.value, until: "" });
  }
};

/** @param {KeyboardEvent} event */
grid.onkeydown = ({ key, target }) => {
  const cells = [...grid.querySelectorAll("button")].filter((cell) => !cell.disabled);
  const step = Number(key === "ArrowRight") - Number(key === "ArrowLeft");
  cells[cells.findIndex((cell) => cell === target) + step]?.focus();
};

/** @type {View} */
export const settlementView = {
  showRoute() {
    if (![shownPage.date, shownDateParameter].includes(getParameter("date"))) {
      getElement("settlement-data").hidden = true;
    }
    resetDrillDown();
    showSelectedStatement();
    poller.restartPolling();
  },
  stopPolling() {
    poller.stopPolling();
    stopPollingDayTotals();
    getElement("settlement-data").classList.add("stale");
  },
};

function showSelectedStatement() {
  showStatement(revisionsByPeriod.get(getIntegerParameter("period") ?? -1) ?? []);
}

/** The statement follows the grid, which on a small screen ends near the bottom or below it. */
function revealSelection() {
  const selection = getElement("selection");
  selection.hidden = false;
  if (selection.getBoundingClientRect().top > innerHeight - MIN_VISIBLE_STATEMENT_PIXELS) {
    selection.scrollIntoView();
  }
}

/** @param {SettlementDay} day */
function selectLastPeriod(day) {
  const selectedPeriod = getIntegerParameter("period");
  if (selectedPeriod === undefined && shownPage.date === day.date && isGridInUse()) {
    return shownPage.until;
  }
  const period = selectedPeriod ?? day.current_period;
  return period - (period % PERIODS_PER_ROW) + PERIODS_PER_ROW - 1;
}

/**
 * @param {string} date empty for the day of the selected period, or else the current one
 * @param {AbortSignal} signal
 * @returns {Promise<SettlementDay>}
 */
async function fetchDay(date, signal) {
  /** @type {SettlementDay} */
  const day = await fetchJson(date ? `/day?date=${encodeURIComponent(date)}` : "/day", signal);
  const period = getIntegerParameter("period") ?? day.first_period;
  return date || (period >= day.first_period && period <= day.last_period)
    ? day
    : fetchDay(formatIsoDate(period * day.period_s * 1000), signal);
}

/** @param {AbortSignal} signal */
async function refreshPeriods(signal) {
  const date = getParameter("date");
  const day = await fetchDay(date, signal);
  const dayLength = day.last_period - day.first_period + 1;
  const pageSize = dayLength <= MAX_SINGLE_PAGE_PERIODS ? dayLength : PERIODS_PER_PAGE;
  const lastPeriod = Math.max(
    day.first_period + pageSize - 1,
    Math.min(day.last_period, getIntegerParameter("until") ?? selectLastPeriod(day)),
  );
  const firstPeriod = lastPeriod - pageSize + 1;
  const summaries = await fetchSummaries(firstPeriod, lastPeriod, signal);
  await loadProvisionalStates(summaries, signal);
  revisionsByPeriod = Map.groupBy(summaries, (summary) => summary.period);

  // A date that is being typed is replaced only when the day changes, as after Back.
  if (
    dateInput.value !== day.date &&
    (document.activeElement !== dateInput || shownPage.date !== day.date)
  ) {
    dateInput.value = day.date;
  }
  shownDateParameter = date;
  shownPage = { date: day.date, until: lastPeriod };
  showAlarms([]);
  const wasHidden = getElement("settlement-data").hidden;
  getElement("settlement-data").hidden = false;
  getElement("settlement-data").classList.remove("stale");
  getElement("period-range").textContent =
    `Periods ${formatCount(firstPeriod - day.first_period + 1)}–${formatCount(lastPeriod - day.first_period + 1)} of ${formatCount(dayLength)}`;
  configurePageButton("earlier-periods", -1, firstPeriod === day.first_period);
  configurePageButton("later-periods", 1, lastPeriod === day.last_period);
  if (pageSize === dayLength) {
    stopPollingDayTotals();
    renderDayTotals(day, summaries);
  } else {
    pollDayTotals(day.date);
  }
  updateChildren(
    grid,
    Array.from({ length: pageSize }, (_, index) =>
      renderPeriod(day, firstPeriod + index, revisionsByPeriod.get(firstPeriod + index)?.at(-1)),
    ),
  );
  showSelectedStatement();
  if (wasHidden && !getElement("selection").hidden) {
    revealSelection();
  }
}

/** @param {string} id @param {1 | -1} direction @param {boolean} leavesDay */
function configurePageButton(id, direction, leavesDay) {
  const dayOffsetMillis = leavesDay ? direction * SECONDS_PER_DAY * 1000 : 0;
  getElement(id).onclick = () =>
    setParameters({
      ...NO_SELECTION,
      date: new Date(Date.parse(shownPage.date) + dayOffsetMillis).toISOString().slice(0, 10),
      until: shownPage.until + direction * PERIODS_PER_PAGE,
    });
}

/** @param {SettlementDay} day @param {number} period */
function formatPeriodStart(day, period) {
  const startMillis = period * day.period_s * 1000;
  const time = formatTime(startMillis).slice(0, day.period_s % 60 === 0 ? 5 : 8);
  const hasClockChange =
    (day.last_period - day.first_period + 1) * day.period_s !== SECONDS_PER_DAY;
  return hasClockChange ? `${time} ${formatZone(startMillis)}` : time;
}

/**
 * @param {SettlementDay} day
 * @param {number} period
 * @param {StatementSummary | undefined} latest
 */
function renderPeriod(day, period, latest) {
  const startTime = formatPeriodStart(day, period);
  const title = `${day.date}, period ${period - day.first_period + 1}`;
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
      className: `period ${isIncomplete(latest) || isProvisional(latest) || latest.awaitsCorrection ? "warning" : "success"}`,
      title,
      ariaPressed: String(period === getIntegerParameter("period")),
      // Tab leads from the selected period to its statement, and the arrow keys to other periods.
      tabIndex: period > (getIntegerParameter("period") ?? period) ? -1 : 0,
      onclick: ({ detail: clickCount }) => {
        setParameters({ ...NO_SELECTION, ...shownPage, period, revision: latest.revision });
        // A key leaves the focused period in view, and Tab then leads to the statement.
        if (clickCount > 0) {
          revealSelection();
        }
      },
    },
    createSpan(
      "muted",
      startTime,
      createSpan("accent", latest.revision > 0 ? ` · r${latest.revision}` : ""),
    ),
    createElement("strong", {}, formatMoney(latest.net_pence)),
    `${formatCompleteness(latest.readings_counted, latest.readings_expected)} · ${latest.signers.length} sig.` +
      (isProvisional(latest) ? " · provisional" : "") +
      (latest.awaitsCorrection ? " · correction pending" : ""),
  );
}
