/** The panels for the nodes and their acknowledgement latency. */

import {
  createBar,
  createElement,
  createMetric,
  createSpan,
  getElement,
  updateChildren,
} from "./dom.js";
import { formatCount, formatIds } from "./format.js";

/** @param {ClusterStatus} status */
export function renderNodes(status) {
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
export function listShardAlarms(reports) {
  const replicas = reports.filter(({ node }) => node.startsWith("metering"));
  const shards = [...Map.groupBy(replicas, ({ node }) => node.split("-")[1])]
    .filter(([, members]) => 2 * members.filter(({ ready }) => ready).length <= members.length)
    .map(([shard]) => shard);
  return shards.length > 0
    ? [`Metering shard ${formatIds(shards)} has no quorum, so its readings are not journaled.`]
    : [];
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
export function renderLatency(buckets) {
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

/** @param {LatencyBucket[]} buckets */
export function createLatencyMetric(buckets) {
  return createMetric(
    "Acknowledgement p99",
    formatQuantile(buckets, 0.99),
    `p50 ${formatQuantile(buckets, 0.5)} · ${formatCount(countAcknowledgements(buckets))} answers`,
  );
}
