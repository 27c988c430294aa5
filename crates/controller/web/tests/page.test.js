// The page in headless Chromium, against one real cluster. The tests run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

import {
  accessVolume,
  removeCluster,
  runCommand,
  runLocalCommand,
  runProgram,
  startCluster,
} from "./cluster.js";

/** Detects a hang. It is not a performance requirement. */
const TIMEOUT_MILLIS = 90_000;
const MARKUP = '"><img id="injected" src="x">`<b id="injected">`';

/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
/** @type {{ url: string, token: string }} */
let cluster;
/** @type {string[]} Uncaught exceptions, policy violations and requests to other origins. */
let problems;

before(async () => {
  const { stdout } = await runProgram("sh", ["-c", "command -v chromium"]);
  browser = await chromium.launch({ executablePath: stdout.trim() });
  cluster = await startCluster();
  await runCommand("volume", "create", "--size=64MiB", "vm-1", "vm-2", "vm-3");
});

after(() => Promise.all([removeCluster(), browser?.close()]));

beforeEach(async () => {
  problems = [];
  page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => {
    if (!message.text().startsWith("Failed to load resource")) problems.push(message.text());
  });
  page.on("request", (request) => {
    if (!request.url().startsWith(cluster.url)) problems.push(request.url());
  });
  await page.goto(cluster.url);
  await signIn(cluster.token);
  await waitForText("#volume-table", "vm-1");
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(problems, []);
});

/** @param {string} token */
async function signIn(token) {
  await page.getByLabel("Operator token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * @param {string} selector
 * @param {number} count
 */
function waitForCount(selector, count) {
  return page.waitForFunction(
    (expected) => document.querySelectorAll(expected.selector).length === expected.count,
    { selector, count },
  );
}

/** @param {string} title */
function selectPanel(title) {
  return `section[aria-label="${title}"]`;
}

test("a wrong token shows an error and no data", async () => {
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn("wrong");
  await waitForText("#error", "refused this token");
  assert.equal(await page.locator("#dashboard").isVisible(), false);
});

test("a rack's failure and resync appear without a reload", async () => {
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
  await runLocalCommand("kill", "rack-1");
  await waitForText(".rack.has-fault", /rack-1.*0\/1 up/);
  await waitForText(selectPanel("Volumes"), "3 degraded");
  await accessVolume("vm-2", "write -P 1 0 12M");
  await runLocalCommand("start", "rack-1");
  await waitForText("#volume-table tr:has(progress)", /vm-2.*node-1-0 resyncing/);
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
  assert.equal(await page.locator(".rack.has-fault, #volume-table progress").count(), 0);
});

test("a quarantined volume is listed first, with its fork and events", async () => {
  await runLocalCommand("kill", "rack-0");
  await accessVolume("vm-3", "write -P 2 0 4k");
  await runLocalCommand("kill", "rack-1", "rack-2");
  await runLocalCommand("start", "rack-0");
  await waitForText("#volume-table tr", /vm-3.*unavailable.*none.*node-1-0 offline/);
  await waitForText(selectPanel("Nodes"), "1 of 3 up");
  await runCommand("volume", "force-promote", "vm-3", "--node=node-0-0", "--accept-data-loss");
  await runLocalCommand("start", "rack-1", "rack-2");
  await waitForText("#volume-table tbody tr:first-child", /vm-3.*quarantined/);

  await page.getByRole("link", { name: "vm-3" }).click();
  await waitForText(".graph-row", /forced.*head.*node-0-0/);
  await waitForText('.graph-row:has(svg[data-state="diverged"])', "node-1-0");
  await waitForText("#volume-detail li code", "mirrorvol volume resolve vm-3");
  await waitForText("#volume-detail tr:has(time)", "forced");
  await page.getByRole("button", { name: "Close" }).click();
  await page.waitForURL((url) => !url.hash.includes("volume"));
});

test("text from the URL and the API never becomes markup", async () => {
  await page.goto(`${cluster.url}#${new URLSearchParams({ volume: MARKUP, node: MARKUP })}`);
  await waitForText("#volume-name", MARKUP);
  await waitForText("#volume-detail .notice", /./);
  assert.equal(await page.locator("#injected").count(), 0);

  // Names cannot hold markup, so the test appends it to every string but the type tags.
  await page.route("**/v1/**", async (route) => {
    const response = await route.fetch();
    const json = JSON.parse(await response.text(), (key, value) =>
      typeof value === "string" && key !== "kind" ? value + MARKUP : value,
    );
    await route.fulfill({ response, json });
  });
  await page.goto(`${cluster.url}#volume=vm-3`);
  for (const selector of ["#rack-map", "#volume-table", "#volume-detail .graph"]) {
    await waitForText(selector, MARKUP);
  }
  assert.equal(await page.locator("#injected").count(), 0);
  await page.unrouteAll({ behavior: "wait" });
});

test("a stopped controller is reported until it returns", async () => {
  await runLocalCommand("kill", "controller-0");
  await waitForText("#error", "does not answer");
  await runLocalCommand("start", "controller-0");
  await page.locator("#error").waitFor({ state: "hidden" });
});

test("a long list is limited, extended and filtered", async () => {
  const names = Array.from({ length: 110 }, (_, index) => `zone-${index}`);
  await runCommand("volume", "create", "--size=1MiB", ...names);
  await waitForCount("#volume-table tbody tr", 100);
  await page.getByRole("link", { name: "Show more" }).click();
  await waitForCount("#volume-table tbody tr", 113);
  await page.getByLabel("Filter by name").fill("zone-109");
  await waitForCount("#volume-table tbody tr", 1);
  await page.getByRole("link", { name: /^node-2-0:/ }).click();
  await waitForText("#node-filter", "on node-2-0");
});
