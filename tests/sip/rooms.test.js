import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { BrowserParticipant } from "./browser_participant.js";
import { findFileColors } from "./media_analysis.js";
import { runShell, Site, SITE_IP } from "./test_site.js";

const RESUME_DEADLINE_MS = 3000;
const COMPOSITE = "composite/h264/720p";

/** `participants` is keyed by colour. A room also sees its own tile; nobody hears their own tone. */
async function waitForParticipants(participants, mutedColor) {
  const colors = Object.keys(participants).sort();
  for (const [ownColor, participant] of Object.entries(participants)) {
    const otherColors = colors.filter((color) => color !== ownColor);
    await waitUntilPasses(async () =>
      assert.deepEqual(
        { ownColor, seen: await participant.findColors(), heard: await participant.findTones() },
        {
          ownColor,
          seen: participant instanceof BaresipRoom ? colors : otherColors,
          heard: otherColors.filter((color) => color !== mutedColor),
        },
      ),
    );
  }
}

/** Only the three loudest speakers are heard, so each browser is muted in turn. */
async function waitForEveryone(participants) {
  for (const color of ["blue", "yellow"]) {
    await participants[color].page.click("#microphone");
    await waitForParticipants(participants, color);
    await participants[color].page.click("#microphone");
  }
}

/** Fails a node, and checks the longest time for which each room then decodes no picture. */
async function assertVideoResumes(context, site, rooms, nodeId, signal) {
  const measureFreeze = async (room) => {
    const startTime = performance.now();
    let [frameCount, frameTime, longestFreezeMs] = [await room.countDecodedFrames(), startTime, 0];
    while (performance.now() - startTime < RESUME_DEADLINE_MS + 1000) {
      await setTimeout(20);
      const newFrameCount = await room.countDecodedFrames();
      longestFreezeMs = Math.max(longestFreezeMs, performance.now() - frameTime);
      if (newFrameCount > frameCount) [frameCount, frameTime] = [newFrameCount, performance.now()];
    }
    return Math.round(longestFreezeMs);
  };
  site.failNode(nodeId, signal);
  const freezesMs = await Promise.all(rooms.map(measureFreeze));
  context.diagnostic(`longest freeze of each room: ${freezesMs.join(", ")} ms`);
  assert.ok(Math.max(...freezesMs) <= RESUME_DEADLINE_MS, `freezes of ${freezesMs} ms`);
}

async function findComposite(site) {
  const composites = (await site.listRenditions()).filter(({ key }) => key.startsWith("composite"));
  assert.deepEqual(
    composites.map(({ key }) => key),
    [COMPOSITE],
  );
  return composites[0];
}

function assertPlayable(path) {
  const { status, stderr } = spawnSync("ffmpeg", ["-v", "error", "-xerror", "-i", path, "-f", "null", "-"], {
    encoding: "utf8",
  });
  assert.deepEqual({ status, stderr }, { status: 0, stderr: "" });
  for (const stream of ["v", "a"]) {
    const options = `-v error -select_streams ${stream} -show_entries packet=pts -of json`.split(" ");
    const { packets } = JSON.parse(execFileSync("ffprobe", [...options, path], { maxBuffer: 1 << 26 }));
    assert.ok(packets.length > 100, `stream ${stream} has ${packets.length} packets`);
    assert.equal(
      packets.findIndex(({ pts }, index) => index > 0 && pts <= packets[index - 1].pts),
      -1,
    );
  }
}

test("two rooms, Chromium and Firefox in one recorded call", async (context) => {
  const site = await Site.start(context);
  const participants = {
    red: await BaresipRoom.dial(site, 0, "red", { audioCodec: "PCMU" }),
    lime: await BaresipRoom.dial(site, 1, "lime", {
      transport: "tcp",
      audioCodec: "opus/48000/2",
      usesPin: true,
      usesSrtp: true,
    }),
    blue: await BrowserParticipant.join(site, 2, "blue", "chromium"),
    yellow: await BrowserParticipant.join(site, 3, "yellow", "firefox"),
  };
  const rooms = [participants.red, participants.lime];
  await context.test("all see and hear each other", () => waitForEveryone(participants));

  site.cluster.runCommand("recording", "start", "--call=demo");
  const [{ recording_id: recordingId }] = (await site.fetchJson("/v1/recordings")).recordings;
  const readTimeline = () => site.fetchJson(`/v1/recordings/${recordingId}`);
  await context.test("the rooms and the recording use one slot", async () => {
    await waitUntilPasses(async () => assert.ok((await readTimeline()).segments.length >= 2));
    await findComposite(site);
  });

  let encoderFailureTimeUs;
  await context.test("video resumes within 3 s of killing the encoder's node", async (subtest) => {
    const { nodeId } = await findComposite(site);
    encoderFailureTimeUs = 1000 * Date.now();
    await assertVideoResumes(subtest, site, rooms, nodeId);
    await waitForEveryone(participants);
  });

  await context.test("video resumes within 3 s of killing a room's node", async (subtest) => {
    await assertVideoResumes(subtest, site, rooms, await site.findRoomNodeId());
    await waitForEveryone(participants);
    assert.equal(await site.sumNodeField((node) => node.sip_dialog_count), 2);
  });

  await context.test("the exported MP4 decodes, and has the gap where the encoder failed", async () => {
    site.cluster.runCommand("recording", "stop", recordingId);
    await waitUntilPasses(() => site.cluster.runCommand("recording", "verify", recordingId));
    site.cluster.runCommand("recording", "export", recordingId, "--output=call.mp4");
    const path = join(site.cluster.directory, "call.mp4");
    assertPlayable(path);
    const { segments, gaps } = await readTimeline();
    const startUs = Math.min(...[...segments, ...gaps].map((interval) => interval.start_us));
    const findColorsAt = (timeUs) => findFileColors(path, (timeUs - startUs) / 1e6);
    // The gap starts with the segment that was being written, and ends when the successor starts.
    const gap = gaps.find(({ end_us }) => end_us > encoderFailureTimeUs);
    assert.ok(gap.start_us <= encoderFailureTimeUs + 500_000, JSON.stringify(gap));
    assert.ok(gap.end_us <= encoderFailureTimeUs + 1000 * RESUME_DEADLINE_MS, JSON.stringify(gap));
    // A failover can take less than 150 ms.
    const marginUs = Math.min(150_000, (gap.end_us - gap.start_us) / 2);
    const allColors = Object.keys(participants).sort();
    for (const [timeUs, expectedColors] of [
      [gap.start_us - 150_000, allColors],
      [gap.start_us + marginUs, []],
      [gap.end_us - marginUs, []],
      [gap.end_us + 3_000_000, allColors],
    ]) {
      const colors = findColorsAt(timeUs);
      assert.deepEqual(colors, expectedColors, JSON.stringify({ colors, timeUs, gaps }));
    }
  });
});

