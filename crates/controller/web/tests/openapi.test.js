// A real controller's API description, against the JSON schema of the OpenAPI specification.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";

import { removeCluster, startCluster } from "./cluster.js";

const cluster = await startCluster();
after(removeCluster);
const description = await (await fetch(`${cluster.url}/openapi.json`)).json();

test("the description is valid, and its references resolve", async () => {
  const validator = new Validator();
  assert.deepEqual(await validator.validate(structuredClone(description)), { valid: true });
  validator.resolveRefs();
});

test("each operation lists the statuses that it returns", async () => {
  const statuses = new Set();
  for (const [path, operations] of Object.entries(description.paths)) {
    for (const [method, operation] of Object.entries(operations)) {
      for (const [name, token, body] of [
        ["absent", cluster.token.trim(), "{}"],
        ["absent", cluster.token.trim(), " ".repeat((2 << 20) + 1)],
        ["-invalid", cluster.token.trim(), "{}"],
        ["absent", "wrong", "{}"],
      ]) {
        const response = await fetch(cluster.url + path.replaceAll(/\{\w+\}/g, String(name)), {
          method: method.toUpperCase(),
          headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
          body: operation.requestBody ? body : undefined,
        });
        const text = await response.text();
        assert.ok(response.status in operation.responses, `${method} ${path}: ${text}`);
        statuses.add(response.status);
      }
    }
  }
  for (const status of [200, 400, 401, 404, 413]) {
    assert.ok(statuses.has(status), `no request got status ${status}`);
  }
});
