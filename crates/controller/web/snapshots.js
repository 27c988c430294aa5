// Takes a snapshot of the volumes that are checked in the list. Several form a group.

import { runAction } from "./actions.js";
import { VolumeClient, encodeJson, sendRequest } from "./api.js";
import { createElement, getElement, updateContent } from "./dom.js";

/**
 * The name of each checked volume, by its id. It outlasts a change of the filters.
 * @type {Map<string, string>}
 */
const checkedVolumes = new Map();

/** @param {VolumeStatus} volume */
export function createVolumeCheckbox({ id, name }) {
  if (checkedVolumes.has(id) && checkedVolumes.get(id) !== name) {
    checkedVolumes.set(id, name);
    showCheckedVolumes();
  }
  const label = `Include ${name} in a snapshot`;
  return createElement("input", {
    type: "checkbox",
    checked: checkedVolumes.has(id) ? "" : null,
    title: label,
    "aria-label": label,
    "data-id": id,
    "data-name": name,
  });
}

export function clearCheckedVolumes() {
  checkedVolumes.clear();
  showCheckedVolumes();
}

function showCheckedVolumes() {
  getElement("snapshot-form", HTMLFormElement).hidden = checkedVolumes.size === 0;
  updateContent("snapshot-volumes", [[...checkedVolumes.values()].join(", ")]);
  updateContent("create-snapshot", [
    checkedVolumes.size > 1 ? "Create group snapshot" : "Create snapshot",
  ]);
  for (const input of getElement("volume-table", HTMLElement).querySelectorAll("input")) {
    input.checked = checkedVolumes.has(input.dataset.id ?? "");
  }
}

/**
 * The request fails unless each volume still has both its name and its id, so the result is exact.
 * @param {{ volume: string, volume_id: string, name: string }[]} snapshots
 */
async function createSnapshots(snapshots) {
  const [first, ...others] = snapshots;
  const single = others.length === 0 ? first : undefined;
  const body = encodeJson(single ? { name: single.name } : { snapshots });
  const options = { method: "POST", body, signal: null };
  await (single
    ? new VolumeClient(single.volume, single.volume_id).sendRequest(["snapshots"], {}, options)
    : sendRequest("snapshot-groups", {}, options));
  const names = snapshots.map(({ volume, name }) => `${volume}@${name}`).join(", ");
  return `Created ${names}${others.length > 0 ? ", at one point in time" : ""}.`;
}

/** Rows are reused across refreshes, so the checkboxes have no listeners of their own. */
export function installSnapshotActions() {
  getElement("volume-table", HTMLElement).addEventListener("change", ({ target }) => {
    if (!(target instanceof HTMLInputElement)) return;
    const { id = "", name = "" } = target.dataset;
    if (target.checked) checkedVolumes.set(id, name);
    else checkedVolumes.delete(id);
    showCheckedVolumes();
  });
  const form = getElement("snapshot-form", HTMLFormElement);
  const button = getElement("create-snapshot", HTMLButtonElement);
  form.addEventListener("reset", clearCheckedVolumes);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const name = getElement("snapshot-name", HTMLInputElement).value.trim();
    const snapshots = [...checkedVolumes].map(([id, volume]) => ({ volume, volume_id: id, name }));
    button.disabled = true;
    await runAction(`Creating snapshot ${name}…`, async () => {
      const result = await createSnapshots(snapshots);
      form.reset();
      return result;
    });
    button.disabled = false;
    // The form stays visible at the end of a long list, whose start has the result.
    getElement("actions", HTMLElement).scrollIntoView({ block: "nearest" });
  });
}
