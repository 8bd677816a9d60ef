import { execFileSync, spawn } from "node:child_process";
import { existsSync, openSync, readFileSync, rmSync } from "node:fs";
import { join, resolve } from "node:path";

import { RONDE } from "../browser/cluster.js";
import { waitUntilPasses } from "../browser/wait.js";

function isRunning({ processId }) {
  const path = `/proc/${processId}/cmdline`;
  // A zombie's command line is empty.
  return existsSync(path) && readFileSync(path).length > 0;
}

function waitForExit(entry) {
  return waitUntilPasses(() => {
    if (isRunning(entry)) throw new Error(`processId=${entry.processId} is still running`);
  });
}

/** Stops and restarts the processes of `ronde up`, which itself restarts none. */
export class ClusterProcesses {
  #cluster;
  #entries;
  #children = [];

  constructor(cluster) {
    this.#cluster = cluster;
    this.#entries = cluster.listProcessIds().map((processId) => {
      const command = readFileSync(`/proc/${processId}/cmdline`, "utf8").split("\0").slice(0, -1);
      const nodeId = command.join(" ").match(/\/node-(\d+)\.toml/)?.[1];
      return { processId, command, nodeId: nodeId && Number(nodeId) };
    });
    cluster.browsers.push(this);
  }

  #start([executable, ...commandArguments]) {
    const log = openSync(process.env.RONDE_RESTART_LOG ?? "/dev/null", "a");
    const child = spawn(executable, commandArguments, {
      cwd: this.#cluster.directory,
      stdio: ["ignore", log, log],
    });
    this.#children.push(child);
    return child;
  }

  #getNode(nodeId) {
    return this.#entries.find((entry) => entry.nodeId === nodeId);
  }

  #kill(entry) {
    if (isRunning(entry)) process.kill(entry.processId, "SIGKILL");
    return waitForExit(entry);
  }

  startRonde(...commandArguments) {
    return this.#start([RONDE, ...commandArguments]);
  }

  signalNode(nodeId, signal) {
    process.kill(this.#getNode(nodeId).processId, signal);
  }

  killNode(nodeId, { shouldKillWatchdog } = {}) {
    const node = this.#getNode(nodeId);
    if (shouldKillWatchdog)
      process.kill(Number(execFileSync("pgrep", ["--parent", `${node.processId}`])), "SIGKILL");
    return this.#kill(node);
  }

  drainNode(nodeId) {
    this.signalNode(nodeId, "SIGTERM");
    return waitForExit(this.#getNode(nodeId));
  }

  async killControlHosts() {
    await Promise.all(
      this.#entries.filter(({ nodeId }) => nodeId === undefined).map((entry) => this.#kill(entry)),
    );
  }

  emptyDisk(nodeId) {
    const directory = join(this.#cluster.directory, "ronde-data");
    const config = readFileSync(join(directory, `node-${nodeId}.toml`), "utf8");
    rmSync(resolve(directory, config.match(/^data_directory = "(.*)"/m)[1]), { recursive: true });
  }

  /** Starts each process that has exited, and waits until every node is ready. */
  async restartAll() {
    for (const entry of this.#entries.filter((entry) => !isRunning(entry)))
      entry.processId = this.#start(entry.command).pid;
    for (const { nodeId } of this.#entries.filter((entry) => entry.nodeId !== undefined))
      await waitUntilPasses(() => this.#cluster.fetchApi("/readyz", this.#cluster.getNodeUrl(nodeId)));
  }

  close() {
    for (const child of this.#children) child.kill("SIGKILL");
  }
}
