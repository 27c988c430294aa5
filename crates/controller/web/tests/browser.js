// Gives a test file one real cluster, and each of its tests a signed-in page in headless Chromium.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach } from "node:test";
import { chromium } from "playwright-core";

import { removeCluster, runCommand, runProgram, startCluster } from "./cluster.js";

/** Detects a hang. It is not a performance requirement. */
const TIMEOUT_MILLIS = 90_000;

/** @type {import("playwright-core").Browser} */
export let browser;
/** @type {import("playwright-core").Page} */
export let page;
/** @type {{ url: string, token: string }} */
export let cluster;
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
export async function signIn(token) {
  await page.getByLabel("Operator token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
export function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/**
 * @param {string} selector
 * @param {number} count
 */
export function waitForCount(selector, count) {
  return page.waitForFunction(
    (expected) => document.querySelectorAll(expected.selector).length === expected.count,
    { selector, count },
  );
}

/** @param {string} title */
export function selectPanel(title) {
  return `section[aria-label="${title}"]`;
}
