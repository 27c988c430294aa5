// The page never looks healthy while the cluster is not, and shows what a choice loses.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import { cluster, page, selectPanel, waitForCount, waitForText } from "./browser.js";
import { accessVolume, runCommand, runLocalCommand, runWhilePaused } from "./cluster.js";

const LOAD_PANEL = selectPanel("Foreground write p99");

/**
 * Runs `action` while a client writes to vm-1.
 * @param {() => Promise<void>} action
 */
async function runUnderLoad(action) {
  const controller = new AbortController();
  const options = { repeatCount: 5000, signal: controller.signal };
  const load = assert.rejects(accessVolume("vm-1", "write -q 0 4k; sleep 100", options));
  await waitForText(LOAD_PANEL, "slowest gateway")
    .then(action)
    .finally(() => controller.abort());
  await load;
}

/** The advisory on an old etcd release depends on the installed one. */
function waitForNoFaultWarning() {
  return page.locator("#warnings .notice:not(.advisory)").first().waitFor({ state: "detached" });
}

test("a dead etcd member and a dead gateway are named", async () => {
  await runLocalCommand("kill", "etcd-2");
  await waitForText("#warnings", /etcd member at https:.* does not answer/);
  await runLocalCommand("start", "etcd-2");
  await runUnderLoad(async () => {
    await runLocalCommand("kill", "gateway-0");
    await waitForText("#warnings", /that are down.*: gateway-0/);
    await waitForText(LOAD_PANEL, "No gateway");
    await page.getByRole("link", { name: "vm-1" }).click();
    await waitForText("#volume-status", /Attachments.*gateway-0gateway downprocess \d+read-write/);
  });
  await runLocalCommand("start", "gateway-0");
  await waitForNoFaultWarning();
});

test("the machines that volumes wait for after a power cut are counted", async () => {
  const etcdMembers = ["etcd-0", "etcd-1", "etcd-2"];
  await runUnderLoad(async () => {
    await runLocalCommand("kill", ...etcdMembers, "gateway-0", "rack-0", "rack-1", "rack-2");
  });
  await runLocalCommand("start", ...etcdMembers, "rack-0", "rack-1");
  await waitForText("#warnings", /3 unavailable volumes wait for node-2-0, gateway-0\./);
  await waitForText("#warnings code", /^mirrorvol cluster recover$/);
  const rows = page.locator(`${selectPanel("Awaited machines")} tbody tr`);
  assert.deepEqual(await rows.allTextContents(), ["node-2-0noderack-23", "gateway-0gateway1"]);
  await page.getByRole("link", { name: "vm-1" }).click();
  await waitForText("#volume-status", /members have restarted.*waiting for node-2-0, gateway-0/);
  await waitForText("#volume-status code", /cluster recover --without node-2-0 gateway-0$/);
  await runCommand("cluster", "recover", "--without", "rack-2", "gateway-0", "--yes");
  await waitForCount(selectPanel("Awaited machines"), 0);
  await runLocalCommand("start", "gateway-0", "rack-2");
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
});

test("attachments of a volume and of a snapshot are shown without a connection", async () => {
  await runCommand("volume", "detach", "vm-1");
  await waitForText(selectPanel("Volumes"), "0 attached, 0 served");
  await runCommand("snapshot", "create", "vm-1@daily");
  await runCommand("volume", "attach", "vm-1@daily", "--gateway=gateway-0");
  await page.goto(`${cluster.url}#volume=vm-1`);
  await waitForText("#volume-status", /Snapshot attachments.*daily.*gateway-0.*read-only/);
  await runLocalCommand("kill", "gateway-0");
  await waitForText("#warnings", /that are down.*: gateway-0/);
  await runLocalCommand("start", "gateway-0");
  await waitForNoFaultWarning();
  await runCommand("volume", "attach", "vm-2", "--gateway=gateway-0");
  await waitForText(selectPanel("Volumes"), "2 attached, 0 served");
  await runCommand("volume", "detach", "vm-2");
  await runCommand("snapshot", "delete", "vm-1@daily", "--yes");
});

test("stalled and failed requests are not shown as throughput", async () => {
  await runUnderLoad(async () => {
    await runLocalCommand("kill", "rack-1", "rack-2");
    await waitForText(LOAD_PANEL, /Requests stall 0 writes.*requests stalled on 1 volume/);
    await waitForText(LOAD_PANEL, /Requests (stall|fail) 0 writes.*1 failed requests\/s/);
  });
  await runLocalCommand("start", "rack-1", "rack-2");
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
});

test("a failed read is not reported as a fault of writes", async () => {
  await page.route("**/v1/cluster?", async (route) => {
    const status = await (await route.fetch()).json();
    const load = { writes_per_second: 0, failed_requests_per_second: 1, stalled_volume_count: 0 };
    const gateways = [{ ...status.gateways[0], ...load }];
    await route.fulfill({ json: { ...status, write_p99_micros: null, gateways } });
  });
  await waitForText(LOAD_PANEL, /p99Requests fail 0 writes\/s in total1 failed requests\/s/);
  await page.unrouteAll({ behavior: "wait" });
});

