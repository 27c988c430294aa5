// Sign-in, lists and layout. The tests run in order.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  browser,
  cluster,
  page,
  selectPanel,
  signIn,
  waitForCount,
  waitForText,
} from "./browser.js";
import {
  accessVolume,
  restartControllerWithHttps,
  runCommand,
  runLocalCommand,
} from "./cluster.js";

const MARKUP = '"><img id="injected" src="x">`<b id="injected">`';

test("a wrong token shows an error and no data", async () => {
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn("wrong");
  await waitForText("#error", "refused this token");
  assert.equal(await page.locator("#dashboard").isVisible(), false);
});

test("the header shows an upgrade until it is finalized", async () => {
  await waitForText("#controller", /format 5; upgrade to 7 installed on (\d+) of \1 daemons/);
  await runCommand("cluster", "upgrade", "finalize", "--yes");
  await waitForText("#controller", /format 7$/);
});

/** @param {string} selector */
async function readTable(selector) {
  const rows = await page.locator(`${selector} tbody tr`).all();
  return Promise.all(rows.map((row) => row.locator("td").allTextContents()));
}

test("an idle gateway is listed, also while it is down, until it is removed", async () => {
  const controllerRow = ["controller-0", "elected controller", "up", "", "", "", ""];
  await waitForText("#daemon-table", "gateway-0");
  assert.deepEqual(await readTable("#daemon-table"), [
    controllerRow,
    ["gateway-0", "gateway", "up", "0", "0", "0", "-"],
  ]);
  await runLocalCommand("kill", "gateway-0");
  await waitForText("#warnings", /Gateways without attachments that are down.*: gateway-0/);
  assert.deepEqual(await readTable("#daemon-table"), [
    ["gateway-0", "gateway", "down", "0", "0", "-", "-"],
    controllerRow,
  ]);
  await runCommand("gateway", "remove", "gateway-0");
  await waitForCount("#daemon-table tbody tr", 1);
  await runLocalCommand("start", "gateway-0");
  await runCommand("snapshot", "create", "vm-1@first");
  await runCommand("volume", "attach", "vm-1@first", "--gateway=gateway-0");
  await waitForText("#daemon-table", "gateway-0gatewayup01");
  await runCommand("snapshot", "delete", "vm-1@first", "--yes");
});

test("a node links to its host, whose nodes and volumes are listed", async () => {
  await runCommand("node", "maintenance", "start", "node-1-0");
  await page.locator('.node[title^="node-1-0:"][title*="on machine, in maintenance"]').click();
  await waitForCount("#selected-nodes tbody tr", 1);
  await page.getByRole("link", { name: "machine", exact: true }).click();
  await waitForCount("#selected-nodes tbody tr", 3);
  assert.deepEqual(
    (await readTable("#selected-nodes")).map((row) => row.slice(0, 5)),
    [
      ["node-0-0", "machine", "rack-0", "up", "3 of 3"],
      ["node-1-0", "machine", "rack-1", "upin maintenance", "3 of 3"],
      ["node-2-0", "machine", "rack-2", "up", "3 of 3"],
    ],
  );
  await waitForText("#volume-total", "3 of 3");
  await runCommand("node", "maintenance", "end", "node-1-0");
});

test("maintenance and a drain are started and ended for a whole host", async () => {
  /** @param {string} name */
  const clickButton = (name) => page.getByRole("button", { name }).click();
  await page.goto(`${cluster.url}#node=machine`);
  await clickButton("Start maintenance");
  await waitForText("#actions .notice", /machine \(3 nodes\).*NOT safe to stop: 3 volumes/);
  await waitForCount(".node.maintenance", 3);
  await clickButton("End maintenance");
  await waitForCount(".node.maintenance", 0);
  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton("Start drain");
  await waitForText("#selected-nodes tbody", /(draining.*){3}/);
  await clickButton("End drain");
  await waitForCount(".node.maintenance", 0);

  await page.getByRole("link", { name: "rack-1" }).click();
  await waitForCount("#selected-nodes tbody tr", 1);
  await clickButton("Start maintenance");
  await waitForText("#actions", "rack-1 (1 node) is in maintenance, and is safe to stop.");
  await clickButton("End maintenance");
  await waitForText("#actions", "Ended the request for rack-1.");
});

