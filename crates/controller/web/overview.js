// The summary panels. Their charts show what this page has sampled since it was opened.

import { createBadge, createElement, createMutedText, createProgressBar } from "./dom.js";
import { formatBytes, formatLatency, formatNumber, formatSeconds, formatState } from "./format.js";

/** @import { Child } from "./dom.js" */
/** @typedef {{ timeMillis: number, outOfSyncCount: number, p99Micros: number }} Sample */

const MIN_CHART_MILLIS = 20_000;
const MAX_CHART_MILLIS = 600_000;

/** @type {Sample[]} */
let samples = [];

/**
 * @template {string} Key
 * @param {Record<Key, number>[]} items
 * @param {Key} key
 */
function sumField(items, key) {
  return items.reduce((sum, item) => sum + item[key], 0);
}

/**
 * Also adds `cluster` to the charts' samples.
 * @param {ClusterStatus} cluster
 */
export function renderOverview(cluster) {
  const { volumes, racks, resync, write_p99_micros: p99Micros } = cluster;
  const replicaCount = sumField(racks, "replica_count");
  const outOfSyncCount = replicaCount - sumField(racks, "in_sync_replica_count");
  const timeMillis = performance.now();
  samples = samples.filter((sample) => sample.timeMillis > timeMillis - MAX_CHART_MILLIS);
  samples.push({ timeMillis, outOfSyncCount, p99Micros: p99Micros ?? 0 });

  const states = /** @type {const} */ (["unavailable", "read_only", "quarantined", "degraded"]);
  const badges = states
    .filter((state) => volumes[state] > 0)
    .map((state) => createBadge(state, `${formatNumber(volumes[state])} ${formatState(state)}`));
  const nodeCount = sumField(racks, "node_count");
  const upNodeCount = sumField(racks, "up_node_count");
  return [
    createPanel(
      ["Volumes", formatNumber(volumes.healthy), `of ${formatNumber(volumes.total)} healthy`],
      createProgressBar("healthy", volumes.healthy, volumes.total),
      createMutedText(`${formatNumber(volumes.attached)} attached to a client`),
      createElement("div", { class: "badges" }, ...badges),
    ),
    createPanel(
      ["Nodes", formatNumber(upNodeCount), `of ${formatNumber(nodeCount)} up`],
      createProgressBar("up", upNodeCount, nodeCount),
      createMutedText(`${racks.length} racks, ${formatBytes(cluster.capacity_bytes)} of capacity`),
      createMutedText(`${formatBytes(cluster.allocated_bytes)} allocated to sparse replicas`),
    ),
    createPanel(
      [
        "Resync",
        formatNumber(outOfSyncCount),
        `of ${formatNumber(replicaCount)} replicas not in sync`,
      ],
      ...describeResync(resync).map(createMutedText),
      ...createChart("resyncing", (sample) => sample.outOfSyncCount, formatNumber),
    ),
    createPanel(
      p99Micros === null
        ? ["Foreground write p99", "No load", ""]
        : ["Foreground write p99", formatLatency(p99Micros), "slowest gateway"],
      createMutedText(
        `${formatNumber(sumField(cluster.gateways, "writes_per_second"))} writes/s in total`,
      ),
      ...createChart("healthy", (sample) => sample.p99Micros, formatLatency),
    ),
  ];
}

/** @param {ClusterStatus["resync"]} resync */
function describeResync({ running_count, waiting_count, bytes_per_second, remaining_seconds }) {
  if (running_count + waiting_count === 0) return ["No resync is running"];
  const remaining = remaining_seconds === null ? "" : `, ${formatSeconds(remaining_seconds)} left`;
  return [
    `${running_count} running, ${waiting_count} waiting`,
    `${formatBytes(bytes_per_second)}/s${remaining}`,
  ];
}

/**
 * @param {[title: string, figure: string, unit: string]} heading
 * @param {Child[]} children
 */
function createPanel([title, figure, unit], ...children) {
  return createElement(
    "section",
    { class: "panel", "aria-label": title },
    createElement("h2", {}, title),
    createElement("p", { class: "figure" }, figure, " ", createElement("small", {}, unit)),
    ...children,
  );
}

/**
 * @param {string} state selects the color
 * @param {(sample: Sample) => number} getValue
 * @param {(value: number) => string} formatValue
 */
function createChart(state, getValue, formatValue) {
  const times = samples.map((sample) => sample.timeMillis);
  const endMillis = Math.max(...times);
  const spanMillis = Math.max(endMillis - Math.min(...times), MIN_CHART_MILLIS);
  const peak = Math.max(...samples.map(getValue));
  /** @param {number} timeMillis */
  const getX = (timeMillis) => (100 * (1 - (endMillis - timeMillis) / spanMillis)).toFixed(2);
  const points = samples
    .map(
      (sample) =>
        `${getX(sample.timeMillis)},${(100 - (95 * getValue(sample)) / (peak || 1)).toFixed(1)}`,
    )
    .join(" ");
  return [
    createElement(
      "svg",
      { class: "chart", "data-state": state, viewBox: "0 0 100 100", preserveAspectRatio: "none" },
      createElement("polygon", { points: `${getX(Math.min(...times))},100 ${points} 100,100` }),
      createElement("polyline", { points }),
    ),
    createElement(
      "p",
      { class: "caption" },
      createMutedText(`last ${formatSeconds(spanMillis / 1000)}`),
      createMutedText(`peak ${formatValue(peak)}`),
    ),
  ];
}
