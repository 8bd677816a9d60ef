// Run by scripts/compare_peers, which describes the options.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import readline from "node:readline";
import { parseArgs } from "node:util";

const root = path.resolve(import.meta.dirname, "../..");
const binaryDirectory = `${root}/build/release/bin`;
const mediasoupDirectory = `${root}/build/mediasoup`;
// A run that delivers less has overloaded the server or the clients, and its cost per packet means nothing.
const MIN_DELIVERED_SHARE = 0.999;
const MIN_COMPOSITE_FRAME_RATE = 29.5;
const THREAD_COUNTS = [1, 2, 4, 8];

const { values: options } = parseArgs({
  options: {
    runs: { type: "string", default: "3" },
    "duration-s": { type: "string", default: "8" },
    meetings: { type: "string", default: "16" },
    viewers: { type: "string", default: "300" },
    cpus: { type: "string" },
    scaling: { type: "boolean", default: false },
    capacity: { type: "string" },
    pipeline: { type: "string", multiple: true },
    rooms: { type: "string", default: "4" },
    "max-delay-ms": { type: "string", default: "10" },
  },
});
const sizes = { meetings: Number(options.meetings), broadcast: Number(options.viewers) };

function listCpus() {
  const list =
    options.cpus ?? fs.readFileSync("/proc/self/status", "utf8").match(/Cpus_allowed_list:\s*(.*)/)[1];
  return list.split(",").flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  });
}

// Returns the process and its first line of output that matches `pattern`.
async function startProcess(cpus, command, pattern) {
  const child = spawn("taskset", ["-c", cpus.join(), ...command], { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of readline.createInterface(child.stdout)) {
    if (pattern.test(line)) return { child, line };
  }
  throw new Error(`${command[0]} exited before it printed a line that matches ${pattern}`);
}

async function startRonde(cpus, threadCount, directory) {
  // One thread is the main thread alone. With more, these are the defaults of a node with that many cores.
  const mediaThreads = threadCount > 1 ? threadCount - Number(threadCount >= 5) : 0;
  const command = ["up", "--nodes=1", `--media-threads=${mediaThreads}`, `--data-directory=${directory}`];
  if (options.capacity || options.pipeline) command.push("--no-overload-control");
  const { child, line } = await startProcess(cpus, [`${binaryDirectory}/ronde`, ...command], /http:/);
  const processId = execFileSync("pgrep", ["--parent", child.pid, "--full", "node-0.toml"], {
    encoding: "utf8",
  });
  return {
    child,
    port: new URL(line.trim()).port,
    processId: Number(processId),
    keyFile: `${directory}/keys.toml`,
  };
}

async function startPeer(cpus, command) {
  const { child, line } = await startProcess(cpus, command, /^{/);
  return { child, ...JSON.parse(line) };
}

const starters = {
  ronde: startRonde,
  mediasoup: (cpus) =>
    startPeer(cpus, [process.execPath, `${root}/tests/peers/mediasoup/server.js`, mediasoupDirectory]),
  bare: (cpus) => startPeer(cpus, [`${binaryDirectory}/bare_forwarder`]),
};

// Only the process that handles packets runs on the server's cores, and only its CPU time counts.
async function measureRun(name, scenario, threadCount, size = sizes[scenario] * threadCount) {
  const clientCpus = listCpus();
  const serverCpus = clientCpus.splice(0, threadCount);
  if (clientCpus.length < threadCount)
    throw new Error(`threads=${threadCount} needs ${2 * threadCount} cores`);
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "ronde-peers-"));
  const server = await starters[name](clientCpus, threadCount, directory);
  try {
    execFileSync("taskset", ["--all-tasks", "--pid", "-c", serverCpus.join(), server.processId]);
    const command = [
      `${binaryDirectory}/peer_load`,
      `--port=${server.port}`,
      `--process-id=${server.processId}`,
      `--scenario=${scenario}`,
      `--size=${size}`,
      `--duration-s=${options["duration-s"]}`,
      `--threads=${Math.min(clientCpus.length, 4 * threadCount)}`,
      ...(server.keyFile ? [`--key-file=${server.keyFile}`] : []),
    ];
    const run = JSON.parse(
      execFileSync("taskset", ["-c", clientCpus.join(), ...command], { timeout: 600_000 }),
    );
    console.log(
      `${scenario.padEnd(9)} ${name.padEnd(9)} threads=${threadCount} size=${size}`,
      `${(1e6 / run.packets_per_core_s).toFixed(2)} us/packet, ${Math.round(run.packets_per_s)} packets/s,`,
      `${run.cores.toFixed(2)} cores, delivered ${run.delivered_share.toFixed(4)},`,
      `delay p50/p99 ${(run.delay_p50_us / 1000).toFixed(1)}/${(run.delay_p99_us / 1000).toFixed(1)} ms`,
    );
    return run;
  } finally {
    server.child.kill();
    await once(server.child, "exit");
    fs.rmSync(directory, { recursive: true });
  }
}

function roundFigure(value) {
  return Number(value.toPrecision(3));
}

function summarizeRuns(runs) {
  const sortValues = (key) => runs.map((run) => run[key]).sort((first, second) => first - second);
  const getMedian = (key) => sortValues(key)[(runs.length - 1) >> 1];
  return {
    packets_per_core_s: Math.round(getMedian("packets_per_core_s")),
    range: [0, -1].map((index) => Math.round(sortValues("packets_per_core_s").at(index))),
    delay_p99_ms: roundFigure(getMedian("delay_p99_us") / 1000),
    min_delivered_share: Number(sortValues("delivered_share")[0].toFixed(4)),
  };
}