test("browsers limited to 300 kbps watch a room through one shared rendition", async (context) => {
  const site = await Site.start(context);
  await BaresipRoom.dial(site, 0, "red", { audioCodec: "G722/16000/1" });
  const browsers = [
    await BrowserParticipant.join(site, 1, "blue", "chromium"),
    await BrowserParticipant.join(site, 2, "lime", "chromium"),
  ];
  runShell("tc qdisc add dev lo root handle 1: htb");
  context.after(() => runShell("tc qdisc delete dev lo root"));
  for (const [index, browser] of browsers.entries()) {
    await waitUntilPasses(async () => assert.ok((await browser.findColors()).includes("red")));
    // The room must be the main view, so the browsers stop sending.
    await browser.page.select("#layout", "main");
    for (const control of ["#camera", "#microphone"]) await browser.page.click(control);
    const stats = await browser.getStats();
    const { localCandidateId } = stats.find(({ type, nominated }) => type === "candidate-pair" && nominated);
    runShell(`
      tc class add dev lo parent 1: classid 1:${index + 1} htb rate 300kbit quantum 1500
      tc qdisc add dev lo parent 1:${index + 1} tbf rate 300kbit burst 3k limit 12k
      tc filter add dev lo parent 1: protocol ip u32 match ip dport ${stats.find(({ id }) => id === localCandidateId).port} 0xffff flowid 1:${index + 1}`);
  }
  const countFrames = async (browser) =>
    (await browser.getStats()).reduce(
      (sum, { type, framesDecoded }) => sum + (type === "inbound-rtp" ? (framesDecoded ?? 0) : 0),
      0,
    );
  await waitUntilPasses(async () => {
    const initialCounts = await Promise.all(browsers.map(countFrames));
    await setTimeout(2000);
    for (const [index, browser] of browsers.entries()) {
      assert.deepEqual(await browser.describeTiles(), [{ color: "red", height: 180 }]);
      assert.deepEqual(await browser.findTones(), ["red"]);
      assert.ok((await countFrames(browser)) - initialCounts[index] >= 20);
    }
    const keys = (await site.listRenditions()).map(({ key }) => key.replace(/^\d+/, "room"));
    assert.deepEqual(keys.sort(), [COMPOSITE, "room:camera/h264/180p"]);
  });
});

test("a room on TLS moves when its node pauses, and holds and resumes", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ronde-sip-"));
  context.after(() => rmSync(directory, { recursive: true }));
  // The nodes and the room share one self-signed certificate, and trust it.
  const certificateFile = join(directory, "site.pem");
  runShell(`
    openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -addext subjectAltName=IP:${SITE_IP} -keyout - -out - > ${certificateFile} 2> /dev/null`);
  process.env.SSL_CERT_FILE = certificateFile;
  const site = await Site.start(context, [
    `--tls-certificate=${certificateFile}`,
    `--tls-key=${certificateFile}`,
  ]);
  const participants = {
    red: await BaresipRoom.dial(site, 0, "red", {
      transport: "tls",
      audioCodec: "PCMA",
      usesSrtp: true,
      certificateFile,
    }),
    lime: await BaresipRoom.dial(site, 1, "lime", { audioCodec: "G722/16000/1" }),
  };
  await waitForParticipants(participants);
  await assertVideoResumes(context, site, Object.values(participants), 0, "SIGSTOP");
  site.cluster.signalNode(0, "SIGCONT");
  await waitForParticipants(participants);
  assert.equal(await site.sumNodeField((node) => node.counters.sip_takeovers), 1);

  // After a hold, baresip no longer writes the decoded audio to its file.
  const waitForReception = (isExpected) =>
    waitUntilPasses(async () => {
      const measureProgress = async () => [
        await participants.red.countDecodedFrames(),
        await participants.red.getDecodedAudioSeconds(),
      ];
      const initialProgress = await measureProgress();
      await setTimeout(500);
      assert.deepEqual(
        (await measureProgress()).map((value, index) => value > initialProgress[index]),
        [isExpected, isExpected],
      );
    });
  await participants.red.runCommand("hold");
  await waitForReception(false);
  await participants.red.runCommand("resume");
  await waitForReception(true);
  await participants.red.runCommand("hangup");
  await waitUntilPasses(async () => assert.deepEqual(await participants.lime.findColors(), ["lime"]));
});
