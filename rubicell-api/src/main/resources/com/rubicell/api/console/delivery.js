/** Summarizes what became of an instruction's setpoints. */

import { createBar, createElement } from "./dom.js";
import { formatCount, formatShare, sumValues } from "./format.js";

/** @type {[label: string, className: string, states: DeliveryState[]][]} */
const DELIVERY_GROUPS = [
  ["confirmed", "success", ["applied", "continued"]],
  ["superseded", "muted", ["superseded"]],
  ["unconfirmed", "warning", ["unconfirmed"]],
  ["undelivered", "error", ["undelivered"]],
  ["pending", "pending", ["pending"]],
];

/** @param {Delivery} delivery */
export function countSetpoints(delivery) {
  return sumValues(Object.values(delivery), (count) => count);
}

/** @param {Delivery} delivery */
function listGroups(delivery) {
  return DELIVERY_GROUPS.map(([label, className, states]) => ({
    label,
    className,
    count: sumValues(states, (state) => delivery[state]),
  })).filter(({ count }) => count > 0);
}

/** @param {Delivery} delivery of one region's latest setpoints, so each battery counts once */
export function renderBatteryCounts(delivery) {
  const groups = [...listGroups(delivery), { label: "idle", count: delivery.idle }];
  const counts = groups.map(({ label, count }) => `${formatCount(count)} ${label}`);
  return `${counts.join(", ")} of ${formatCount(countSetpoints(delivery))} batteries, in the latest split`;
}

/**
 * Shows shares, because each re-split counts every battery again. An idle battery needed no
 * setpoint, so it is in no share.
 * @param {Delivery} delivery
 */
export function renderDelivery(delivery) {
  const totalCount = countSetpoints(delivery) - delivery.idle;
  if (totalCount === 0) {
    return delivery.idle > 0 ? "all batteries were idle" : "no setpoints";
  }
  const groups = listGroups(delivery);
  const counts = Object.entries(delivery)
    .filter(([, count]) => count > 0)
    .map(([state, count]) => `${formatCount(count)} ${state}`);
  return createElement(
    "span",
    { title: `Setpoints, including those of re-splits: ${counts.join(", ")}` },
    createBar(
      groups.map(({ className, count }) => [className, count]),
      totalCount,
    ),
    groups.map(({ label, count }) => `${formatShare(count, totalCount)} ${label}`).join(", "),
  );
}
