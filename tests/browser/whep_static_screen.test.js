// A WHEP player and static screens of WHIP senders, which repeat no frame.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const [RED, GREEN] = [0, 1];

// Runs in the page. Without a `channel`, it starts a player. Returns the session's URL.
async function startSession(name, token, channel) {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const session = (window[name] = { connection });
  if (channel === undefined) {
    const { track } = connection.addTransceiver("video", { direction: "recvonly" }).receiver;
    session.video = document.body.appendChild(document.createElement("video"));
    Object.assign(session.video, { autoplay: true, muted: true, srcObject: new MediaStream([track]) });
  } else {
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
    const context = canvas.getContext("2d");
    // Other values than `channel` get noise, which makes large frames.
    session.drawPicture = (hasNoise) => {
      const image = context.createImageData(canvas.width, canvas.height);
      for (let index = 0; index < image.data.length; ++index)
        image.data[index] =
          index % 4 === 3 || index % 4 === channel ? 255 : hasNoise ? 128 * Math.random() : 0;
      context.putImageData(image, 0, 0);
    };
    const [track] = canvas.captureStream().getVideoTracks();
    track.contentHint = "detail";
    connection.addTransceiver(track, { direction: "sendonly" });
  }
  await connection.setLocalDescription();
  const response = await fetch(channel === undefined ? "/v1/whep?layout=main" : "/v1/whip?kind=screen", {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" },
    body: connection.localDescription.sdp,
  });
  await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
  return response.headers.get("Location");
}

// Runs in the page. Returns the index of the brightest channel, or -1 for no picture.
function readShownChannel() {
  const context = new OffscreenCanvas(1, 1).getContext("2d");
  context.drawImage(window.player.video, 0, 0, 1, 1);
  return context
    .getImageData(0, 0, 1, 1)
    .data.slice(0, 3)
    .findIndex((value) => value > 200);
}

test("a player changes to a static screen that has sent over 1 MiB since its keyframe", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  const start = (name, channel) =>
    client.evaluate(
      startSession,
      name,
      cluster.createToken(name),
      ...(channel === undefined ? [] : [channel]),
    );
  const drawUntilShown = (name, channel) =>
    waitUntilPasses(async () => {
      await client.evaluate((name) => window[name].drawPicture(false), name);
      assert.equal(await client.evaluate(readShownChannel), channel);
    });
  await start("player");
  const firstUrl = await start("first", GREEN);
  await drawUntilShown("first", GREEN);
  await start("second", RED);
  await client.evaluate(async () => {
    const { connection, drawPicture } = window.second;
    let [keyframeCount, keyframeByteCount, byteCount] = [0, 0, 0];
    while (byteCount - keyframeByteCount < 1.2 * 2 ** 20) {
      drawPicture(true);
      await new Promise((resolve) => setTimeout(resolve, 50));
      const stats = [...(await connection.getStats()).values()].find(({ type }) => type === "outbound-rtp");
      byteCount = stats.bytesSent;
      if (stats.keyFramesEncoded > keyframeCount)
        [keyframeCount, keyframeByteCount] = [stats.keyFramesEncoded, byteCount];
    }
  });

  assert.equal(await client.evaluate(readShownChannel), GREEN);
  await client.evaluate((url) => fetch(url, { method: "DELETE" }).then(() => {}), firstUrl);
  await waitUntilPasses(async () => assert.equal(await client.evaluate(readShownChannel), RED));
});
