import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Participant } from "../browser/participant.js";
import { waitUntilPasses } from "../browser/wait.js";
import { EXTERNAL_IP, MEDIA_PORTS, PRIVATE_IP, Site, waitForPath } from "./test_network.js";

const FFMPEG = process.env.WHIP_FFMPEG ?? "";
const CONSENT_TIMEOUT_MS = 30_000;

// Runs in a page: a WHIP or WHEP client that uses nothing of Ronde's.
async function startSession({ url, token, rids }) {
  const connection = (window.peerConnection = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
  if (url.includes("/whip")) {
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { height: 720 } });
    const sendEncodings = rids?.map((rid, index) => ({ rid, scaleResolutionDownBy: 2 ** index }));
    connection.addTransceiver(stream.getAudioTracks()[0], { direction: "sendonly" });
    connection.addTransceiver(stream.getVideoTracks()[0], { direction: "sendonly", sendEncodings });
  } else {
    const tracks = ["audio", "video"].map(
      (kind) => connection.addTransceiver(kind, { direction: "recvonly" }).receiver.track,
    );
    const video = document.body.appendChild(document.createElement("video"));
    Object.assign(video, { id: "player", autoplay: true, srcObject: new MediaStream(tracks) });
  }
  const offer = await connection.createOffer();
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" };
  const response = await fetch(url, { method: "POST", headers, body: offer.sdp });
  const body = await response.text();
  if (!response.ok) return { status: response.status, message: JSON.parse(body).error.message };
  const links = response.headers.get("Link") ?? "";
  const iceServers = [
    ...links.matchAll(/<(.*?)>; rel="ice-server"; username="(.*?)"; credential="(.*?)"/g),
  ].map(([, urls, username, credential]) => ({ urls, username, credential }));
  connection.setConfiguration({ ...connection.getConfiguration(), iceServers });
  await connection.setLocalDescription(offer);
  await connection.setRemoteDescription({ type: "answer", sdp: body });
  return { status: response.status, location: response.headers.get("Location") };
}

/** Opens a page of node 0 that sends its requests to node 1, which is another origin. */
async function openClient(site, host) {
  const { joinUrls } = site.cluster;
  const options = site.getLaunchOptions(host);
  options.args.push("--autoplay-policy=no-user-gesture-required");
  const client = await Participant.open(site.cluster, new URL("/readyz", joinUrls[0]).href, "green", options);
  client.startSession = (path, token, rids) =>
    client.page.evaluate(startSession, { url: new URL(path, joinUrls[1]).href, token, rids });
  client.deleteSession = (url) =>
    client.page.evaluate(async (url) => (await fetch(url, { method: "DELETE" })).status, url);
  return client;
}

function waitForPicture(player, expectedPicture) {
  return waitUntilPasses(async () => {
    const actualPicture = await player.page.evaluate(() => {
      const video = document.getElementById("player");
      const context = new OffscreenCanvas(1, 1).getContext("2d");
      context.drawImage(video, 0, 0, 1, 1);
      const [red, green, blue] = context.getImageData(0, 0, 1, 1).data;
      return { height: video.videoHeight, isRed: red > green + blue };
    });
    assert.deepEqual(actualPicture, expectedPicture);
  });
}

function waitForParticipantCount(site, nodeIndex, expectedCount) {
  return waitUntilPasses(async () =>
    assert.equal((await site.getNodeStatus(nodeIndex)).participant_count, expectedCount),
  );
}

