/** The table of regions, and the figures that are derived from a region's status. */

import {
  createLinkButton,
  createMetric,
  createSpan,
  createWarningBadge,
  getElement,
  trackInteraction,
  updateChildren,
} from "./dom.js";
import { formatCount, formatDifference, formatPower, sumValues } from "./format.js";
import { setParameters } from "./route.js";
import { PagedTable, createNumberColumn, createTextColumn, sortByMagnitude } from "./table.js";

/** Meters and inverters are inexact, so a deviation within this share of the level is no fault. */
const POWER_TOLERANCE = 0.05;

/** No inverter follows a smaller setpoint, so a smaller error cannot be corrected. */
const MIN_TOLERANCE_WATTS = 100;

/** @type {[label: string, getCount: (region: RegionStatus) => number][]} */
const UNAVAILABLE_STATES = [
  ["silent", (region) => region.offline_count],
  ["slow", (region) => region.slow_link_count],
  ["not delivering", (region) => region.not_delivering_count],
  ["clock skew", (region) => region.clock_skew_count],
  ["identity conflict", (region) => region.identity_conflict_count],
];

/**
 * The table shows one page of regions, so these list the affected ones of all pages.
 * @type {[title: string, isAffected: (region: RegionStatus) => boolean][]}
 */
const REGION_WARNINGS = [
  ["Shortfall", (region) => exceedsTolerance(region, region.shortfall_w)],
  ["Over 10% unavailable", (region) => computeUnavailableShare(region) > 0.1],
];

/** @type {PagedTable<RegionStatus>} */
const table = new PagedTable(
  [
    createTextColumn("Region", (region) => region.region_id, renderRegionLink),
    createNumberColumn("Instructed", (region) => region.instructed_w, formatPower),
    {
      ...createNumberColumn("Metered", (region) => region.metered_w),
      renderCell: (region) =>
        isSilent(region) ? createSpan("badge error", "no readings") : formatPower(region.metered_w),
    },
    createDeviationColumn("Error", computeErrorWatts),
    createDeviationColumn("Shortfall", (region) => Math.abs(region.shortfall_w)),
    createNumberColumn("Export headroom", (region) => computeHeadroom(region, 1), formatPower),
    createNumberColumn("Import headroom", (region) => computeHeadroom(region, -1), formatPower),
    createNumberColumn("Available", (region) => region.available_count),
    {
      title: "Unavailable",
      isNumeric: false,
      getSortKey: countUnavailable,
      renderCell: (region) => createSpan("warning", describeUnavailable([region])),
    },
  ],
  8,
);

getElement("regions").append(table.element);
const isTableInUse = trackInteraction(table.element);

/** @type {Map<string, number>} */
let ranksByRegionId = new Map();

/** Returns whether the region has batteries and none reports. @param {RegionStatus} region */
export function isSilent(region) {
  return region.reporting_count === 0 && region.battery_count > 0;
}

/** Returns the released output, without that of stuck inverters. @param {RegionStatus} region */
export function computeHomeWatts(region) {
  return region.released_w - region.unresponsive_w;
}

/** Without an instruction, the homes' output is no error. @param {RegionStatus} region */
function computeErrorWatts(region) {
  return isSilent(region) ? undefined : region.metered_w - getExpectedWatts(region);
}

/** @param {RegionStatus} region */
function getExpectedWatts(region) {
  return region.instruction_index ? region.instructed_w : computeHomeWatts(region);
}

/** @param {RegionStatus} region @param {number} watts */
function exceedsTolerance(region, watts) {
  const toleranceWatts = POWER_TOLERANCE * Math.abs(getExpectedWatts(region));
  return Math.abs(watts) > Math.max(MIN_TOLERANCE_WATTS, toleranceWatts);
}

/**
 * Stopping a flow in the opposite direction adds headroom, but only as far as it is delivered.
 * @param {RegionStatus} region
 * @param {1 | -1} sign 1 for export
 */
function computeHeadroom(region, sign) {
  const capacityWatts = sign > 0 ? region.export_capacity_w : region.import_capacity_w;
  const deliveredWatts = region.available_count > 0 ? region.instructed_w - region.shortfall_w : 0;
  return Math.max(0, capacityWatts - Math.max(sign * region.instructed_w, sign * deliveredWatts));
}

/** @param {RegionStatus} region */
function countUnavailable(region) {
  return region.battery_count - region.excluded_count - region.available_count;
}

/** @param {RegionStatus} region */
function computeUnavailableShare(region) {
  return countUnavailable(region) / Math.max(1, region.battery_count - region.excluded_count);
}

/** @param {RegionStatus[]} regions */
function describeUnavailable(regions) {
  return UNAVAILABLE_STATES.flatMap(([label, getCount]) => {
    const count = sumValues(regions, getCount);
    return count > 0 ? [`${formatCount(count)} ${label}`] : [];
  }).join(" · ");
}

