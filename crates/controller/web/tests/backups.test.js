// Snapshots, reverts, downloads and uploads on the page. The tests run in order.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { cluster, page, waitForCount, waitForText } from "./browser.js";
import { accessVolume, runCommand } from "./cluster.js";

/** @param {string} name */
function clickButton(name) {
  return page.getByRole("button", { name, exact: true }).click();
}

/** @param {string} buttonName */
async function downloadStream(buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(buttonName)]);
  await waitForText("#volume-actions", `Saved ${download.suggestedFilename()}`);
  return readFile(await download.path());
}

/**
 * @param {string} buttonName
 * @param {Buffer} buffer
 */
async function uploadStream(buttonName, buffer) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), clickButton(buttonName)]);
  await chooser.setFiles({ name: "stream.backup", mimeType: "text/plain", buffer });
}

test("a revert needs a confirmation, and keeps later snapshots", async () => {
  await runCommand("cluster", "upgrade", "finalize", "--yes");
  await accessVolume("vm-1", "write -P 1 0 2M");
  await runCommand("snapshot", "create", "vm-1@monday");
  await accessVolume("vm-1", "write -P 2 1M 2M");
  await runCommand("snapshot", "create", "vm-1@tuesday");
  await page.getByRole("link", { name: "vm-1" }).click();

  page.once("dialog", (dialog) => dialog.dismiss());
  await clickButton("Revert to monday");
  await accessVolume("vm-1", "read -P 2 1M 2M");
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton("Revert to monday");
  await waitForText("#volume-status", "The last revert to monday is complete");
  await accessVolume("vm-1", "read -P 1 0 2M; read -P 0 2M 1M");
  await waitForText("#volume-status tr", "tuesday");
});

test("downloaded streams restore a copy, and a truncated one is refused", async () => {
  await page.evaluate(() => void (window.showSaveFilePicker = undefined));
  await page.getByRole("link", { name: "vm-1" }).click();
  const full = await downloadStream("Download a full backup of monday");
  const delta = await downloadStream("Download the delta from monday to tuesday");
  await clickButton("Close");
  await page.waitForURL((url) => !url.hash.includes("volume"));

  page.once("dialog", (dialog) => dialog.accept("copy"));
  await uploadStream("Import backup", full);
  await waitForText("#actions", "Imported copy@monday, with 2 MiB of data");
  await page.getByRole("link", { name: "copy" }).click();
  await uploadStream("Import delta", delta.subarray(0, -1));
  await waitForText("#volume-actions .notice", "truncated");
  await waitForText("#volume-status", "The last import was cancelled");
  await accessVolume("copy", "read -P 1 0 2M; read -P 0 2M 1M");
  await uploadStream("Import delta", delta);
  await waitForText("#volume-actions", "Imported copy@tuesday");
  await accessVolume("copy", "read -P 1 0 1M; read -P 2 1M 2M");
});

test("a browser with a file picker streams the backup into the chosen file", async () => {
  await page.evaluate(() => {
    window.showSaveFilePicker = async () =>
      (await navigator.storage.getDirectory()).getFileHandle("chosen", { create: true });
  });
  await page.getByRole("link", { name: "vm-1" }).click();
  await clickButton("Download a full backup of monday");
  await waitForText("#volume-actions", "Saved chosen");
  const fileBytes = await page.evaluate(async () => {
    const handle = await (await navigator.storage.getDirectory()).getFileHandle("chosen");
    return (await handle.getFile()).size;
  });
  const response = await fetch(`${cluster.url}/v1/volumes/vm-1/snapshots/monday/backup`, {
    headers: { authorization: `Bearer ${cluster.token.trim()}` },
  });
  assert.equal(fileBytes, (await response.arrayBuffer()).byteLength);
});

/** @param {string} volume */
function selectCheckbox(volume) {
  return page.getByRole("checkbox", { name: `Include ${volume} in a snapshot` });
}

/**
 * @param {string} name
 * @param {string} buttonName
 */
async function submitSnapshot(name, buttonName) {
  await page.getByLabel("Snapshot name").fill(name);
  await clickButton(buttonName);
}

/**
 * Returns the name of each snapshot, and the other members of its group.
 * @param {string} volume
 */
