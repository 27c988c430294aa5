// The map of racks, with one cell per node.

import { createBadge, createElement, createMutedText } from "./dom.js";
import { formatBytes, formatLatency, formatState } from "./format.js";
import { isNodeSelected } from "./machines.js";
import { buildFragment, getSelected } from "./selection.js";

/** Up to this many nodes get larger cells. */
const SMALL_CLUSTER_NODE_COUNT = 200;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {NodeStatus[]} nodes */
export function renderRackMap(nodes) {
  const sorted = nodes.toSorted(
    (a, b) =>
      compareNames(a.rack, b.rack) ||
      compareNames(a.host ?? "", b.host ?? "") ||
      compareNames(a.name, b.name),
  );
  const racks = [...Map.groupBy(sorted, (node) => node.rack)];
  return [
    createElement(
      "div",
      { class: nodes.length <= SMALL_CLUSTER_NODE_COUNT ? "racks small" : "racks" },
      ...racks.map(([name, members]) => createRack(name, members)),
    ),
    createElement(
      "div",
      { class: "badges" },
      createBadge("in_sync"),
      createBadge("resyncing"),
      createBadge("behind", "slow or not in sync"),
      createBadge("down", "down or disk fault"),
      createBadge("maintenance", "● maintenance or drain"),
    ),
  ];
}

/**
 * @param {string} name
 * @param {NodeStatus[]} nodes
 */
function createRack(name, nodes) {
  const upCount = nodes.filter((node) => node.state === "up").length;
  const nodeCount = nodes.filter((node) => node.state !== "removed").length;
  return createElement(
    "div",
    { class: upCount < nodeCount ? "rack has-fault" : "rack" },
    createElement(
      "p",
      { class: "caption" },
      createElement("strong", {}, name),
      createMutedText(`${upCount}/${nodeCount} up`),
    ),
    createElement("div", { class: "nodes" }, ...nodes.map(createNodeCell)),
  );
}

/** @param {NodeStatus} node */
function getCellState(node) {
  if (node.state !== "up") return node.state;
  if (node.resyncing_replica_count > 0) return "resyncing";
  return node.in_sync_replica_count < node.replica_count ? "behind" : "up";
}

/** @param {NodeStatus} node */
function createNodeCell(node) {
  const isSelected = getSelected("node") === node.name;
  const details = [
    formatState(node.state),
    `${node.in_sync_replica_count} of ${node.replica_count} replicas in sync`,
    `${formatBytes(node.used_bytes)} used, ${formatBytes(node.free_bytes)} free`,
    node.slowness &&
      `${formatLatency(node.slowness.latency_micros)} against its peers' ${formatLatency(node.slowness.peer_latency_micros)}`,
    node.host !== null && `on ${node.host}`,
    node.is_in_maintenance && "in maintenance",
    node.is_draining && "draining",
  ];
  return createElement("a", {
    class: node.is_in_maintenance || node.is_draining ? "node maintenance" : "node",
    href: buildFragment("node", isSelected ? "" : node.name),
    title: `${node.name}: ${details.filter(Boolean).join(", ")}`,
    "data-state": getCellState(node),
    "aria-current": isNodeSelected(node) ? "true" : null,
  });
}
