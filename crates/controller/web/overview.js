// The summary panels. Their charts show what this page has sampled since it was opened.

import {
  createBadge,
  createElement,
  createMutedText,
  createProgressBar,
  createTable,
} from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatLatency,
  formatNumber,
  formatSeconds,
  formatState,
} from "./format.js";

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
  const healthyCount = volumes.total - volumes.needing_attention;
  const nodeCount = sumField(racks, "node_count");
  const upNodeCount = sumField(racks, "up_node_count");
  return [
    createPanel(
      ["Volumes", formatNumber(healthyCount), `of ${formatNumber(volumes.total)} healthy`],
      createProgressBar("healthy", healthyCount, volumes.total),
      createMutedText(
        `${formatNumber(volumes.with_attachments)} attached, ${formatNumber(volumes.attached)} served by a gateway`,
      ),
      createElement(
        "div",
        { class: "badges" },
        ...badges,
        volumes.with_lost_blocks > 0 &&
          createBadge("lost_blocks", `${formatNumber(volumes.with_lost_blocks)} with lost blocks`),
        volumes.with_discarded_writes > 0 &&
          createBadge(
            "discarded_writes",
            `${formatNumber(volumes.with_discarded_writes)} with discarded writes`,
          ),
      ),
    ),
    createPanel(
      ["Nodes", formatNumber(upNodeCount), `of ${formatNumber(nodeCount)} up`],
      createProgressBar("up", upNodeCount, nodeCount),
      createMutedText(`${racks.length} racks, ${formatBytes(cluster.capacity_bytes)} of capacity`),
      createMutedText(
        `${formatBytes(cluster.used_bytes)} used, ${formatBytes(cluster.free_bytes)} free`,
      ),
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
    createLoadPanel(cluster),
    createMovePanel(cluster.moves),
  ];
}

/**
 * Returns nothing if no volume waits.
 * @param {ClusterStatus["awaited"]} machines
 */
export function renderAwaitedMachines(machines) {
  if (machines.length === 0) return [];
  const title = "Awaited machines";
  const rows = machines.map(({ name, kind, rack, volume_count }) => [
    name,
    formatState(kind),
    rack ?? "",
    formatNumber(volume_count),
  ]);
  return [
    createElement(
      "section",
      { class: "panel", "aria-label": title },
      createElement("h2", {}, title),
      createTable(["Name", "Kind", "Rack", "Volumes waiting"], rows),
    ),
  ];
}

/** @param {ClusterStatus["moves"]} moves */
function createMovePanel({ finished_count, running_count, planned_count, remaining_seconds }) {
  const totalCount = finished_count + running_count + planned_count;
  const remaining = remaining_seconds === null ? "" : `, ${formatSeconds(remaining_seconds)} left`;
  return (
    totalCount > 0 &&
    createPanel(
      ["Moves", formatNumber(finished_count), `of ${formatCount(totalCount, "replica")} moved`],
      createProgressBar("resyncing", finished_count, totalCount),
      createMutedText(
        `${formatNumber(running_count)} moving, ${formatNumber(planned_count)} planned${remaining}`,
      ),
    )
  );
}

/** @param {ClusterStatus} cluster */
function createLoadPanel(cluster) {
  const { gateways, write_p99_micros: p99Micros, latency_target_micros: targetMicros } = cluster;
  const stalledCount = sumField(gateways, "stalled_volume_count");
  const failureRate = sumField(gateways, "failed_requests_per_second");
  const isAboveTarget = (p99Micros ?? 0) > (targetMicros ?? Infinity);
  // The gateways count stalled and failed requests of any operation, so those may all be reads.
  let figure = "No writes";
  if (p99Micros !== null) figure = formatLatency(p99Micros);
  else if (gateways.length === 0) figure = "No gateway";
  else if (stalledCount > 0) figure = "Requests stall";
  else if (failureRate > 0) figure = "Requests fail";
  return createPanel(
    ["Foreground write p99", figure, p99Micros === null ? "" : "slowest gateway"],
    createMutedText(`${formatNumber(sumField(gateways, "writes_per_second"))} writes/s in total`),
    createElement(
      "div",
      { class: "badges" },
      stalledCount > 0 &&
        createBadge("failing", `requests stalled on ${formatCount(stalledCount, "volume")}`),
      failureRate > 0 && createBadge("failing", `${formatNumber(failureRate)} failed requests/s`),
      targetMicros !== null &&
        createBadge(
          isAboveTarget ? "failing" : "",
          `${isAboveTarget ? "above the " : ""}target of ${formatLatency(targetMicros)}`,
        ),
    ),
    ...createChart(
      isAboveTarget || stalledCount + failureRate > 0 ? "failing" : "healthy",
      (sample) => sample.p99Micros,
      formatLatency,
      targetMicros,
    ),
  );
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
 * @param {number | null} target is drawn as a line, and is always within the scale
 */
function createChart(state, getValue, formatValue, target = null) {
  const times = samples.map((sample) => sample.timeMillis);
  const endMillis = Math.max(...times);
  const spanMillis = Math.max(endMillis - Math.min(...times), MIN_CHART_MILLIS);
  const peak = Math.max(...samples.map(getValue));
  /** @param {number} timeMillis */
  const getX = (timeMillis) => (100 * (1 - (endMillis - timeMillis) / spanMillis)).toFixed(2);
  /** @param {number} value */
  const getY = (value) => (100 - (95 * value) / (Math.max(peak, target ?? 0) || 1)).toFixed(1);
  const points = samples
    .map((sample) => `${getX(sample.timeMillis)},${getY(getValue(sample))}`)
    .join(" ");
  return [
    createElement(
      "svg",
      { class: "chart", "data-state": state, viewBox: "0 0 100 100", preserveAspectRatio: "none" },
      createElement("polygon", { points: `${getX(Math.min(...times))},100 ${points} 100,100` }),
      createElement("polyline", { points }),
      target !== null && createElement("path", { d: `M0 ${getY(target)} H100` }),
    ),
    createElement(
      "p",
      { class: "caption" },
      createMutedText(`last ${formatSeconds(spanMillis / 1000)}`),
      createMutedText(`peak ${formatValue(peak)}`),
    ),
  ];
}

/** @param {ClusterStatus["upgrade"]} upgrade */
export function describeFormat(upgrade) {
  const { active_format: active, max_format: max, daemon_count: daemonCount } = upgrade;
  if (active >= max) return `format ${active}`;
  const upgradedCount = formatNumber(daemonCount - upgrade.outdated_daemons.length);
  const daemons = formatCount(daemonCount, "daemon");
  return `format ${active}; upgrade to ${max} installed on ${upgradedCount} of ${daemons}, not finalized`;
}