// `variants` maps a key to a server's name and its thread count. They take turns.
async function measureVariants(scenario, variants) {
  const runs = Object.fromEntries(Object.keys(variants).map((key) => [key, []]));
  for (let round = 0; round < Number(options.runs); round++) {
    for (const [key, [name, threadCount]] of Object.entries(variants)) {
      runs[key].push(await measureRun(name, scenario, threadCount));
    }
  }
  return Object.fromEntries(Object.entries(runs).map(([key, list]) => [key, summarizeRuns(list)]));
}

// Returns the largest size, to within 8%, at which the server delivers everything in time.
async function findCapacity(name, scenario, threadCount) {
  let passedSize = 0;
  let failedSize = Infinity;
  let size = sizes[scenario] * threadCount;
  while (size > passedSize && failedSize > 1.08 * passedSize) {
    const run = await measureRun(name, scenario, threadCount, size);
    const isInTime = run.delay_p99_us <= 1000 * Number(options["max-delay-ms"]);
    if (isInTime && run.delivered_share >= MIN_DELIVERED_SHARE) passedSize = size;
    else failedSize = size;
    size = failedSize === Infinity ? Math.ceil(1.5 * size) : Math.floor((passedSize + failedSize) / 2);
  }
  return passedSize;
}

async function compareCapacities(scenario) {
  if (!(scenario in sizes)) throw new Error(`--capacity=${scenario} must be meetings or broadcast`);
  const variants = {
    ronde: ["ronde", 1],
    ...(options.scaling ? { ronde_8: ["ronde", 8] } : { mediasoup: ["mediasoup", 1] }),
  };
  const capacities = {};
  for (let round = 0; round < Number(options.runs); round++) {
    for (const [key, [name, threadCount]] of Object.entries(variants)) {
      (capacities[key] ??= []).push(await findCapacity(name, scenario, threadCount));
    }
  }
  return capacities;
}

// All processes of a server count, also its control hosts, and share the cores with the clients.
async function measurePipeline(name) {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "ronde-peers-"));
  const server = await starters[name](listCpus(), 1, directory);
  try {
    const command = [
      `${binaryDirectory}/peer_load`,
      `--port=${server.port}`,
      `--process-id=${server.child.pid}`,
      "--scenario=pipeline",
      `--size=${options.rooms}`,
      `--duration-s=${options["duration-s"]}`,
      "--threads=2",
      ...options.pipeline.map((clip) => `--clip=${clip}`),
      ...(server.keyFile ? [`--key-file=${server.keyFile}`] : []),
    ];
    const run = JSON.parse(
      execFileSync("taskset", ["-c", listCpus().join(), ...command], { timeout: 600_000 }),
    );
    console.log(
      `pipeline ${name.padEnd(9)} ${run.participants_per_core.toFixed(1)} participants per core,`,
      `${run.cores.toFixed(2)} cores, delivered ${run.delivered_share.toFixed(4)},`,
      `composites ${run.composite_frame_rate.toFixed(1)} frames/s at ${Math.round(run.composite_kbps)} kbps`,
    );
    return run;
  } finally {
    server.child.kill();
    await once(server.child, "exit");
    fs.rmSync(directory, { recursive: true });
  }
}

async function comparePipelines() {
  const result = { is_valid: true, ronde: [], mediasoup: [] };
  for (let round = 0; round < Number(options.runs); round++) {
    for (const name of ["ronde", "mediasoup"]) {
      const run = await measurePipeline(name);
      result[name].push(roundFigure(run.participants_per_core));
      result.is_valid &&=
        run.delivered_share >= MIN_DELIVERED_SHARE && run.composite_frame_rate >= MIN_COMPOSITE_FRAME_RATE;
    }
  }
  const getMedian = (values) => [...values].sort((first, second) => first - second)[(values.length - 1) >> 1];
  return { ...result, pipeline_ratio: roundFigure(getMedian(result.ronde) / getMedian(result.mediasoup)) };
}

async function comparePacketCosts() {
  const result = { is_valid: true };
  for (const scenario of Object.keys(sizes)) {
    const variants = { ronde: ["ronde", 1], mediasoup: ["mediasoup", 1], bare: ["bare", 1] };
    for (const count of options.scaling ? THREAD_COUNTS.slice(1) : [])
      variants[`ronde_${count}`] = ["ronde", count];
    const summaries = await measureVariants(scenario, variants);
    const getRatio = (first, second) =>
      roundFigure(summaries[first].packets_per_core_s / summaries[second].packets_per_core_s);
    result[`${scenario}_ratio`] = getRatio("ronde", "mediasoup");
    result[`${scenario}_cost_over_bare`] = getRatio("bare", "ronde");
    if (options.scaling) {
      result[`${scenario}_scaling`] = Object.fromEntries(
        THREAD_COUNTS.slice(1).map((count) => [count, getRatio(`ronde_${count}`, "ronde")]),
      );
    }
    result[scenario] = summaries;
    result.is_valid &&= Object.values(summaries).every(
      (entry) => entry.min_delivered_share >= MIN_DELIVERED_SHARE,
    );
  }
  if (!result.is_valid) console.error(`A run delivered less than ${MIN_DELIVERED_SHARE} of its packets.`);
  return result;
}

function runComparison() {
  if (options.pipeline) return comparePipelines();
  return options.capacity ? compareCapacities(options.capacity) : comparePacketCosts();
}

console.log(JSON.stringify(await runComparison()));
