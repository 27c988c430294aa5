// One volume: its replicas, snapshots, attachments, lineage graph and events.

import { sendRequest } from "./api.js";
import { createSnapshotActions, describeRevert } from "./backups.js";
import {
  createBadge,
  createElement,
  createMessage,
  createMutedText,
  createNotice,
  createProgressBar,
  createTable,
} from "./dom.js";
import { formatBytes, formatLatency, formatNumber, formatSeconds } from "./format.js";
import { createLineageGraph } from "./lineage-graph.js";
import { createDownGatewayBadge } from "./machines.js";
import { createResyncBar, createVolumeBadges } from "./volume-table.js";

/** @typedef {import("./api.js").VolumeClient} VolumeClient */

/** @param {number} timeMillis since the Unix epoch */
function createTime(timeMillis) {
  return createElement(
    "time",
    {},
    new Date(timeMillis).toISOString().replace("T", " ").slice(0, -1),
  );
}

/**
 * Returns nothing if `rows` is empty.
 * @param {string} title
 * @param {string[]} header
 * @param {import("./dom.js").Child[][]} rows
 */
function createTitledTable(title, header, rows) {
  return rows.length === 0 ? [] : [createElement("h3", {}, title), createTable(header, rows)];
}

/** @param {AttachmentStatus[]} attachments */
function listAttachmentRows(attachments) {
  // The list is oldest first, and only a migration has writers on two gateways.
  const writers = attachments.filter(({ is_read_only }) => !is_read_only);
  const [source, destination] = new Set(writers.map(({ gateway }) => gateway));
  /** @param {AttachmentStatus} attachment */
  const describeAccess = ({ gateway, is_read_only }) => {
    if (is_read_only) return "read-only";
    if (destination === undefined) return "read-write";
    return `read-write, migration's ${gateway === source ? "source" : "destination"}`;
  };
  return attachments.map((attachment) => [
    createElement("code", {}, attachment.id),
    createElement(
      "div",
      { class: "badges" },
      attachment.gateway,
      createDownGatewayBadge([attachment]),
    ),
    attachment.client,
    describeAccess(attachment),
    attachment.uri !== null && createElement("code", {}, attachment.uri),
  ]);
}

/** @param {VolumeLimits} limits */
function describeLimits({ requests_per_second, bytes_per_second, burst }) {
  const parts = [
    requests_per_second !== null && `${formatNumber(requests_per_second)} IOPS`,
    burst &&
      `bursts of ${formatNumber(burst.requests_per_second)} IOPS for ${formatSeconds(burst.duration_seconds)}`,
    bytes_per_second !== null && `${formatBytes(bytes_per_second)}/s`,
  ].filter(Boolean);
  return parts.length > 0 && createElement("p", {}, `Limits: ${parts.join(", ")}`);
}

/** @param {ByteRange} range */
function formatRange(range) {
  return [String(range.offset_bytes), formatBytes(range.length_bytes)];
}

/** @param {CloneStatus} clone */
function describeClone({ source, is_flat, total_bytes, finished_bytes }) {
  const state = is_flat ? "no longer needs it" : "still needs it";
  return createElement(
    "div",
    {},
    createElement("p", {}, "Cloned from ", createElement("code", {}, source), `, and ${state}.`),
    !is_flat &&
      finished_bytes !== null &&
      createProgressBar("copying", finished_bytes, total_bytes),
  );
}