/** @param {string} title @param {(region: RegionStatus) => number | undefined} getWatts */
function createDeviationColumn(title, getWatts) {
  return sortByMagnitude(
    createNumberColumn(title, getWatts, (watts, region) =>
      createWarningBadge(formatPower(watts), exceedsTolerance(region, Number(watts))),
    ),
  );
}

/** @param {RegionStatus} region */
function computeDeviationWatts(region) {
  const watts = Math.max(Math.abs(computeErrorWatts(region) ?? 0), Math.abs(region.shortfall_w));
  return exceedsTolerance(region, watts) ? watts : 0;
}

/** Orders the worse region first. @param {RegionStatus} first @param {RegionStatus} second */
function compareSeverity(first, second) {
  return (
    computeDeviationWatts(second) - computeDeviationWatts(first) ||
    computeUnavailableShare(second) - computeUnavailableShare(first)
  );
}

/** @param {RegionStatus} region */
function renderRegionLink(region) {
  return createLinkButton(region.region_id, () => setParameters({ region: region.region_id }));
}

/** @param {RegionStatus[]} regions */
export function renderRegions(regions) {
  if (!isTableInUse() || ranksByRegionId.size !== regions.length) {
    ranksByRegionId = new Map(
      regions.toSorted(compareSeverity).map((region, rank) => [region.region_id, rank]),
    );
  }
  /** @param {RegionStatus} region */
  const getRank = (region) => ranksByRegionId.get(region.region_id) ?? 0;
  const focusedLink = document.querySelector("#regions td :focus, #region-warnings :focus");
  const focusedList = focusedLink?.closest("[id]");
  table.setRows(regions.toSorted((first, second) => getRank(first) - getRank(second)));
  updateChildren(
    getElement("region-warnings"),
    REGION_WARNINGS.flatMap(([title, isAffected]) => {
      const links = regions.filter(isAffected).map(renderRegionLink);
      return links.length > 0
        ? [createSpan("toolbar", createSpan("badge warning", title), ...links)]
        : [];
    }),
  );
  if (focusedLink && focusedList) {
    restoreFocus(focusedList, focusedLink.textContent);
  }
}

/** A refresh keeps the focus at its position, where another region may now be. @param {Element} list @param {string} regionId */
function restoreFocus(list, regionId) {
  if (
    document.activeElement instanceof HTMLElement &&
    document.activeElement.textContent !== regionId
  ) {
    document.activeElement.blur();
    [...list.querySelectorAll("button")]
      .find((link) => link.textContent === regionId)
      ?.focus({ preventScroll: true });
  }
}

/** @param {RegionStatus[]} regions */
export function createRegionMetrics(regions) {
  /** @param {(region: RegionStatus) => number} getValue */
  const formatSum = (getValue, formatValue = formatCount) =>
    regions.length > 0 ? formatValue(sumValues(regions, getValue)) : "–";
  const coverage = `${formatSum((region) => region.reporting_count)} of ${formatSum((region) => region.battery_count)} reporting`;
  const error = formatSum(
    (region) => computeErrorWatts(region) ?? 0,
    (watts) => formatDifference(watts, formatPower),
  );
  const levelWatts = sumValues(regions, (region) => Math.abs(region.instructed_w));
  /** Errors of opposite signs must not cancel. @param {(region: RegionStatus) => number} getWatts */
  const isDeviant = (getWatts) =>
    sumValues(regions, (region) => Math.abs(getWatts(region))) > POWER_TOLERANCE * levelWatts;
  const hasError = levelWatts > 0 && isDeviant((region) => computeErrorWatts(region) ?? 0);
  return [
    createMetric(
      "Instructed",
      formatSum((region) => region.instructed_w, formatPower),
      `${formatSum((region) => Math.abs(region.shortfall_w), formatPower)} shortfall`,
      isDeviant((region) => region.shortfall_w) ? "warning" : "",
    ),
    regions.some(isSilent) && regions.every((region) => region.reporting_count === 0)
      ? createMetric("Metered", "No readings", coverage, "error")
      : createMetric(
          "Metered",
          formatSum((region) => region.metered_w, formatPower),
          `${regions.some(isSilent) ? "error not known" : `${error} error`} · ${coverage}`,
          regions.some(isSilent) || hasError ? "warning" : "accent",
        ),
    createMetric(
      "Export headroom",
      formatSum((region) => computeHeadroom(region, 1), formatPower),
      `${formatSum((region) => computeHeadroom(region, -1), formatPower)} import headroom`,
    ),
    createMetric(
      "Available batteries",
      formatSum((region) => region.available_count),
      `of ${formatSum((region) => region.battery_count)} · ${formatSum((region) => region.excluded_count)} excluded`,
    ),
    createMetric(
      "Unavailable batteries",
      formatSum(countUnavailable),
      describeUnavailable(regions),
      sumValues(regions, countUnavailable) > 0 ? "warning" : "",
    ),
  ];
}