test("a volume with a fault is not shown as healthy", async () => {
  const unreadable_snapshots = [{ name: "daily", lost_ranges: [] }];
  await page.route("**/v1/volumes?*", async (route) => {
    const response = await route.fetch();
    const faults = [{ needs_attention: true, unreadable_snapshots }, { needs_attention: true }];
    /** @type {VolumeStatus[]} */
    const volumes = await response.json();
    await route.fulfill({
      response,
      json: volumes.map((it, index) => ({ ...it, ...faults[index] })),
    });
  });
  await waitForText("#volume-table", "needs attention");
  const states = await page.locator("#volume-table td:nth-child(2)").allTextContents();
  assert.deepEqual(states, ["1 unreadable snapshot", "needs attention", "healthy"]);
  await page.unrouteAll({ behavior: "wait" });
});

test("a reverting volume is not shown as healthy", async () => {
  const states = ["reverting", "blocked", "completed"];
  await page.route("**/v1/volumes?*", async (route) => {
    const response = await route.fetch();
    /** @type {VolumeStatus[]} */
    const volumes = await response.json();
    const json = volumes.map((it, index) => ({ ...it, revert: { state: states[index] } }));
    await route.fulfill({ response, json });
  });
  await waitForText("#volume-table", "reverting");
  const actual = await page.locator("#volume-table td:nth-child(2)").allTextContents();
  assert.deepEqual(actual, ["reverting", "revert blocked", "healthy"]);
  await page.unrouteAll({ behavior: "wait" });
});

test("writers on two gateways are shown as a migration", async () => {
  await page.route("**/v1/volumes/vm-3?*", async (route) => {
    const response = await route.fetch();
    const writer = { id: "1", client: "user 0", is_read_only: false, uri: null };
    const attachments = ["gateway-0", "gateway-1"].map((gateway) => ({ ...writer, gateway }));
    await route.fulfill({ response, json: { ...(await response.json()), attachments } });
  });
  await page.getByRole("link", { name: "vm-3" }).click();
  await waitForText("#volume-status", /gateway-0.*migration's source.*gateway-1.*destination/);
  await page.unrouteAll({ behavior: "wait" });
});

test("the overall progress of moves is shown while any remains", async () => {
  assert.equal(await page.locator(selectPanel("Moves")).count(), 0);
  await page.route("**/v1/cluster?", async (route) => {
    const status = await (await route.fetch()).json();
    const counts = { finished_count: 500, running_count: 32, planned_count: 1468 };
    await route.fulfill({ json: { ...status, moves: { ...counts, remaining_seconds: 180 } } });
  });
  await waitForText(
    selectPanel("Moves"),
    "500 of 2,000 replicas moved32 moving, 1,468 planned, 3 min left",
  );
  await page.unrouteAll({ behavior: "wait" });
});

test("a latency above the nodes' target is marked", async () => {
  let p99Micros = 2000;
  await page.route("**/v1/cluster?", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({
      json: { ...status, write_p99_micros: p99Micros, latency_target_micros: 10_000 },
    });
  });
  await waitForText(LOAD_PANEL, /2.00 ms.*in totaltarget of 10.00 ms/);
  p99Micros = 30_000_000;
  await waitForText(LOAD_PANEL, /30 s.*above the target of 10.00 ms/);
  await waitForCount('.chart[data-state="failing"]', 1);
  await page.unrouteAll({ behavior: "wait" });
});

test("the age of stale data stays in view", async () => {
  await page.setViewportSize({ width: 390, height: 300 });
  await page.locator("#rack-map").scrollIntoViewIfNeeded();
  await runWhilePaused("controller-0", async () => {
    await waitForText("#data-age", /stale: updated \d+ s ago/);
    await waitForCount("#dashboard.stale", 1);
    const box = await page.locator("#data-age").boundingBox();
    assert.ok(box && box.y >= 0 && box.y < 300, JSON.stringify(box));
  });
  await waitForCount(".stale", 0);
  await page.goto(`${cluster.url}#volume=vm-2`);
  await waitForText("#volume-lineage", "current");
  await runWhilePaused("node-0-0", async () => {
    await waitForText("#lineage-age", "stale");
    await waitForText("#volume-status", /node-0-0rack-0offline/);
  });
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
});

