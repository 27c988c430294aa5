// A control plane that knows the API only by its description. `openapi.test.js` generates `schema.ts`
// from a running controller, and then compiles and runs this file.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import createClient from "openapi-fetch";

import type { paths } from "./schema.js";

const client = createClient<paths>({
  baseUrl: process.env.MIRRORVOL_URL,
  headers: { authorization: `Bearer ${process.env.MIRRORVOL_TOKEN}` },
});

type Result<T> = { data?: T; error?: unknown; response: Response };

async function readData<T>(request: Promise<Result<T>>): Promise<T> {
  const { data, error } = await request;
  assert.ok(data !== undefined, JSON.stringify(error));
  return data;
}

/** Sends a change twice with one key, and returns the one result. */
async function executeTwice<T>(
  send: (header: { "Idempotency-Key": string }) => Promise<Result<T>>,
): Promise<T> {
  const { headers } = (await client.GET("/v1/cluster")).response;
  const header = { "Idempotency-Key": `${headers.get("mirrorvol-key-prefix")}${randomUUID()}` };
  const data = await readData(send(header));
  const repetition = await send(header);
  assert.deepEqual(repetition.data, data);
  assert.equal(repetition.response.headers.get("idempotent-replayed"), "true");
  return data;
}

const labels = { tenant: "a&b=c, ü", tier: "gold" };
const body = { names: ["vm-1", "vm-2"], size_bytes: 1 << 20, labels };
const { ids } = await executeTwice((header) =>
  client.POST("/v1/volumes", { params: { header }, body }),
);
const { error } = await client.POST("/v1/volumes", { body });
assert.deepEqual([error?.code, error?.is_retryable], ["already_exists", false]);

const path = { volume: `id:${ids[0]}` };
await executeTwice((header) =>
  client.POST("/v1/volumes/{volume}/labels", {
    params: { path, header },
    body: { remove: ["tier"] },
  }),
);
const renamed = await executeTwice((header) =>
  client.POST("/v1/volumes/{volume}/rename", { params: { path, header }, body: { name: "db" } }),
);
assert.deepEqual([renamed.name, renamed.labels], ["db", { tenant: labels.tenant }]);
const attachment = await executeTwice((header) =>
  client.POST("/v1/volumes/{volume}/attachments", {
    params: { path, header },
    body: { gateway: "gateway-0" },
  }),
);
const snapshot = await executeTwice((header) =>
  client.POST("/v1/volumes/{volume}/snapshots", {
    params: { path, header },
    body: { name: "daily" },
  }),
);

const label = [`tenant=${labels.tenant}`];
for (const [query, expected] of [
  [{ label }, ["db", "vm-2"]],
  [{ label: [...label, "tier"] }, ["vm-2"]],
  [{ gateway: "gateway-0" }, ["db"]],
] satisfies [paths["/v1/volumes"]["get"]["parameters"]["query"], string[]][]) {
  const volumes = await readData(client.GET("/v1/volumes", { params: { query } }));
  assert.deepEqual(
    volumes.map((volume) => volume.name),
    expected,
  );
}
const snapshots = await readData(client.GET("/v1/snapshots", { params: { query: { label } } }));
assert.deepEqual(
  snapshots.map((entry) => [entry.volume_id, entry.snapshot.id]),
  [[ids[0], snapshot.id]],
);
const params = { path: { ...path, snapshot: "daily" } };
const single = await readData(client.GET("/v1/volumes/{volume}/snapshots/{snapshot}", { params }));
assert.equal(single.id, snapshot.id);

const refusal = await client.DELETE("/v1/volumes/{volume}", { params: { path } });
assert.equal(refusal.error?.code, "attached");
const after = (await readData(client.GET("/v1/cluster/events"))).at(-1)?.cursor;
const query = { attachment: attachment.id };
await executeTwice((header) =>
  client.DELETE("/v1/volumes/{volume}/attachments", { params: { path, header, query } }),
);
const volumes = ids.map((id) => `id:${id}`);
const deletion = await executeTwice((header) =>
  client.POST("/v1/volume-deletions", { params: { header }, body: { volumes, force: true } }),
);
assert.deepEqual(deletion, { deleted_count: 2, failures: [] });
const events = await readData(client.GET("/v1/cluster/events", { params: { query: { after } } }));
assert.deepEqual(
  events.filter((event) => event.actor === "admin").map((event) => event.message),
  [`an operator ended attachment ${attachment.id}`, "deleted", "deleted"],
);
