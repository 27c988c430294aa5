// Reverts, downloads and uploads on the page. The tests run in order.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { cluster, page, waitForText } from "./browser.js";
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
