// The list of volumes. The controller filters and limits it, so its cost does not grow with the fleet.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createElement,
  createMutedText,
  createProgressBar,
  createTable,
} from "./dom.js";
import { formatBytes, formatNumber, formatState } from "./format.js";
import { buildFragment, getSelected } from "./selection.js";

const PAGE_ROW_COUNT = 100;

function getRowLimit() {
  return Math.max(Number.parseInt(getSelected("limit")) || 0, PAGE_ROW_COUNT);
}

/**
 * Returns the volumes that need attention, then the others. An extra row shows that there are more.
 * @param {string} search
 */
export async function fetchVolumes(search) {
  const query = { search, node: getSelected("node"), limit: String(getRowLimit() + 1) };
  /** @type {VolumeStatus[][]} */
  const lists = await Promise.all([
    fetchJson("volumes", { ...query, needs_attention: "true" }),
    fetchJson("volumes", query),
  ]);
  return [...new Map(lists.flat().map((volume) => [volume.name, volume])).values()];
}

/** @param {VolumeStatus[]} volumes */
export function renderVolumeTable(volumes) {
  if (volumes.length === 0) return [createElement("p", { class: "muted" }, "No volume matches.")];
  const limit = getRowLimit();
  const rows = volumes
    .slice(0, limit)
    .map((volume) => [
      createElement("a", { href: buildFragment("volume", volume.name) }, volume.name),
      createVolumeBadges(volume),
      formatBytes(volume.size_bytes),
      volume.owner ?? createMutedText("none"),
      createElement("div", { class: "badges" }, ...volume.replicas.map(createReplicaBadge)),
      createResyncBar(volume.replicas),
    ]);
  const moreLink = createElement(
    "a",
    { href: buildFragment("limit", String(limit * 2)) },
    "Show more",
  );
  return [
    createTable(["Name", "State", "Size", "Owner", "Replicas", "Resync"], rows),
    volumes.length > limit &&
      createElement(
        "p",
        { class: "muted" },
        `These are the first ${formatNumber(limit)}. `,
        moreLink,
      ),
  ];
}

/** @param {VolumeStatus} volume */
export function createVolumeBadges(volume) {
  const isQuarantined = volume.replicas.some((replica) => replica.state === "quarantined");
  return createElement(
    "div",
    { class: "badges" },
    createBadge(volume.state),
    isQuarantined && createBadge("quarantined"),
  );
}

/** @param {ReplicaStatus} replica */
function createReplicaBadge({ node, state }) {
  return createBadge(state, state === "in_sync" ? node : `${node} ${formatState(state)}`);
}

/** @param {ReplicaStatus[]} replicas */
export function createResyncBar(replicas) {
  const progress = replicas.find((replica) => replica.progress)?.progress ?? null;
  return (
    progress &&
    createProgressBar("resyncing", progress.finished_region_count, progress.region_count)
  );
}
