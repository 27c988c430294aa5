// The tables of gateways and controllers, and of the selected nodes.

import { createBadge, createElement, createMutedText, createTable } from "./dom.js";
import { formatBytes, formatLatency, formatNumber } from "./format.js";
import { buildFragment, getSelected } from "./selection.js";

/**
 * @param {"node" | "gateway"} key
 * @param {string} name
 */
function createFilterLink(key, name) {
  return createElement("a", { href: buildFragment(key, name) }, name);
}

/** @param {ClusterStatus} cluster */
export function renderDaemonTable({ daemons, gateways, elected_controller }) {
  const loads = new Map(gateways.map((gateway) => [gateway.name, gateway]));
  const rows = daemons.map(({ role, name, is_up, attachment_count, snapshot_attachment_count }) => {
    const state = createBadge(is_up ? "up" : "down");
    if (role !== "gateway")
      return [name, name === elected_controller ? "elected controller" : role, state];
    const load = loads.get(name);
    return [
      createFilterLink("gateway", name),
      role,
      state,
      formatNumber(attachment_count),
      formatNumber(snapshot_attachment_count),
      load ? formatNumber(load.writes_per_second) : "-",
      load?.write_p99_micros ? formatLatency(load.write_p99_micros) : "-",
    ];
  });
  const header = ["Name", "Role", "State", "Attachments", "Of snapshots", "Writes/s", "Write p99"];
  const filledRows = rows.map((row) => header.map((_, index) => row[index] ?? ""));
  return [createTable(header, filledRows)];
}

/**
 * Returns whether the filter names `node`, its host or its rack.
 * @param {NodeStatus} node
 */
export function isNodeSelected({ name, host, rack }) {
  const target = getSelected("node");
  return Object.entries({ node: name, host, rack }).some(
    ([kind, value]) => value !== null && (target === value || target === `${kind}.${value}`),
  );
}

/**
 * Returns nothing unless the filter selects a node.
 * @param {NodeStatus[]} nodes
 */
export function renderSelectedNodes(nodes) {
  const rows = nodes
    .filter(isNodeSelected)
    .map((node) => [
      createFilterLink("node", node.name),
      node.host === null ? createMutedText("unknown") : createFilterLink("node", node.host),
      createFilterLink("node", node.rack),
      createElement(
        "div",
        { class: "badges" },
        createBadge(node.state),
        node.is_in_maintenance && createBadge("maintenance", "in maintenance"),
        node.is_draining && createBadge("maintenance", "draining"),
      ),
      `${node.in_sync_replica_count} of ${node.replica_count}`,
      formatBytes(node.free_bytes),
    ]);
  const header = ["Node", "Host", "Rack", "State", "Replicas in sync", "Free"];
  return rows.length === 0 ? [] : [createTable(header, rows)];
}
