import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

// Runs in the page. Records the state of the newest connection whenever one with a microphone is given up.
function recordReplacements(isStandbyRefused) {
  const connections = [];
  window.replacementStates = [];
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration) {
      super(configuration);
      connections.push(this);
    }
  };
  const { close, send } = WebSocket.prototype;
  WebSocket.prototype.send = function (text) {
    const isStandbyJoin = text.includes('"standby":true');
    if (isStandbyJoin && isStandbyRefused) return this.onclose();
    this.hasSession ||= text.includes('"type":"join"') && !isStandbyJoin;
    send.call(this, text);
  };
  WebSocket.prototype.close = function () {
    if (this.hasSession) window.replacementStates.push(connections.at(-1).connectionState);
    close.call(this);
  };
}

async function startCamera(context, browserName, isStandbyRefused) {
  const cluster = await Cluster.start(context, ["--ip=10.0.0.2", "--nodes=1"]);
  const viewer = await SdkClient.join(cluster, 0, "viewer", { cameraHeight: 0, hasMicrophone: false });
  const speaker = await SdkClient.open(cluster, cluster.getNodeUrl(0), browserName);
  await speaker.evaluate(recordReplacements, isStandbyRefused);
  await speaker.join([cluster.createToken("speaker")], { cameraHeight: 0 });
  await speaker.waitForProtocol("udp");
  // A busy machine must not decide which of the two paths is taken.
  if (!isStandbyRefused) {
    await speaker.evaluate(() => {
      const { setTimeout } = window;
      window.setTimeout = (callback, delayMs, ...rest) =>
        setTimeout(callback, delayMs === 4000 ? 60_000 : delayMs, ...rest);
    });
  }
  await speaker.evaluate(() => app.publishCamera(360));
  await viewer.waitForPictures("speaker");
  return speaker;
}

for (const browserName of ["chromium", "firefox"]) {
  test(`${browserName} keeps its connection until that for another camera format is connected`, async (context) => {
    const speaker = await startCamera(context, browserName, false);
    assert.deepEqual(await speaker.evaluate(() => window.replacementStates), ["connected"]);
  });
}

test("the layers of a generated camera follow the size of its frames", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const viewer = await SdkClient.join(cluster, 0, "viewer", {
    cameraHeight: 0,
    hasMicrophone: false,
    displayHeight: 360,
  });
  const sender = await SdkClient.join(cluster, 0, "sender", { cameraHeight: 0, hasMicrophone: false });
  await sender.evaluate(() => {
    const generator = new window.MediaStreamTrackGenerator({ kind: "video" });
    app.room.localParticipant.publishTrack("camera", generator);
    const writer = generator.writable.getWriter();
    const canvas = (window.canvas = new OffscreenCanvas(640, 360));
    setInterval(() => {
      canvas.getContext("2d").fillRect(0, 0, 100, 100);
      void writer.write(new VideoFrame(canvas, { timestamp: 1000 * performance.now() }));
    }, 50);
  });
  const waitForHeight = (height) =>
    waitUntilPasses(async () => {
      const heights = await viewer.evaluate(() => [
        app.videosByIdentity.sender.videoHeight,
        app.room.remoteParticipants.get("sender").camera.delivery.height,
      ]);
      assert.deepEqual(heights, [height, height]);
    });
  await waitForHeight(360);
  await sender.evaluate(() => void Object.assign(window.canvas, { width: 480, height: 270 }));
  await waitForHeight(270);
});

test("a camera with another format starts although the node refuses a second connection", async (context) => {
  const speaker = await startCamera(context, "chromium", true);
  await speaker.waitForEvent("reconnected");
});