test("a link to an unknown node leads back to all volumes", async () => {
  await page.goto(`${cluster.url}#node=absent`);
  await page.reload();
  await waitForText("#volume-table .notice", "there is no node, host or rack absent");
  await page.getByRole("link", { name: "show all" }).click();
  await waitForText("#volume-total", "3 of 3");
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
  await waitForText("#volume-table tr", /vm-3.*unavailable.*node-1-0 offline.*none/);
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

test("a volume's snapshots are listed with their space and their group", async () => {
  await runCommand("snapshot", "create", "vm-1@daily", "vm-2@daily");
  await page.getByRole("link", { name: "vm-1" }).click();
  await waitForText("#volume-status", /Snapshots.*daily\d{4}-.*64 MiB0 Bvm-2@daily/);
});

test("labels and the creation time are shown as text, and filter the list", async () => {
  await runCommand("volume", "create", "--size=1MiB", "--label=tenant=acme", "labeled");
  await runCommand("volume", "label", "vm-1", "tenant=other", `note=${MARKUP}`);
  await waitForCount("#volume-table .labels a", 3);
  const labels = await page.locator("#volume-table .labels a").allTextContents();
  assert.deepEqual(labels.sort(), [`note=${MARKUP}`, "tenant=acme", "tenant=other"]);
  await page.getByLabel("Filter by label").fill("tenant");
  await waitForText("#volume-total", "2 of 2");
  await page.getByRole("link", { name: "tenant=acme" }).click();
  await waitForText("#volume-total", "1 of 1");
  assert.equal(await page.getByLabel("Filter by label").inputValue(), "tenant=acme");

  const status = JSON.parse((await runCommand("volume", "status", "labeled", "--json")).stdout);
  const time = new Date(status.created_millis).toISOString().replace("T", " ").slice(0, -1);
  await page.getByRole("link", { name: "labeled" }).click();
  await waitForText("#volume-status", `Id ${status.id}, created ${time} UTC`);
  await waitForText("#volume-status", "LabelsKeyValuetenantacme");
  assert.equal(await page.locator("#injected").count(), 0);

  await runCommand("volume", "attach", "labeled", "--gateway=gateway-0");
  await page.goto(`${cluster.url}#gateway=gateway-0`);
  await waitForText("#gateway-filter", "attached to gateway-0");
  await waitForText("#volume-total", "1 of 1");
  await waitForText("#volume-table", "labeled");
  await runCommand("volume", "delete", "labeled", "--yes", "--force");
});

test("a volume shows its limits, its throttled time and its vhost-user socket", async () => {
  await runCommand("volume", "limits", "vm-2", "--iops=5", "--burst-iops=6", "--burst-duration=1s");
  const writer = new AbortController();
  const options = { repeatCount: 1000, signal: writer.signal };
  const writes = accessVolume("vm-2", "write 0 4k", options).catch(() => {});
  await page.getByRole("link", { name: "vm-2" }).click();
  await waitForText("#volume-status", "Limits: 5 IOPS, bursts of 6 IOPS for 1 s");
  await waitForText("#volume-load td:last-child", /^([5-9]\d|100)%$/);
  writer.abort();
  await writes;
  await runCommand("volume", "limits", "vm-2", "--iops=unlimited");
  const attachOptions = ["--gateway=gateway-0", "--protocol=vhost-user", "--read-only"];
  await runCommand("volume", "attach", "vm-2", ...attachOptions);
  await waitForText("#volume-status tr", /a vhost-user socket.*vhost-user:\/\/\/.*\.sock/);
  await runCommand("volume", "detach", "vm-2");
});

test("a clone shows its parent", async () => {
  await runCommand("snapshot", "create", "vm-1@image");
  await runCommand("volume", "create", "vm-clone", "--from", "vm-1@image");
  await page.getByRole("link", { name: "vm-clone" }).click();
  await waitForText("#volume-status", "Cloned from vm-1@image, and no longer needs it.");
  await runCommand("volume", "delete", "vm-clone", "--yes");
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

test("a search ignores case, lists the exact match first, and survives navigation", async () => {
  await runCommand("volume", "create", "--size=1MiB", "a-zone-1");
  await page.getByLabel("Filter by name").fill("ZONE-1");
  await waitForText("#volume-total", "22 of 22");
  assert.equal(await page.locator("#volume-table tbody a").first().textContent(), "zone-1");
  await page.reload();
  await waitForText("#volume-total", "22 of 22");
  await page.getByLabel("Needs attention").check();
  await waitForText("#volume-table", "No volume matches");
  await page.goBack();
  await waitForText("#volume-total", "22 of 22");
  assert.equal(await page.getByLabel("Filter by name").inputValue(), "ZONE-1");
  await page.getByLabel("Filter by name").fill("");
  await waitForText("#volume-total", "100 of 114");
});

test("the focus stays on its volume when the rows are reordered", async () => {
  await page.getByRole("link", { name: "vm-2" }).focus();
  await runCommand("volume", "create", "--size=1MiB", "a-first");
  await waitForText("#volume-table", "a-first");
  assert.equal(await page.locator(":focus").textContent(), "vm-2");
});

test("the states of a volume with a 63-character name fit a narrow screen", async () => {
  const name = "w".repeat(63);
  await runCommand("volume", "create", "--size=1MiB", name);
  await page.getByLabel("Filter by name").fill(name);
  await waitForCount("#volume-table .badge", 4);
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    for (const badge of await page.locator("#volume-table .badge, #data-age").all()) {
      const box = await badge.boundingBox();
      assert.ok(box && box.x + box.width <= width, `width=${width}, box=${JSON.stringify(box)}`);
    }
  }
});

test("every badge has a contrast of at least 4.5 in both color schemes", async () => {
  await waitForText("#volume-table .badge", "quarantined");
  for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
    await page.emulateMedia({ colorScheme });
    const ratios = await page.locator(".badge").evaluateAll((badges) => {
      /** @param {string} color */
      const computeLuminance = (color) => {
        const probe = document.body.appendChild(document.createElement("span"));
        probe.style.color = `color(from ${color} xyz x y z)`;
        const luminance = Number(getComputedStyle(probe).color.split(" ")[2]);
        probe.remove();
        return luminance;
      };
      return badges.map((badge) => {
        const { color, backgroundColor } = getComputedStyle(badge);
        const values = [color, backgroundColor].map((value) => computeLuminance(value) + 0.05);
        return Math.max(...values) / Math.min(...values);
      });
    });
    assert.ok(Math.min(...ratios) >= 4.5, `${colorScheme}: ${Math.min(...ratios)}`);
  }
});

test("a map of 900 nodes shows a slow one with its latency and space", async () => {
  await page.route("**/v1/nodes?", async (route) => {
    const [node] = await (await route.fetch()).json();
    const json = Array.from({ length: 900 }, (_, index) => ({
      ...node,
      name: `node-${index}`,
      rack: `rack-${index % 30}`,
    }));
    const slowness = { latency_micros: 60_000, peer_latency_micros: 500 };
    Object.assign(json[899], { state: "slow", slowness, used_bytes: 2 ** 40, free_bytes: 2 ** 30 });
    await route.fulfill({ json });
  });
  await waitForCount(".node", 900);
  assert.equal(await page.locator(".rack").count(), 30);
  await waitForText(".rack.has-fault", "rack-29");
  const title = await page.locator('.node[data-state="slow"]').getAttribute("title");
  assert.match(
    title ?? "",
    /node-899: slow.*1 TiB used, 1 GiB free, 60.00 ms against its peers' 0.50 ms/,
  );
  await page.unrouteAll({ behavior: "wait" });
});

test("an operator signs in over HTTPS", async () => {
  await restartControllerWithHttps();
  const securePage = await browser.newPage({ ignoreHTTPSErrors: true });
  await securePage.goto(cluster.url.replace("http:", "https:"));
  await securePage.getByLabel("Operator token").fill(cluster.token);
  await securePage.getByRole("button", { name: "Sign in" }).click();
  await securePage.getByRole("link", { name: "vm-1" }).waitFor();
  await securePage.close();
});
