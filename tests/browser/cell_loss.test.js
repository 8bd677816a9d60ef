import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { Cluster, RONDE } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const NODES_PER_CELL = 3;
const CONTROL_HOSTS_PER_CELL = 5;
const MAX_CELL_RESUME_TIME_MS = 10_000;

/** Returns the IDs of the cell's nodes, monitors and etcd members. */
function listCellProcesses(cluster, cellIndex) {
  const listIndexes = (count) => Array.from({ length: count }, (_, offset) => cellIndex * count + offset);
  const monitors = listIndexes(CONTROL_HOSTS_PER_CELL).map((index) => `/monitor-${index}.toml`);
  const monitorConfig = readFileSync(join(cluster.directory, "ronde-data", monitors[0]), "utf8");
  const markers = [
    ...listIndexes(NODES_PER_CELL).map((index) => `/node-${index}.toml`),
    ...monitors,
    ...JSON.parse(monitorConfig.match(/^etcd_addresses = (.*)/m)[1]),
  ];
  const processIds = cluster.listProcessIds().filter((processId) => {
    const commandLine = readFileSync(`/proc/${processId}/cmdline`, "utf8");
    return markers.some((marker) => commandLine.includes(marker));
  });
  assert.equal(processIds.length, NODES_PER_CELL + 2 * CONTROL_HOSTS_PER_CELL);
  return processIds;
}

// A paused cell closes no connection, and returns with all that it had in memory.
test("a recorded call resumes in the partner of its paused cell, with its moderation", async (context) => {
  const cluster = await Cluster.start(context, [
    "--ip=10.0.0.2",
    "--regions=eu,eu",
    "--placement=together",
    `--nodes=${NODES_PER_CELL}`,
  ]);
  const fetchJson = async (path, nodeId, method) =>
    (await cluster.fetchApi(path, cluster.getNodeUrl(nodeId), method)).json();
  const waitForProtection = (nodeId) =>
    waitUntilPasses(async () => {
      const { cells } = await fetchJson("/v1/cells", nodeId);
      assert.deepEqual(
        cells.map((cell) => cell.protection),
        ["protected", "protected"],
      );
    });
  await waitForProtection(0);
  const { recording_id: firstId } = JSON.parse(cluster.runCommand("recording", "start", "demo", "--json"));
  const homeIndex = (await fetchJson("/v1/recordings", 0)).recordings[0].cell === "eu-0" ? 0 : 1;
  const homeNode = NODES_PER_CELL * homeIndex;
  const partnerNode = NODES_PER_CELL * (1 - homeIndex);
  const viewer = await SdkClient.join(cluster, homeNode, "viewer", {
    browserName: "firefox",
    cameraHeight: 0,
  });
  await SdkClient.join(cluster, homeNode + 1, "sender", { cameraHeight: 360 });
  await viewer.waitForPictures("sender", 180, 30);
  await fetchJson("/v1/calls/demo/participants/intruder/remove", partnerNode, "POST");
  await waitUntilPasses(async () => assert.ok((await fetchJson(`/v1/recordings/${firstId}`, 0)).segments[0]));
  await waitForProtection(0);
  const startIndex = (await viewer.listPictures("sender")).length - 1;

  const processIds = listCellProcesses(cluster, homeIndex);
  for (const processId of processIds) process.kill(processId, "SIGSTOP");
  try {
    await viewer.waitForEvent("reconnected");
    await viewer.waitForPictures("sender", 180, 30);
    const gapMs = await viewer.verifyPictures("sender", startIndex);
    context.diagnostic(`max_picture_gap_ms=${Math.round(gapMs)}`);
    assert.ok(gapMs <= MAX_CELL_RESUME_TIME_MS, `gapMs=${gapMs}`);
    const serverArguments = [
      "--server",
      cluster.getNodeUrl(partnerNode),
      "--key-file",
      "ronde-data/keys.toml",
    ];
    await waitUntilPasses(() => {
      assert.match(
        cluster.runCommand("cell", "list", ...serverArguments),
        new RegExp(`eu-${homeIndex} +eu +active +no +moved`),
      );
      const { stdout } = spawnSync(RONDE, ["cluster", "status", ...serverArguments], {
        cwd: cluster.directory,
        encoding: "utf8",
      });
      assert.match(
        stdout,
        new RegExp(`Directory +reachable[^]*Cell eu-${homeIndex} +no answer, protection moved`),
      );
    });
  } finally {
    for (const processId of processIds) process.kill(processId, "SIGCONT");
  }

  await waitForProtection(partnerNode);
  const call = await fetchJson("/v1/calls/demo", homeNode);
  assert.equal(call.cell, `eu-${1 - homeIndex}`);
  assert.equal(call.participant_count, 2);
  assert.deepEqual(call.removed_identities, ["intruder"]);
  const continuation = await fetchJson(`/v1/recordings/${firstId}/stop`, homeNode, "POST");
  assert.equal(continuation.continues, firstId);
  const { gaps, segments } = await fetchJson(`/v1/recordings/${continuation.recording_id}`, homeNode);
  assert.equal(gaps[0].reason, "cell_lost");
  assert.ok(segments.length > 0);
  assert.equal((await fetchJson(`/v1/recordings/${firstId}`, partnerNode)).stop_reason, "cell_lost");
});
