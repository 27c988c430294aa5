// A temporary local cluster, run by the executable that MIRRORVOL_BINARY names.

import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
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
 * @param {"up" | "start" | "stop" | "kill" | "down"} action
 * @param {string[]} commandArguments
 */
export function runLocalCommand(action, ...commandArguments) {
  return runCommand("local", action, "--dir", directory, ...commandArguments);
}

/** Starts three nodes whose resyncs are slow enough to be seen. */
export async function startCluster() {
  await runLocalCommand(
    "up",
    "--cluster-format=5",
    "--nodes-per-rack=1",
    "--set=gateway.io_timeout=10s",
    "--set=node.host=machine",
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

/** @param {string} name */
async function findProcess(name) {
  /** @type {{ processes: { name: string, pid_file: string, nbd_socket?: string }[] }} */
  const manifest = JSON.parse(await readFile(join(directory, "cluster.json"), "utf8"));
  const entry = manifest.processes.find((entry) => entry.name === name);
  if (!entry) throw new Error(`the cluster has no process ${name}`);
  return entry;
}

/**
 * Runs `action` while the process `name` is stopped by SIGSTOP.
 * @param {string} name
 * @param {() => Promise<void>} action
 */
export async function runWhilePaused(name, action) {
  const pid = Number(await readFile((await findProcess(name)).pid_file, "utf8"));
  process.kill(pid, "SIGSTOP");
  await action().finally(() => process.kill(pid, "SIGCONT"));
}

export async function restartControllerWithHttps() {
  const path = join(directory, "config", "controller-0.toml");
  await runLocalCommand("kill", "controller-0");
  await writeFile(path, `loopback_https = true\n${await readFile(path, "utf8")}`);
  await runLocalCommand("start", "controller-0");
}

/**
 * @param {string} volume
 * @param {string} command for qemu-io, or several that "; " separates
 * @param {{ repeatCount?: number, signal?: AbortSignal }} options
 */
export async function accessVolume(volume, command, { repeatCount = 1, signal } = {}) {
  const uri = `nbd+unix:///${volume}?socket=${(await findProcess("gateway-0")).nbd_socket}`;
  const commands = Array(repeatCount).fill(command.split("; ")).flat();
  await runProgram("qemu-io", ["-f", "raw", ...commands.flatMap((text) => ["-c", text]), uri], {
    signal,
  });
}
