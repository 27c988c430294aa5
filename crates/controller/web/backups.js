// Reverts a volume, and downloads and uploads backup streams.

import { runAction } from "./actions.js";
import { buildVolumePath, encodeJson, sendRequest } from "./api.js";
import { createElement, createProgressBar, getElement, updateContent } from "./dom.js";
import { formatBytes } from "./format.js";
import { getOpenVolume } from "./selection.js";

/** @typedef {import("./api.js").VolumeClient} VolumeClient */

/** @type {Record<RevertStatus["state"], string>} */
const REVERT_MESSAGES = {
  starting: "is starting",
  importing: "is receiving its stream",
  reverting: "is rewriting the volume",
  blocked: "is blocked",
  completed: "is complete",
  cancelled: "was cancelled, and has changed nothing",
  abandoned: "was abandoned, and may have changed a part of the volume",
};

/** @param {RevertStatus} revert */
export function describeRevert({ is_import, snapshot, state, percent }) {
  const subject = is_import ? "import" : `revert to ${snapshot ?? "a deleted snapshot"}`;
  const isUndo = is_import && state === "reverting";
  const text = `The last ${subject} ${isUndo ? "is being undone" : REVERT_MESSAGES[state]}.`;
  return createElement(
    "div",
    {},
    createElement("p", {}, text),
    ["reverting", "blocked"].includes(state) && createProgressBar("copying", percent, 100),
  );
}

/**
 * @param {SnapshotStatus} snapshot
 * @param {SnapshotStatus | undefined} previous the base of its delta
 */
export function createSnapshotActions({ name, id }, previous) {
  /** @type {(text: string, label: string, attributes: Record<string, string>) => Element} */
  const createButton = (text, label, attributes) =>
    createElement(
      "button",
      { title: label, "aria-label": label, "data-snapshot": name, ...attributes },
      text,
    );
  return createElement(
    "div",
    { class: "snapshot-actions" },
    createButton("Revert", `Revert to ${name}`, { "data-revert-id": id }),
    createButton("Full", `Download a full backup of ${name}`, {}),
    previous !== undefined &&
      createButton("Delta", `Download the delta from ${previous.name} to ${name}`, {
        "data-since": previous.name,
      }),
  );
}

/**
 * @param {VolumeClient} volume
 * @param {string} snapshot
 * @param {string} snapshotId
 */
async function revertVolume(volume, snapshot, snapshotId) {
  const body = encodeJson({ snapshot_id: snapshotId });
  const path = ["snapshots", snapshot, "revert"];
  /** @type {RevertStatus} */
  const { state } = await (await volume.sendRequest(path, {}, { method: "POST", body })).json();
  const hasEnded = ["completed", "cancelled", "abandoned"].includes(state);
  return `The revert of ${volume.name} to ${snapshot} ${hasEnded ? REVERT_MESSAGES[state] : "has started"}.`;
}

/**
 * The file appears only once the stream is complete. A browser without a file picker buffers it first.
 * @param {VolumeClient} volume
 * @param {string} snapshot
 * @param {string} since is empty for a full backup
 */
async function downloadBackup(volume, snapshot, since) {
  const suggestedName = `${volume.name}@${snapshot}${since && `-since-${since}`}.backup`;
  const handle = await window.showSaveFilePicker?.({ suggestedName });
  const path = ["snapshots", snapshot, "backup"];
  const response = await volume.sendRequest(path, { since }, { signal: null });
  try {
    if (handle) {
      await response.body?.pipeTo(await handle.createWritable());
    } else {
      const href = URL.createObjectURL(await response.blob());
      Object.assign(document.createElement("a"), { href, download: suggestedName }).click();
      URL.revokeObjectURL(href);
    }
  } catch (error) {
    const command = `mirrorvol backup export ${volume.name}@${snapshot}${since && ` --since ${since}`} --output FILE`;
    throw new Error(
      `The download has failed (${error}). \`${command}\` resumes a stream, or names the cause.`,
      { cause: error },
    );
  }
  return `Saved ${handle?.name ?? suggestedName}.`;
}

/**
 * @param {string} volume
 * @param {File} file
 * @param {VolumeClient} client is that of the open volume, and has no name if none is open.
 */
async function importBackup(volume, file, client) {
  const body = file.slice(0, file.size, "application/octet-stream");
  const options = { method: "PUT", body, signal: null };
  const response = client.name
    ? await client.sendRequest(["backup"], {}, options)
    : await sendRequest(buildVolumePath(volume, "backup"), {}, options);
  /** @type {{ snapshot: string, data_bytes: number }} */
  const result = await response.json();
  return `Imported ${volume}@${result.snapshot}, with ${formatBytes(result.data_bytes)} of data.`;
}

/** Rows are reused across refreshes, so the buttons have no listeners of their own. */
export function installBackupActions() {
  getElement("volume-status", HTMLElement).addEventListener("click", ({ target }) => {
    const { snapshot, revertId, since } = target instanceof HTMLElement ? target.dataset : {};
    const volume = getOpenVolume();
    if (snapshot === undefined) return;
    if (revertId === undefined) {
      void runAction(`Downloading ${volume.name}@${snapshot}…`, () =>
        downloadBackup(volume, snapshot, since ?? ""),
      );
    } else if (
      confirm(`Revert ${volume.name} to ${snapshot}? Writes since its newest snapshot are lost.`)
    ) {
      void runAction(`Reverting ${volume.name}…`, () => revertVolume(volume, snapshot, revertId));
    }
  });
  const fileInput = getElement("backup-file", HTMLInputElement);
  for (const id of ["import-backup", "import-delta"]) {
    getElement(id, HTMLElement).addEventListener("click", () => fileInput.click());
  }
  fileInput.addEventListener("change", () => {
    const file = fileInput.files?.[0];
    const client = getOpenVolume();
    const volume = file && (client.name || prompt(`Import ${file.name} as which volume?`));
    fileInput.value = "";
    if (file && volume) {
      void runAction(`Importing ${file.name} into ${volume}…`, () =>
        importBackup(volume, file, client),
      );
    }
  });
  getElement("volume-dialog", HTMLElement).addEventListener("close", () => {
    const running = getElement("volume-actions", HTMLElement).querySelectorAll(".muted");
    getElement("actions", HTMLElement).append(...running);
    updateContent("volume-actions", []);
  });
}
