// A temporary local cluster, run by the executable that MIRRORVOL_BINARY names.

import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

export const runProgram = promisify(execFile);

const binary = process.env.MIRRORVOL_BINARY ?? "mirrorvol";
const directory = await mkdtemp(join(tmpdir(), "mirrorvol-web-"));

/** @param {string[]} commandArguments */
export function runCommand(...commandArguments) {
  return runProgram(binary, ["--cluster", directory, ...commandArguments]);
}

/**
 * @param {"up" | "start" | "kill" | "down"} action
 * @param {string[]} commandArguments
 */
export function runLocalCommand(action, ...commandArguments) {
  return runCommand("local", action, "--dir", directory, ...commandArguments);
}

/** Starts three nodes whose resyncs are slow enough to be seen. */
export async function startCluster() {
  await runLocalCommand(
    "up",
    "--nodes-per-rack=1",
    "--etcd-members=1",
    "--set=node.log_bytes=32MiB",
    "--set=node.resync_bytes_per_second=1MiB",
  );
  /** @type {{ controller_urls: [string], credentials_dir: string }} */
  const manifest = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  const token = await readFile(join(manifest.credentials_dir, "api-token"), "utf8");
  return { url: manifest.controller_urls[0], token };
}

export async function removeCluster() {
  await runLocalCommand("down");
  await rm(directory, { recursive: true });
}

/**
 * @param {string} volume
 * @param {string} command for qemu-io
 */
export async function accessVolume(volume, command) {
  const manifest = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  /** @type {{ nbd_socket?: string }[]} */
  const processes = manifest.processes;
  const socket = processes.find((entry) => entry.nbd_socket)?.nbd_socket;
  await runProgram("qemu-io", [
    "-f",
    "raw",
    "-c",
    command,
    `nbd+unix:///${volume}?socket=${socket}`,
  ]);
}