/** @param {VolumeClient} client */
export async function loadVolumeStatus(client) {
  /** @type {[VolumeStatus, SnapshotStatus[] | Error]} */
  const [volume, snapshotResult] = await Promise.all([
    client.fetchJson(),
    client.fetchJson("snapshots").catch((error) => error),
  ]);
  const snapshots = snapshotResult instanceof Error ? [] : snapshotResult;
  const snapshotRows = snapshots.map((snapshot, index) => [
    snapshot.name,
    createTime(snapshot.created_millis),
    formatBytes(snapshot.size_bytes),
    snapshot.used_bytes === null ? createMutedText("unknown") : formatBytes(snapshot.used_bytes),
    snapshot.group_snapshots.join(", "),
    snapshot.lost_ranges.length > 0
      ? createBadge("failing", snapshot.is_damaged ? "damaged" : "incomplete")
      : snapshot.creation !== "complete" && createBadge("failing", snapshot.creation),
    snapshot.creation === "complete" && createSnapshotActions(snapshot, snapshots[index - 1]),
  ]);
  const replicaRows = volume.replicas.map((replica) => [
    replica.node,
    replica.rack,
    createElement(
      "div",
      { class: "badges" },
      createBadge(replica.state),
      replica.is_quarantined && replica.state !== "quarantined" && createBadge("quarantined"),
      createResyncBar([replica]),
    ),
    replica.reason !== null && createMessage("span", {}, replica.reason),
  ]);
  const details = [
    `${formatBytes(volume.used_bytes)} of ${formatBytes(volume.size_bytes)} used`,
    `generation ${volume.generation}`,
    volume.owner ? `served by ${volume.owner}` : "no client is connected to the live volume",
  ];
  const attachmentHeader = ["Id", "Gateway", "Client", "Access", "URI"];
  return [
    createVolumeBadges(volume),
    createElement("p", {}, createMutedText(details.join(", "))),
    createElement(
      "p",
      { class: "muted" },
      "Id ",
      createElement("code", {}, volume.id),
      ...(volume.created_millis === null
        ? []
        : [", created ", createTime(volume.created_millis), " UTC"]),
    ),
    describeLimits(volume.limits),
    volume.clone && describeClone(volume.clone),
    volume.revert && describeRevert(volume.revert),
    volume.reason !== null && createNotice(volume.reason),
    volume.options.length > 0 && createElement("h3", {}, "Options, the safest first"),
    volume.options.length > 0 &&
      createElement("ul", {}, ...volume.options.map((option) => createMessage("li", {}, option))),
    ...createTitledTable(
      "Lost ranges of the volume",
      ["Offset in bytes", "Length"],
      volume.lost_ranges.map(formatRange),
    ),
    ...createTitledTable(
      "Lost ranges of snapshots",
      ["Snapshot", "Offset in bytes", "Length"],
      volume.unreadable_snapshots.flatMap(({ name, lost_ranges }) =>
        lost_ranges.map((range) => [name, ...formatRange(range)]),
      ),
    ),
    ...createTitledTable("Labels", ["Key", "Value"], Object.entries(volume.labels)),
    ...createTitledTable("Replicas", ["Node", "Rack", "State", "Reason"], replicaRows),
    snapshotResult instanceof Error && createMessage("p", {}, snapshotResult.message),
    ...createTitledTable(
      "Snapshots",
      ["Name", "Created (UTC)", "Size", "Used", "In a group with", "Fault", "Actions"],
      snapshotRows,
    ),
    ...createTitledTable("Attachments", attachmentHeader, listAttachmentRows(volume.attachments)),
    ...createTitledTable(
      "Snapshot attachments",
      ["Snapshot", ...attachmentHeader],
      snapshots.flatMap(({ name, attachments }) =>
        listAttachmentRows(attachments).map((row) => [name, ...row]),
      ),
    ),
  ];
}

/** @param {OperationLoad} load */
function formatOperationLoad({ requests_per_second, bytes_per_second, p99_latency_micros }) {
  const latency = p99_latency_micros === 0 ? "-" : formatLatency(p99_latency_micros);
  return [formatNumber(requests_per_second), formatBytes(bytes_per_second), latency];
}

/** @param {VolumeClient} client */
export async function loadVolumeTraffic(client) {
  // The load is listed by name, and this request fails if another volume has taken it.
  const { name } = /** @type {VolumeStatus} */ (await client.fetchJson());
  /** @type {ClusterLoad} */
  const { volumes, silent_gateways } = await (await sendRequest("load", { search: name })).json();
  const load = volumes.find((volume) => volume.name === name);
  if (!load) {
    const silence = `No load is known; these gateways did not answer: ${silent_gateways.join(", ")}.`;
    return [createMutedText(silent_gateways.length > 0 ? silence : "No request in the last 2 s.")];
  }
  const header = ["Reads/s", "Read/s", "Read p99", "Writes/s", "Written/s", "Write p99"];
  const throttled = load.throttled_percent === null ? "-" : `${load.throttled_percent}%`;
  const row = [...formatOperationLoad(load.read), ...formatOperationLoad(load.write), throttled];
  return [createTable([...header, "Throttled"], [row])];
}

/** @param {VolumeClient} client */
export async function loadVolumeLineage(client) {
  /** @type {LineageGraph} */
  const graph = await client.fetchJson("lineage", "graph");
  const rows = graph.replicas.map(({ node, verdict, reason }) => [
    node,
    createBadge(verdict),
    reason.startsWith(`${verdict}: `) ? reason.slice(verdict.length + 2) : reason,
  ]);
  return [
    ...graph.warnings.map(createNotice),
    createLineageGraph(graph),
    createTable(["Node", "Verdict", "Reason"], rows),
  ];
}

/** @param {VolumeClient} client */
export async function loadVolumeEvents(client) {
  /** @type {VolumeEvent[]} */
  const events = await client.fetchJson("events");
  const rows = events.map(({ time_millis, actor, message }) => [
    createTime(time_millis),
    actor,
    message,
  ]);
  return [createTable(["Time (UTC)", "Actor", "Event"], rows.toReversed())];
}
