// Browsers whose node is drained.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster, RONDE } from "./cluster.js";
import { reportMeasurement, SdkClient, verifyResumeTime } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const MAX_FREEZE_MS = 300;
const NAMES = ["alice", "bob"];

const DRAIN_METHODS = {
  chromium: (cluster) => promisify(execFile)(RONDE, ["node", "drain", "0"], { cwd: cluster.directory }),
  firefox: (cluster) => cluster.signalNode(0, "SIGTERM"),
};

for (const [browserName, drainNode] of Object.entries(DRAIN_METHODS)) {
  test(`a call in ${browserName} moves to one other node without a reconnect`, async (context) => {
    const cluster = await Cluster.start(context, ["--nodes=3", "--ip=10.0.0.2"]);
    const clients = await Promise.all(
      NAMES.map((name) => SdkClient.join(cluster, 0, name, { browserName, cameraHeight: 360 })),
    );
    const forEachViewer = (action) =>
      Promise.all(clients.map((client, index) => action(client, NAMES[1 - index], index)));
    await forEachViewer((client, sender) => client.waitForPictures(sender, undefined, 30));
    const startIndexes = await forEachViewer(
      async (client, sender) => (await client.listPictures(sender)).length - 1,
    );

    await drainNode(cluster);
    await waitUntilPasses(async () => {
      const nodeIds = await forEachViewer((client) => client.evaluate(() => app.room.nodeId));
      assert.ok(nodeIds[0] !== 0 && nodeIds[0] === nodeIds[1], `nodeIds=${nodeIds}`);
      const response = await cluster.fetchApi("/v1/nodes/0/maintenance", cluster.getNodeUrl(1));
      assert.equal((await response.json()).state, "stopped");
    });
    await forEachViewer((client, sender) => client.waitForPictures(sender, undefined, 30));
    await forEachViewer(async (client, sender, index) => {
      assert.deepEqual(await client.listEvents("reconnect"), []);
      assert.deepEqual(await client.listEvents("participantDisconnected"), []);
      const gapMs = await client.verifyPictures(sender, startIndexes[index]);
      verifyResumeTime(context, sender, gapMs);
      reportMeasurement(context, "drain_freeze_ms", gapMs, MAX_FREEZE_MS);
    });
  });
}

test("a mute during a handover reaches the new node before the commit", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3", "--ip=10.0.0.2"]);
  const client = await SdkClient.join(cluster, 0, "alice", { cameraHeight: 0 });
  await client.waitForStandby();
  await client.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (text) {
      send.call(this, text);
      const { type, handover } = JSON.parse(text);
      if (this === app.handoverSocket && ["source", "commit"].includes(type)) app.handoverTypes.push(type);
      if (type !== "switch" || !handover) return;
      Object.assign(app, { handoverSocket: this, handoverTypes: [] });
      queueMicrotask(() => app.room.localParticipant.setMicrophoneEnabled(false));
    };
  });
  cluster.signalNode(0, "SIGTERM");
  await waitUntilPasses(async () =>
    assert.ok(await client.evaluate(() => app.handoverTypes?.includes("commit"))),
  );
  assert.deepEqual(await client.evaluate(() => app.handoverTypes), ["source", "commit"]);
});