const skip = !existsSync(FFMPEG) && "set WHIP_FFMPEG to FFmpeg 8.1 or later";
test(
  "FFmpeg publishes with WHIP, and a browser on another node plays with WHEP",
  { skip },
  async (context) => {
    const site = await Site.start(context, { upArguments: [`--ip=${PRIVATE_IP}`] });
    // The command of docs/integrate/whip.md.
    const input = "-re -f lavfi -i color=red:640x360:30,noise=alls=20:allf=t -re -f lavfi -i sine=r=48000";
    const video =
      "-c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset veryfast -tune zerolatency -g 30";
    const options = `-v warning ${input} ${video} -b:v 600k -c:a libopus -ar 48000 -ac 2 -f whip`.split(" ");
    const url = new URL("/v1/whip", site.cluster.joinUrls[0]).href;
    const ffmpeg = site.spawn(FFMPEG, [...options, "-authorization", site.createToken("ffmpeg"), url]);
    const consentTimeout = setTimeout(CONSENT_TIMEOUT_MS + 3000);

    const player = await openClient(site);
    assert.equal((await player.startSession("/v1/whep", site.createToken("player"))).status, 201);
    await waitForPicture(player, { height: 360, isRed: true });
    const viewer = await site.join(1);
    await viewer.waitForTiles([{ caption: "ffmpeg", color: "red", height: 360 }]);
    await viewer.page.close();
    await consentTimeout;
    await player.waitForMedia();
    await waitForPicture(player, { height: 360, isRed: true });

    ffmpeg.stdin.write("q");
    assert.deepEqual(await once(ffmpeg, "exit"), [0, null]);
    await waitForParticipantCount(site, 0, 0);
    // The DELETE request has ended the session, not a timeout.
    assert.equal((await site.getNodeStatus(0)).counters.webrtc_failed_connections, undefined);
  },
);

test("a browser publishes simulcast with WHIP, and DELETE ends its session", async (context) => {
  const site = await Site.start(context, { hasIpv6: false });
  const [viewer, publisher] = await Promise.all([site.join(0), openClient(site, await site.addHost())]);
  const token = site.createToken("publisher");
  const { location } = await publisher.startSession("/v1/whip?rids=c,b,a", token, ["a", "b", "c"]);
  assert.equal(new URL(location).hostname, EXTERNAL_IP);
  const tile = { caption: "publisher", color: "green", height: 720 };
  await viewer.waitForTiles([tile]);
  await viewer.waitForMedia();
  await viewer.page.getByLabel("Layout").selectOption("main");
  await viewer.waitForTiles([{ ...tile, height: 180 }]);

  assert.equal(await publisher.deleteSession(location), 200);
  await viewer.waitForTiles([]);
  assert.equal(await publisher.deleteSession(location), 404);
});

test("a WHEP player gets the composite through the TURN server of its Link headers", async (context) => {
  const site = await Site.start(context, { hasIpv6: false, hasTurn: true });
  const host = await site.addHost();
  host.dropInput(`th sport ${MEDIA_PORTS}`);
  const [player] = await Promise.all([openClient(site, host), site.join(0)]);
  await player.startSession("/v1/whep?layout=composite", site.createToken("player"));
  await waitForPath(player, `turn-udp ${PRIVATE_IP}`);
  await waitForPicture(player, { height: 720, isRed: true });
});

test("a TCP receiver that stalls does not affect a receiver on its thread, and recovers", async (context) => {
  const site = await Site.start(context, { hasIpv6: false, mediaThreadCount: 0 });
  const host = await site.addHost();
  host.dropInput("meta l4proto udp");
  const [stalled, other] = await Promise.all([openClient(site, host), openClient(site), site.join(0)]);
  await stalled.startSession("/v1/whep", site.createToken("stalled"));
  await other.startSession("/v1/whep", site.createToken("other"));
  await waitForPath(stalled, `tcp ${EXTERNAL_IP}`);

  host.limitDownlink(8);
  await waitUntilPasses(async () => assert.ok((await site.getNodeStatus(1)).counters.tcp_dropped_messages));
  await other.waitForMedia();
  host.limitDownlink(100_000);
  await stalled.waitForMedia();
});

test("a refused request has a status and a message that name the cause", async (context) => {
  const site = await Site.start(context);
  const client = await openClient(site);
  const token = site.createToken("client");
  for (const [request, expectedStatus, expectedMessage] of [
    [["/v1/whip", ""], 401, /Authorization/],
    [["/v1/whep", token.slice(0, -4)], 401, /signature/],
    [["/v1/whip", token, ["a", "b"]], 400, /smallest first/],
    [["/v1/whip?rids=a,x", token, ["a", "b"]], 400, /rid/i],
    [["/v1/whip?colour=1", token], 400, /unknown query parameter "colour"/],
    [["/v1/whep?layout=tiles", token], 400, /layout/],
  ]) {
    const { status, message } = await client.startSession(...request);
    assert.equal(status, expectedStatus, request[0]);
    assert.match(message, expectedMessage);
  }
  await waitForParticipantCount(site, 1, 0);
});
