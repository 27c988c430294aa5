// The list of volumes. The controller filters and limits it, so its cost does not grow with the fleet.

import { sendRequest } from "./api.js";
import {
  createBadge,
  createElement,
  createMutedText,
  createProgressBar,
  createTable,
} from "./dom.js";
import { formatBytes, formatCount, formatNumber, formatState } from "./format.js";
import { createDownGatewayBadge } from "./machines.js";
import { buildFragment, getSelected } from "./selection.js";
import { createVolumeCheckbox } from "./snapshots.js";

const PAGE_ROW_COUNT = 100;

function getRowLimit() {
  return Math.max(Number.parseInt(getSelected("limit")) || 0, PAGE_ROW_COUNT);
}

/** @param {Record<string, string>} query */
async function fetchPage(query) {
  const response = await sendRequest("volumes", query);
  /** @type {VolumeStatus[]} */
  const volumes = await response.json();
  return { volumes, totalCount: Number(response.headers.get("x-total-count")) };
}

/**
 * Returns an exact match of the search, then the volumes that need attention, then the others.
 * @returns {Promise<VolumePage>}
 */
export async function fetchVolumes() {
  const search = getSelected("search").toLowerCase();
  const query = {
    search,
    node: getSelected("node"),
    gateway: getSelected("gateway"),
    label: getSelected("label"),
    limit: String(getRowLimit()),
  };
  const urgentPage = fetchPage({ ...query, needs_attention: "true" });
  if (getSelected("needs_attention")) return urgentPage;
  const [urgent, all] = await Promise.all([urgentPage, fetchPage(query)]);
  const exactMatches = all.volumes.filter((volume) => volume.name.toLowerCase() === search);
  const ordered = [...exactMatches, ...urgent.volumes, ...all.volumes];
  const volumes = [...new Map(ordered.map((volume) => [volume.name, volume])).values()];
  return { volumes: volumes.slice(0, getRowLimit()), totalCount: all.totalCount };
}

/** @param {VolumePage} page */
export function describeTotal({ volumes, totalCount }) {
  return `${formatNumber(volumes.length)} of ${formatNumber(totalCount)}`;
}

/** @param {VolumePage} page */
export function renderVolumeTable({ volumes, totalCount }) {
  if (volumes.length === 0) return [createElement("p", { class: "muted" }, "No volume matches.")];
  const limit = getRowLimit();
  const rows = volumes.map((volume) => [
    createElement(
      "div",
      {},
      createVolumeCheckbox(volume),
      createElement("a", { href: buildFragment("volume", volume.name) }, volume.name),
      createLabelLinks(volume),
    ),
    createElement("div", {}, createVolumeBadges(volume), createResyncBar(volume.replicas)),
    createElement("div", { class: "badges" }, ...volume.replicas.map(createReplicaBadge)),
    `${formatBytes(volume.used_bytes)} of ${formatBytes(volume.size_bytes)}`,
    volume.owner
      ? createElement("a", { href: buildFragment("gateway", volume.owner) }, volume.owner)
      : createMutedText("none"),
  ]);
  const moreLink = createElement(
    "a",
    { href: buildFragment("limit", String(limit * 2)) },
    "Show more",
  );
  return [
    createTable(["Name", "State", "Replicas", "Used", "Owner"], rows),
    totalCount > limit && createElement("p", {}, moreLink),
  ];
}

/**
 * Returns a link for each label, which filters the list by it.
 * @param {VolumeStatus} volume
 */
function createLabelLinks({ labels }) {
  const texts = Object.entries(labels).map(([key, value]) => `${key}=${value}`);
  const links = texts.map((text) =>
    createElement("a", { href: buildFragment("label", text), title: text }, text),
  );
  return links.length > 0 && createElement("div", { class: "labels" }, ...links);
}

/** @param {VolumeStatus} volume */
export function createVolumeBadges(volume) {
  const isQuarantined = volume.replicas.some((replica) => replica.is_quarantined);
  const lostCount = volume.lost_block_count;
  const snapshotCount = volume.unreadable_snapshots.length;
  const faults = [
    lostCount > 0 && createBadge("lost_blocks", formatCount(lostCount, "lost block")),
    snapshotCount > 0 &&
      createBadge("lost_blocks", formatCount(snapshotCount, "unreadable snapshot")),
    volume.discarded_writes.length > 0 && createBadge("discarded_writes"),
    isQuarantined && createBadge("quarantined"),
    createDownGatewayBadge(volume.attachments),
    volume.revert && createRevertBadge(volume.revert),
  ].filter(Boolean);
  const badges =
    volume.state === "healthy" && (volume.needs_attention || faults.length > 0)
      ? faults
      : [createBadge(volume.state), ...faults];
  if (badges.length === 0) badges.push(createBadge("degraded", "needs attention"));
  return createElement("div", { class: "badges" }, ...badges);
}

/**
 * Returns nothing once the volume accepts clients again.
 * @param {RevertStatus} revert
 */
function createRevertBadge({ is_import, state }) {
  if (state === "blocked")
    return createBadge("failing", `${is_import ? "import" : "revert"} blocked`);
  const isRunning = ["starting", "importing", "reverting"].includes(state);
  return isRunning && createBadge("copying", is_import ? "importing" : "reverting");
}

/** @param {ReplicaStatus} replica */
function createReplicaBadge({ node, state }) {
  return createBadge(state, state === "in_sync" ? node : `${node} ${formatState(state)}`);
}

/** @param {ReplicaStatus[]} replicas */
export function createResyncBar(replicas) {
  const progress = replicas.find((replica) => replica.progress)?.progress ?? null;
  return progress && createProgressBar("resyncing", progress.finished_bytes, progress.total_bytes);
}