async function listSnapshots(volume) {
  /** @type {SnapshotStatus[]} */
  const snapshots = JSON.parse((await runCommand("snapshot", "list", volume, "--json")).stdout);
  return snapshots.map(({ name, group_snapshots }) => [name, ...group_snapshots]);
}

test("checked volumes get a group snapshot, also across filters", async () => {
  await selectCheckbox("vm-2").check();
  // The row of vm-2 is then reused for vm-3.
  await page.getByLabel("Filter by name").fill("vm-");
  await waitForCount("#volume-table tbody tr", 3);
  assert.deepEqual(
    await Promise.all(["vm-1", "vm-2", "vm-3"].map((name) => selectCheckbox(name).isChecked())),
    [false, true, false],
  );
  await page.getByLabel("Filter by name").fill("vm-3");
  await waitForCount("#volume-table tbody tr", 1);
  await selectCheckbox("vm-3").check();
  await submitSnapshot("<b>", "Create group snapshot");
  await waitForText("#actions .notice", 'invalid name "<b>"');
  await submitSnapshot("pair", "Create group snapshot");
  await waitForText("#actions", "Created vm-2@pair, vm-3@pair, at one point in time.");
  assert.equal(await page.locator("#snapshot-form").isVisible(), false);

  await selectCheckbox("vm-3").check();
  await submitSnapshot("single", "Create snapshot");
  await waitForText("#actions", "Created vm-3@single.");
  assert.deepEqual(await listSnapshots("vm-2"), [["pair", "vm-3@pair"]]);
  assert.deepEqual(await listSnapshots("vm-3"), [["pair", "vm-2@pair"], ["single"]]);
});

test("a group snapshot is refused if a checked volume was replaced", async () => {
  await selectCheckbox("vm-2").check();
  await selectCheckbox("vm-3").check();
  await runCommand("volume", "delete", "vm-3", "--force", "--yes");
  await runCommand("volume", "create", "vm-3", "--size=1MiB");
  await submitSnapshot("late", "Create group snapshot");
  await waitForText("#actions .notice", "volume vm-3 has id");
  assert.deepEqual([await listSnapshots("vm-2"), await listSnapshots("vm-3")], [[["pair"]], []]);
  await clickButton("Clear");
  assert.equal(await selectCheckbox("vm-2").isChecked(), false);
});

/**
 * Gives `name` to a new volume.
 * @param {string} name
 * @param {string} newName of the present one
 */
async function replaceVolume(name, newName) {
  await runCommand("volume", "rename", name, newName);
  await runCommand("volume", "create", name, "--size=1MiB");
}

test("the snapshot of a renamed volume is reported only under its new name", async () => {
  await selectCheckbox("vm-3").check();
  await page.getByLabel("Filter by name").fill("vm-1");
  await waitForCount("#volume-table tbody tr", 1);
  await replaceVolume("vm-3", "renamed");
  await submitSnapshot("moved", "Create snapshot");
  await waitForText("#actions", /Created|no longer exists or was renamed/);
  assert.deepEqual([await listSnapshots("renamed"), await listSnapshots("vm-3")], [[], []]);

  await page.getByLabel("Filter by name").fill("renamed");
  await waitForText("#snapshot-volumes", "renamed");
  await submitSnapshot("moved", "Create snapshot");
  await waitForText("#actions", "Created renamed@moved.");
  assert.deepEqual(await listSnapshots("renamed"), [["moved"]]);
});

test("an open dialog does not follow its name to another volume", async () => {
  /** @param {string} volume @returns {Promise<string>} */
  const readId = async (volume) =>
    JSON.parse((await runCommand("volume", "status", volume, "--json")).stdout).id;
  await page.getByRole("link", { name: "vm-3" }).click();
  await waitForText("#volume-status", await readId("vm-3"));
  await replaceVolume("vm-3", "former");
  const id = await readId("vm-3");
  await waitForText("#volume-status", id);
  assert.match(await page.locator("#volume-status").innerText(), /no longer exists or was renamed/);

  await clickButton("Close");
  await page.waitForURL((url) => !url.hash.includes("volume"));
  await page.getByRole("link", { name: "vm-3" }).click();
  await waitForText("#volume-status code", id);
});
