// One volume: its replicas, lineage graph and events.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createMessage,
  createMutedText,
  createNotice,
  createTable,
} from "./dom.js";
import { formatBytes } from "./format.js";
import { createLineageGraph } from "./lineage-graph.js";
import { createResyncBar, createVolumeBadges } from "./volume-table.js";

/**
 * Fetches and renders the volume `name`.
 * @param {string} name
 */
export async function loadVolumeDetail(name) {
  const path = `volumes/${encodeURIComponent(name)}`;
  /** @type {[VolumeStatus, LineageGraph, VolumeEvent[]]} */
  const [volume, graph, events] = await Promise.all([
    fetchJson(path),
    fetchJson(`${path}/lineage/graph`),
    fetchJson(`${path}/events`),
  ]);
  const replicaRows = volume.replicas.map((replica) => {
    const lineage = graph.replicas.find(({ node }) => node === replica.node);
    return [
      replica.node,
      replica.rack,
      createElement("div", {}, createBadge(replica.state), createResyncBar([replica])),
      lineage ? createBadge(lineage.verdict) : null,
      lineage?.reason.replace(`${lineage.verdict}: `, "") ?? replica.reason,
    ];
  });
  const eventRows = events
    .toReversed()
    .map(({ time_millis, message }) => [
      createElement("time", {}, new Date(time_millis).toISOString().replace("T", " ").slice(0, -1)),
      message,
    ]);
  const attachment = volume.owner ? `attached at ${volume.owner}` : "not attached";
  return [
    createVolumeBadges(volume),
    createElement(
      "p",
      {},
      createMutedText(
        `${formatBytes(volume.size_bytes)}, generation ${volume.generation}, ${attachment}`,
      ),
    ),
    volume.reason !== null && createNotice(volume.reason),
    volume.options.length > 0 &&
      createElement("ol", {}, ...volume.options.map((option) => createMessage("li", {}, option))),
    createElement("h3", {}, "Replicas"),
    createTable(["Node", "Rack", "State", "Verdict", "Reason"], replicaRows),
    createElement("h3", {}, "Lineage"),
    createLineageGraph(graph),
    createElement("h3", {}, "Events"),
    createTable(["Time (UTC)", "Event"], eventRows),
  ];
}
