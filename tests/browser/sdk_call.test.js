// Chromium and Firefox in one call on different nodes. The figures come from the pictures that they display.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { reportMeasurement, SdkClient, verifyResumeTime } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const UP_ARGUMENTS = ["--ip=10.0.0.2"];
const BROWSER_NAMES = ["chromium", "firefox"];
const SWITCH_COUNT = 100;

// Runs in the page. Returns the time of each switch, from resizing the element to the first picture of that size.
async function switchLayers(identity, switchCount) {
  const pictures = app.picturesByIdentity[identity];
  const durations = [];
  for (let index = 0; index < switchCount; ++index) {
    const height = [360, 720, 180, 720, 360, 180][index % 6];
    const startTime = performance.now();
    app.resizeVideo(identity, height);
    while (pictures.at(-1).height !== height) {
      if (performance.now() - startTime > 60_000)
        throw new Error(
          `switch ${index} to height=${height} shows ${pictures.at(-1).height}, delivery=${JSON.stringify(app.room.remoteParticipants.get(identity).camera.delivery)}`,
        );
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    durations.push(pictures.at(-1).time - startTime);
  }
  return durations;
}

// Runs in the page. Returns the time from `connect` until each camera layer has been sent.
async function measureLayerStart() {
  for (;;) {
    const layers = await app.getStats("outbound-rtp", "video");
    const elapsedMs = performance.now() - app.connectTime;
    if (layers.filter((layer) => layer.rid && layer.framesSent > 0).length === 3 || elapsedMs > 10_000)
      return elapsedMs;
    await new Promise((resolve) => setTimeout(resolve, 20));
  }
}

test("first frames, and 100 layer switches in each browser", async (context) => {
  const cluster = await Cluster.start(context, UP_ARGUMENTS);
  const clients = await Promise.all(
    BROWSER_NAMES.map((name, nodeId) => SdkClient.open(cluster, cluster.getNodeUrl(nodeId), name)),
  );
  const host = await SdkClient.join(cluster, 2, "host");
  for (const [index, name] of BROWSER_NAMES.entries()) {
    const client = clients[index];
    await client.join([cluster.createToken(name)], { displayHeight: 720 });
    reportMeasurement(
      context,
      `${name} three_layers_sent_ms`,
      await client.evaluate(measureLayerStart),
      3000,
    );
    await client.waitForPictures("host");
    reportMeasurement(
      context,
      `${name} first_frame_ms`,
      await client.evaluate(() => app.picturesByIdentity.host[0].time - app.connectTime),
      1000,
    );
  }
  await host.page.browser().close();

  const runSwitches = async (client, index) => {
    const [name, senderName] = [BROWSER_NAMES[index], BROWSER_NAMES[1 - index]];
    await client.waitForRoster([senderName]);
    await client.waitForPictures(senderName, 720);
    await client.evaluate((identity) => app.resizeVideo(identity, 180), senderName);
    await client.waitForPictures(senderName, 180);
    const startIndex = (await client.listPictures(senderName)).length;
    const getCounts = () =>
      Promise.all(["freezeCount", "pliCount"].map((field) => client.sumStats("video", field)));
    const initialCounts = await getCounts();
    const durations = (await client.evaluate(switchLayers, senderName, SWITCH_COUNT)).sort(
      (first, second) => first - second,
    );
    const [freezeCount, pliCount] = (await getCounts()).map((count, index) => count - initialCounts[index]);
    const maxGapMs = await client.verifyPictures(senderName, startIndex);
    context.diagnostic(
      `${name} switch_ms: median ${durations[SWITCH_COUNT / 2].toFixed()}, max ${durations.at(-1).toFixed()}; max_picture_gap_ms=${maxGapMs.toFixed()}`,
    );
    reportMeasurement(context, `${name} freeze_count`, freezeCount, 0);
    // A browser asks for a keyframe after a decode error.
    reportMeasurement(context, `${name} keyframe_request_count`, pliCount, 0);
  };
  await Promise.all(clients.map(runSwitches));
});

for (const signal of ["SIGKILL", "SIGSTOP"]) {
  test(`every pair has video again after the node of two of four browsers gets ${signal}`, async (context) => {
    const cluster = await Cluster.start(context, UP_ARGUMENTS);
    const getNodeStatus = async (nodeId) =>
      (await cluster.fetchApi("/v1/node", cluster.getNodeUrl(nodeId))).json();
    // The failing node also controls the call.
    const probe = await SdkClient.join(cluster, 0, "listener", { cameraHeight: 0, hasMicrophone: false });
    await probe.waitForRoster([]);
    const nodeIds = [0, 1, 2, 3, 4];
    const statuses = await Promise.all(nodeIds.map(getNodeStatus));
    const [failedNodeId] = nodeIds.splice(
      statuses.findIndex((status) => status.controlled_calls.includes("demo")),
      1,
    );

    const members = [
      ["chromium-moved", failedNodeId],
      ["firefox-moved", failedNodeId],
      ["chromium-stays", nodeIds[0]],
      ["firefox-stays", nodeIds[0]],
    ];
    const clients = await Promise.all(
      members.map(([identity, nodeId]) =>
        SdkClient.join(cluster, nodeId, identity, { browserName: identity.split("-")[0], cameraHeight: 360 }),
      ),
    );
    const pairs = clients.flatMap((client, index) =>
      members
        .filter((_, otherIndex) => otherIndex !== index)
        .map(([sender]) => ({ client, viewer: members[index][0], sender })),
    );
    const waitForAllPairs = () =>
      Promise.all(pairs.map(({ client, sender }) => client.waitForPictures(sender, 180, 30)));
    await waitForAllPairs();
    for (const pair of pairs) pair.startIndex = (await pair.client.listPictures(pair.sender)).length - 1;

    cluster.signalNode(failedNodeId, signal);
    await Promise.all(clients.slice(0, 2).map((client) => client.waitForEvent("reconnected")));
    await waitForAllPairs();
    // Those whom a dead node leaves behind expire after 5 s.
    await clients[2].waitForPictures("chromium-moved", 180, 120);

    for (const { client, viewer, sender, startIndex } of pairs) {
      const gapMs = await client.verifyPictures(sender, startIndex);
      verifyResumeTime(context, `${sender} to ${viewer}`, gapMs);
    }
    const identities = [...members.map(([identity]) => identity), "listener"].sort();
    for (const [index, client] of clients.entries()) {
      await client.waitForRoster(identities.filter((identity) => identity !== members[index][0]));
      assert.deepEqual(
        [
          ...(await client.listEvents("participantDisconnected")),
          ...(await client.listEvents("trackUnpublished")),
        ],
        [],
      );
    }
    await waitUntilPasses(async () => {
      for (const status of await Promise.all(nodeIds.map(getNodeStatus)))
        assert.deepEqual(status.live_nodes.map((node) => node.node_id).sort(), nodeIds);
    });
  });
}
