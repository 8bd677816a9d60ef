import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { chromium } from "playwright-core";

import { Cluster } from "./cluster.js";
import { waitUntilPasses } from "./wait.js";

// Runs in the page. Joins with exactly one codec: as a sender of one colour, or as a viewer with one slot.
async function joinWithCodec({ name, token, codec, color, view }) {
  const connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
  const context = canvas.getContext("2d");
  const transceiver = color
    ? connection.addTransceiver(canvas.captureStream().getTracks()[0], { direction: "sendonly" })
    : connection.addTransceiver("video", { direction: "recvonly" });
  const { codecs } = RTCRtpReceiver.getCapabilities("video");
  transceiver.setCodecPreferences(
    codecs.filter(({ mimeType }) => [codec, "rtx"].includes(mimeType.split("/")[1])),
  );
  context.fillStyle = color;
  if (color) setInterval(() => context.fillRect(0, 0, canvas.width, canvas.height), 33);
  const video = Object.assign(document.createElement("video"), { muted: true });
  video.srcObject = new MediaStream([transceiver.receiver.track]);
  video.play();

  // Reports the saturated colours among 16 x 16 samples of the received picture.
  window[name] = async () => {
    context.drawImage(video, 0, 0, 16, 16);
    const colors = new Set();
    for (let index = 0; index < 256; ++index) {
      const pixel = context.getImageData(index % 16, index >> 4, 1, 1).data.slice(0, 3);
      if (pixel.every((value) => value < 30 || value > 220))
        colors.add(pixel.map((value) => value >> 7).join(""));
    }
    colors.delete("000");
    const stats = [...(await connection.getStats()).values()].find(({ type }) => type === "inbound-rtp");
    return { colors: [...colors].sort(), height: video.videoHeight, frameCount: stats?.framesDecoded };
  };

  await connection.setLocalDescription();
  const layers = [{ width: 320, height: 180, frame_rate: 30, temporal_layers: 1, bitrate_kbps: 150 }];
  const sources = color ? [{ kind: "camera", mid: transceiver.mid, enabled: true, layers }] : [];
  const { sdp } = connection.localDescription;
  const socket = new WebSocket(`ws://${location.host}/v1/signal`);
  socket.onopen = () => socket.send(JSON.stringify({ type: "join", version: 1, token, sdp, sources, view }));
  const joined = await new Promise((resolve) => (socket.onmessage = ({ data }) => resolve(JSON.parse(data))));
  if (joined.type !== "joined") throw new Error(joined.message);
  await connection.setRemoteDescription({ type: "answer", sdp: joined.sdp });
  return joined.participant_id;
}

// Each colour is named by which of its red, green and blue channels are on.
const SENDERS = [
  { codec: "VP8", color: "#f00", channels: "100" },
  { codec: "H264", color: "#0f0", channels: "010" },
  { codec: "VP9", color: "#00f", channels: "001" },
  { codec: "AV1", color: "#ff0", channels: "110" },
];

test("Chromium decodes the composite and the transcodes of its own cameras", async (context) => {
  const cluster = await Cluster.start(context);
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--webrtc-ip-handling-policy=default_public_interface_only"],
  });
  cluster.browsers.push(browser);
  const page = await browser.newPage();
  await page.goto(new URL("/", cluster.joinUrls[0]).href);

  const joinCall = (name, options) => {
    const token = cluster.runCommand("token", "create", "--call", "codecs", "--identity", name);
    return page.evaluate(joinWithCodec, { name, token, view: { layout: "grid" }, ...options });
  };
  const waitForPicture = (name, expectedPicture) =>
    waitUntilPasses(async () => {
      const { frameCount, ...picture } = await page.evaluate((name) => window[name](), name);
      assert.deepEqual(picture, expectedPicture, `${name} shows ${JSON.stringify(picture)}`);
      assert.ok(frameCount >= 30, `${name} decoded frameCount=${frameCount}`);
    });

  const participantIds = [];
  for (const { codec, color } of SENDERS) participantIds.push(await joinCall(codec, { codec, color }));
  await joinCall("room", { codec: "H264", view: { layout: "composite" } });
  await waitForPicture("room", { colors: SENDERS.map(({ channels }) => channels).sort(), height: 720 });

  for (const [codec, senderIndex] of [
    ["H264", 0],
    ["VP8", 1],
  ]) {
    const subscriptions = [{ source: `${participantIds[senderIndex]}:camera`, height: 180, frame_rate: 15 }];
    await joinCall(`only-${codec}`, { codec, view: { layout: "manual", subscriptions } });
    await waitForPicture(`only-${codec}`, { colors: [SENDERS[senderIndex].channels], height: 180 });
  }
});