test("each side of a divergence shows its writes, also while it is down", async () => {
  await runCommand("volume", "delete", "vm-3", "--yes");
  await runCommand("volume", "create", "--size=64MiB", "--min-write-replicas=1", "vm-3");
  await page.goto(`${cluster.url}#volume=vm-3`);
  await accessVolume("vm-3", "write -q 0 4k", { repeatCount: 8 });
  await runLocalCommand("kill", "rack-0");
  await accessVolume("vm-3", "write -q 0 4k", { repeatCount: 500 });
  await waitForText("#volume-status", /no client is connected.*node-0-0rack-0offline/);
  await runLocalCommand("kill", "rack-1", "rack-2");
  await runLocalCommand("start", "rack-0");
  await waitForText("#volume-status li", /node-0-0 .* lacks: at least 500\./);
  await waitForText("#volume-status code", /force-promote vm-3 --node node-0-0$/);
  await runCommand("volume", "force-promote", "vm-3", "--node=node-0-0", "--accept-data-loss");
  await runLocalCommand("start", "rack-1", "rack-2");
  await waitForCount('#volume-lineage td [data-state="diverged"]', 2);
  await accessVolume("vm-3", "write -q 0 4k", { repeatCount: 5 });
  await waitForText(".graph-row", /write 85 writes since the forkheadnode-0-0/);
  await waitForText(".graph-row", /500 writes since the fork.*node-1-0/);
  await waitForText("#volume-status code", /resolve vm-3 --keep node-0-0$/);
  await waitForText("#volume-status code", /resolve vm-3 --keep node-[12]-0$/);
  await waitForText("#volume-status h3", "Options, the safest first");
  assert.equal(await page.locator("#volume-status ol").count(), 0);

  await runLocalCommand("kill", "rack-1", "rack-2");
  await waitForText(
    ".graph-row",
    "at least 500 writes since the forkquarantined and unreachablenode-2-0",
  );
  await waitForText(
    "#volume-lineage .notice",
    "Start or reconnect node-1-0, node-2-0 to see where",
  );
  await waitForCount('.graph-row span[data-state="diverged"]', 0);
  await waitForText("#volume-table tr", /vm-3.*quarantined.*node-2-0 offline/);
  await runLocalCommand("start", "rack-1");
  await waitForText("#volume-status", "node-1-0rack-1quarantined");
  await runCommand("volume", "resolve", "vm-3", "--keep=node-0-0", "--yes");
  await waitForText(
    "#volume-status li",
    "on node-2-0 was discarded, and is erased when its node starts",
  );
  assert.doesNotMatch((await page.locator("#volume-status").textContent()) ?? "", /replica export/);
  await runLocalCommand("start", "rack-2");
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
});

test("counts that include the writes for a snapshot are shown as upper bounds", async () => {
  await runCommand("volume", "delete", "vm-3", "--yes");
  await runCommand("volume", "create", "--size=64MiB", "--min-write-replicas=1", "vm-3");
  await page.goto(`${cluster.url}#volume=vm-3`);
  await accessVolume("vm-3", "write -q 0 8k");
  await runCommand("snapshot", "create", "vm-3@daily");
  await runLocalCommand("kill", "rack-0");
  await accessVolume("vm-3", "write -q -P 1 0 4k; write -q -P 2 4k 4k");
  await waitForText("#volume-status", /no client is connected.*node-0-0rack-0offline/);
  await runLocalCommand("kill", "rack-1", "rack-2");
  await runLocalCommand("start", "rack-0");
  await waitForText("#volume-status code", /force-promote vm-3 --node node-0-0$/);
  await runCommand("volume", "force-promote", "vm-3", "--node=node-0-0", "--accept-data-loss");
  await runLocalCommand("start", "rack-1", "rack-2");
  await waitForText("#volume-status", /node-1-0rack-1quarantined.*node-2-0rack-2quarantined/);
  const { stdout } = await runCommand("volume", "lineage", "vm-3", "--json");
  const writeCount = JSON.parse(stdout).replicas[1].writes_since_fork;
  assert.ok(writeCount > 2, `the client's 2 writes are counted as ${writeCount}`);
  await waitForText(".graph-row", RegExp(`at most ${writeCount} writes since the fork.*node-1-0`));
  await waitForText("#volume-lineage .notice", "include those that maintain snapshots");
  await runCommand("volume", "resolve", "vm-3", "--keep=node-0-0", "--yes");
  await waitForText(selectPanel("Volumes"), "3 of 3 healthy");
});

test("a block that is corrupt on all replicas is shown as lost", async () => {
  await accessVolume("vm-2", "write -q 0 4k");
  const { stdout } = await runCommand("volume", "status", "vm-2", "--json");
  await runLocalCommand("stop", "rack-0", "rack-1", "rack-2");
  for (const replica of JSON.parse(stdout).replicas) {
    await writeFile(replica.image_path, "corrupt", { flag: "r+" });
  }
  await runLocalCommand("start", "rack-0", "rack-1", "rack-2");
  await accessVolume("vm-2", "read -q 4k 4k");
  await assert.rejects(runCommand("volume", "scrub", "vm-2", "--wait"));
  await waitForText("#volume-table tbody tr:first-child", /^vm-21 lost block/);
  await waitForText(selectPanel("Volumes"), /2 of 3 healthy.*1 with lost blocks/);
  await page.getByRole("link", { name: "vm-2" }).click();
  await waitForText("#volume-status", /Lost ranges.*Length04 KiB/);
});
