// The tables of gateways and controllers, and the selected nodes with their maintenance and drain.

import { runAction } from "./actions.js";
import { encodeJson, sendRequest } from "./api.js";
import { createBadge, createElement, createMutedText, createTable, getElement } from "./dom.js";
import { formatBytes, formatCount, formatLatency, formatNumber } from "./format.js";
import { buildFragment, getSelected } from "./selection.js";

/**
 * @param {"node" | "gateway"} key
 * @param {string} name
 */
function createFilterLink(key, name) {
  return createElement("a", { href: buildFragment(key, name) }, name);
}

/** @type {Set<string>} */
let downGateways = new Set();

/** @param {ClusterStatus["daemons"]} daemons */
export function setDaemons(daemons) {
  const down = daemons.filter(({ role, is_up }) => role === "gateway" && !is_up);
  downGateways = new Set(down.map(({ name }) => name));
}

/**
 * Returns nothing unless one of `attachments` is on a gateway that is down.
 * @param {AttachmentStatus[]} attachments
 */
export function createDownGatewayBadge(attachments) {
  const isDown = attachments.some(({ gateway }) => downGateways.has(gateway));
  return isDown && createBadge("down", "gateway down");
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
  const selected = nodes.filter(isNodeSelected);
  if (selected.length === 0) return [];
  const rows = selected.map((node) => [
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
  const members = selected.filter((node) => node.state !== "removed");
  /** @type {(route: string, noun: string, flag: "is_in_maintenance" | "is_draining") => Element[]} */
  const createButtons = (route, noun, flag) =>
    [true, false].map((isEnabled) =>
      createElement(
        "button",
        {
          "data-route": route,
          "data-enabled": String(isEnabled),
          // A repeated start checks the safety again, and covers nodes that have joined.
          disabled: isEnabled || members.some((node) => node[flag]) ? null : "",
        },
        `${isEnabled ? "Start" : "End"} ${noun}`,
      ),
    );
  return [
    createElement(
      "div",
      { class: "badges" },
      ...createButtons("maintenance", "maintenance", "is_in_maintenance"),
      ...createButtons("drains", "drain", "is_draining"),
    ),
    createTable(header, rows),
  ];
}

/**
 * @param {string} target
 * @param {StopSafety} safety
 */
function describeStopSafety(
  target,
  { nodes, is_safe_to_stop, etcd_blocker, blocking_volume_count },
) {
  const subject = `${target} (${formatCount(nodes.length, "node")})`;
  if (is_safe_to_stop) return `${subject} is in maintenance, and is safe to stop.`;
  const reason =
    etcd_blocker ??
    `${formatCount(blocking_volume_count, "volume")} would have too few replicas in sync`;
  throw new Error(`${subject} is in maintenance, but is NOT safe to stop: ${reason}.`);
}

/**
 * @param {string} route
 * @param {string} target
 * @param {boolean} isEnabled
 */
async function changeTarget(route, target, isEnabled) {
  const body = encodeJson({ is_enabled: isEnabled });
  const path = `${route}/${encodeURIComponent(target)}`;
  const result = await (await sendRequest(path, {}, { method: "PUT", body, signal: null })).json();
  if (route === "drains") return `The drain of ${target} has ${isEnabled ? "started" : "ended"}.`;
  return isEnabled ? describeStopSafety(target, result) : `Ended the request for ${target}.`;
}

/** The buttons are reused across refreshes, so they have no listeners of their own. */
export function installNodeActions() {
  getElement("selected-nodes", HTMLElement).addEventListener("click", (event) => {
    const { route, enabled } = event.target instanceof HTMLElement ? event.target.dataset : {};
    const [target, isEnabled] = [getSelected("node"), enabled === "true"];
    if (route === undefined) return;
    if (route === "drains" && isEnabled && !confirm(`Move all replicas off ${target}?`)) return;
    void runAction(`Changing ${target}…`, () => changeTarget(route, target, isEnabled));
  });
}
