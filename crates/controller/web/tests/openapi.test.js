// A real controller's API description, against the JSON schema of the OpenAPI specification.

import assert from "node:assert/strict";
import { copyFile, mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import generateTypes, { astToString } from "openapi-typescript";

import { removeCluster, runCommand, runProgram, startCluster } from "./cluster.js";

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

test("a client that is generated from the description manages volumes", async () => {
  await runCommand("cluster", "upgrade", "finalize", "--yes");
  const cwd = join(import.meta.dirname, "../node_modules/.cache/generated-client");
  await mkdir(cwd, { recursive: true });
  await writeFile(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  const types = await generateTypes(description, { defaultNonNullable: false });
  await writeFile(join(cwd, "schema.ts"), astToString(types));
  await copyFile(join(import.meta.dirname, "control-plane.ts"), join(cwd, "main.ts"));
  const options = ["--strict", "--skipLibCheck", "--target", "ES2022", "--module", "NodeNext"];
  const compiler = join(import.meta.dirname, "../node_modules/.bin/tsc");
  await runProgram(compiler, [...options, "main.ts"], { cwd }).catch((error) =>
    assert.fail(error.stdout),
  );
  const env = { ...process.env, MIRRORVOL_URL: cluster.url, MIRRORVOL_TOKEN: cluster.token.trim() };
  await runProgram(process.execPath, ["main.js"], { cwd, env });
});
