/** The totals of a settlement day, from the latest revision of each of its periods. */

import { Poller, fetchJson } from "./api.js";
import { createMetric, createSpan, getElement, updateChildren } from "./dom.js";
import { formatCompleteness, formatCount, formatMoney, formatTime, sumValues } from "./format.js";
import { isProvisional, loadProvisionalStates } from "./provisional.js";

/** A day of 2 s periods has 87 pages of statements. */
const TIMEOUT_MILLIS = 120_000;

const container = getElement("day-metrics");

/** @type {{date: string, poller: Poller} | undefined} */
let polledDay;

/**
 * @param {number} firstPeriod
 * @param {number} lastPeriod
 * @param {AbortSignal} signal
 * @returns {Promise<StatementSummary[]>}
 */
export async function fetchSummaries(firstPeriod, lastPeriod, signal) {
  /** @type {{statements: StatementSummary[], truncated: boolean, pending_periods: number[]}} */
  const page = await fetchJson(`/v1/statements?from=${firstPeriod}&to=${lastPeriod}`, signal);
  const pendingPeriods = new Set(page.pending_periods);
  /** @type {StatementSummary[]} */
  const summaries = page.statements.map((summary) => ({
    ...summary,
    awaitsCorrection: pendingPeriods.has(summary.period),
  }));
  return page.truncated
    ? summaries.concat(
        await fetchSummaries(summaries[summaries.length - 1].period + 1, lastPeriod, signal),
      )
    : summaries;
}

/** Keeps the totals current for a day that has more periods than the grid. @param {string} date */
export function pollDayTotals(date) {
  if (polledDay?.date === date) {
    return;
  }
  stopPollingDayTotals();
  updateChildren(container, [createMetric("Net amount of the day", "…", "loading")]);
  const poller = new Poller(
    2000,
    async (signal) => {
      /** @type {SettlementDay} */
      const day = await fetchJson(`/day?date=${date}`, signal);
      const summaries = await fetchSummaries(day.first_period, day.last_period, signal);
      await loadProvisionalStates(summaries, signal);
      renderDayTotals(day, summaries);
    },
    (message) =>
      updateChildren(container, [
        createSpan("alert", `The day's totals are not known: ${message}.`),
      ]),
    { timeoutMillis: TIMEOUT_MILLIS, maxDutyCycle: 0.1 },
  );
  polledDay = { date, poller };
  poller.restartPolling();
}

export function stopPollingDayTotals() {
  polledDay?.poller.stopPolling();
  polledDay = undefined;
}

/** @param {SettlementDay} day @param {StatementSummary[]} summaries all those of the day */
export function renderDayTotals(day, summaries) {
  const latest = summaries.filter((summary) => !summary.superseded);
  if (latest.length === 0) {
    updateChildren(container, [createMetric("Net amount of the day", "No statements", day.date)]);
    return;
  }
  const countedReadings = sumValues(latest, (summary) => summary.readings_counted);
  const expectedReadings = sumValues(latest, (summary) => summary.readings_expected);
  const incompleteCount = latest.filter(isIncomplete).length;
  const endedCount =
    Math.min(day.current_period, day.last_period + 1) -
    Math.max(day.first_period, day.first_settled_period);
  const missingCount = endedCount - latest.length;
  const provisionalCount = latest.filter(isProvisional).length;
  const uncheckedCount = latest.filter((summary) => isProvisional(summary) === undefined).length;
  const pendingCount = latest.filter((summary) => summary.awaitsCorrection).length;
  updateChildren(container, [
    createMetric(
      "Net amount of the day",
      formatMoney(latest.reduce((sum, summary) => sum + BigInt(summary.net_pence), 0n)),
      `${day.date} · latest revisions at ${formatTime(day.now_ms)}` +
        describePeriods("without", missingCount, "ended period") +
        describePeriods("corrections pending in", pendingCount, "period") +
        describePeriods("provisional in", provisionalCount, "period") +
        describePeriods("possibly provisional in", uncheckedCount, "unchecked period"),
      missingCount > 0 || pendingCount + provisionalCount + uncheckedCount > 0 ? "warning" : "",
    ),
    createMetric(
      "Published periods",
      formatCount(latest.length),
      `of ${formatCount(endedCount)} that have ended`,
    ),
    createMetric(
      "Incomplete periods",
      formatCount(incompleteCount),
      `${formatCompleteness(countedReadings, expectedReadings)} of ${formatCount(expectedReadings)} readings counted`,
      incompleteCount > 0 ? "warning" : "",
    ),
    createMetric(
      "Corrections",
      formatCount(sumValues(latest, (summary) => summary.revision)),
      "revisions after the first",
    ),
  ]);
}

/** @param {string} prefix @param {number} count @param {string} noun */
function describePeriods(prefix, count, noun) {
  return count > 0 ? ` · ${prefix} ${formatCount(count)} ${noun}${count === 1 ? "" : "s"}` : "";
}

/** @param {StatementSummary} summary */
export function isIncomplete(summary) {
  return summary.readings_counted < summary.readings_expected;
}
