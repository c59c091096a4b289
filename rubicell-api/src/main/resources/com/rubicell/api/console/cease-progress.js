/** Judges whether the batteries of a cease have stopped, by their answers and by their meters. */

import { countSetpoints } from "./delivery.js";
import { formatCount, formatIds, formatPower, sumValues } from "./format.js";
import { computeHomeWatts, isSilent } from "./regions.js";

/** @typedef {["success" | "warning" | "error", string]} State */

/** Covers the delivery window, and the age of the api node's sample. */
const LEASE_MARGIN_MILLIS = 2_000;

/** A stopped region's meters show its standby power and their own steps. */
const IDLE_SHARE_OF_CAPACITY = 0.02;
const MIN_IDLE_WATTS = 100;

/** Moves and retirements take effect at a period's start, and the counts omit those batteries. */
const DEPARTURE_WARNING =
  "If a battery left at the start of this period, it may run until its lease ends.";

export class CeaseProgress {
  #lastLevelMillis = performance.now();

  /** Whether a later instruction has run, after which the cease's counts prove nothing. */
  #isReplaced = false;

  /** @type {number | undefined} of the period in which the counts first showed a success */
  #periodStartMillis;

  /** @param {number} ceaseIndex @param {string} regionId empty for the whole fleet */
  constructor(ceaseIndex, regionId) {
    this.ceaseIndex = ceaseIndex;
    this.lastSeenIndex = ceaseIndex;
    this.regionId = regionId;
  }

  /** Call it whenever a lease may have been renewed unseen. */
  restartLeaseTimer() {
    this.#lastLevelMillis = performance.now();
  }

  /** @param {Delivery} delivery @param {Overview} overview @returns {State} */
  describeState(delivery, overview) {
    const { status, journal_time_ms: journalMillis } = overview;
    if (!status?.has_quorum || !status.fleet || status.fleet.index < this.ceaseIndex) {
      this.restartLeaseTimer();
      return ["warning", "Waiting for the present power…"];
    }
    const regions = status.fleet.regions.filter((region) => this.#isInScope([region.region_id]));
    const instructedIds = regions
      .filter((region) => region.instructed_w !== 0)
      .map((region) => region.region_id);
    if (this.#recordLaterOutcomes(status.outcomes) || instructedIds.length > 0) {
      this.#isReplaced = true;
      this.restartLeaseTimer();
    }
    if (instructedIds.length > 0) {
      return ["warning", `A later instruction is in force in ${formatIds(instructedIds)}.`];
    }
    const leaseMillis = 1000 * overview.hold_timeout_s + LEASE_MARGIN_MILLIS;
    const [severity, text] = this.#describeAnswers(
      delivery,
      sumValues(regions, (region) => region.battery_count),
      performance.now() - this.#lastLevelMillis > leaseMillis &&
        regions.every((region) => region.offline_count === 0),
    );
    const flowingRegions = regions.filter(isFlowing);
    if (flowingRegions.length > 0) {
      const watts = sumValues(flowingRegions, computeUnstoppedWatts);
      const ids = formatIds(flowingRegions.map((region) => region.region_id));
      const homeWatts = sumValues(flowingRegions, computeExcusedWatts);
      const homes = homeWatts === 0 ? "" : `, apart from the homes' own ${formatPower(homeWatts)}`;
      return [
        severity === "error" ? "error" : "warning",
        `${text} ${formatPower(watts)} is still metered in ${ids}${homes}.`,
      ];
    }
    const silentIds = regions.filter(isSilent).map((region) => region.region_id);
    if (severity === "success" && silentIds.length > 0) {
      return ["warning", `${text} There are no readings from ${formatIds(silentIds)}.`];
    }
    if (severity !== "success") {
      return [severity, text];
    }
    this.#periodStartMillis ??= journalMillis - (journalMillis % (1000 * overview.period_s));
    return journalMillis < this.#periodStartMillis + leaseMillis
      ? ["warning", `${text} ${DEPARTURE_WARNING}`]
      : [severity, text];
  }

  /** @param {string[]} regionIds */
  #isInScope(regionIds) {
    return !this.regionId || regionIds.includes(this.regionId) || regionIds.includes("*");
  }

  /** Returns whether one of them is new, and has started with power. @param {Outcome[]} outcomes */
  #recordLaterOutcomes(outcomes) {
    const indexes = outcomes
      .filter(({ index, peak_power_w: watts }) => index > this.lastSeenIndex && watts)
      .filter(({ state, regions = [] }) => state !== "scheduled" && this.#isInScope(regions))
      .map(({ index }) => index);
    this.lastSeenIndex = Math.max(this.lastSeenIndex, ...indexes);
    return indexes.length > 0;
  }

  /**
   * A re-split, as after a move, counts its region's batteries again, and a battery that leaves
   * during the cease keeps its setpoint. Such counts cannot show that all have stopped.
   * @param {Delivery} delivery
   * @param {number} batteryCount of the ceased regions
   * @param {boolean} haveLeasesEnded and no battery is offline
   * @returns {State}
   */
  #describeAnswers(delivery, batteryCount, haveLeasesEnded) {
    const totalCount = countSetpoints(delivery);
    const stoppedCount = delivery.applied + delivery.continued + delivery.idle;
    const mayIncludeResplits = totalCount > batteryCount;
    const verb = delivery.idle > 0 ? "were idle or have confirmed" : "have confirmed";
    const text =
      `${formatCount(stoppedCount)} of ${formatCount(totalCount)} ` +
      (mayIncludeResplits
        ? `setpoints, including those of re-splits and former batteries, ${verb} the stop.`
        : `batteries ${verb} the stop.`);
    if (stoppedCount > 0 && stoppedCount === totalCount && !this.#isReplaced) {
      return ["success", text];
    }
    if (haveLeasesEnded) {
      return ["success", `${text} Every lease has ended.`];
    }
    if (this.#isReplaced || (delivery.superseded > 0 && !mayIncludeResplits)) {
      return [
        "warning",
        "A later instruction has replaced the cease. Its batteries may still run.",
      ];
    }
    return [
      stoppedCount === delivery.idle ? "error" : "warning",
      `${text} The others may run until their leases end.`,
    ];
  }
}

/**
 * Released batteries serve their homes. A new gateway does not know which ones ignore their
 * setpoints, so the whole output is suspect if enough have failed.
 * @param {RegionStatus} region
 */
function computeExcusedWatts(region) {
  const hasFailures = region.not_delivering_count > IDLE_SHARE_OF_CAPACITY * region.battery_count;
  return hasFailures ? 0 : computeHomeWatts(region);
}

/** @param {RegionStatus} region */
function computeUnstoppedWatts(region) {
  return Math.abs(region.metered_w - computeExcusedWatts(region));
}

/** @param {RegionStatus} region */
function isFlowing(region) {
  const capacityWatts = Math.max(region.export_capacity_w, region.import_capacity_w);
  return (
    computeUnstoppedWatts(region) > Math.max(MIN_IDLE_WATTS, IDLE_SHARE_OF_CAPACITY * capacityWatts)
  );
}
