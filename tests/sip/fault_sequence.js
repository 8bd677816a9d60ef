// Records what Chromium, Firefox, baresip, a reader of the recording and a webhook receiver get while nodes fail
// under load, and checks that record against docs/operate/guarantees.md. It takes 3 minutes and about 8 idle cores.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { SdkClient } from "../browser/sdk_client.js";
import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { ClusterProcesses } from "./cluster_processes.js";
import { RecordingReader, WebhookReceiver } from "./observers.js";
import { Site } from "./test_site.js";

const RESUME_DEADLINE_MS = 3000;
const SETTLE_TIME_MS = 5000;
const NODE_IDS = [0, 1, 2, 3, 4];
const BROWSERS = { alice: "chromium", bob: "firefox", carol: "chromium" };
const LOAD_WORKLOAD = `
duration_s = 240
[cluster]
nodes = 5
[[calls]]
count = 20
members = { browser = 4 }
`;

/** Returns the longest interval between two of `times` that overlaps the step, from `deadlineStartTime` on. */
function findLongestFreeze(times, { deadlineStartTime, endTime }) {
  const bounds = [
    deadlineStartTime,
    ...times.filter((time) => time > deadlineStartTime && time < endTime),
    endTime,
  ];
  return Math.round(Math.max(...bounds.slice(1).map((time, index) => time - bounds[index])));
}

test("real clients through a sequence of faults", async (context) => {
  const webhooks = await WebhookReceiver.start(context);
  const site = await Site.start(context, ["--placement=together", ...webhooks.upArguments]);
  const { cluster } = site;
  const processes = new ClusterProcesses(cluster);
  const nodeUrls = NODE_IDS.map((nodeId) => cluster.getNodeUrl(nodeId));
  writeFileSync(join(cluster.directory, "load.toml"), LOAD_WORKLOAD);
  const servers = nodeUrls.map((url) => new URL(url).host).join();
  const load = processes.startRonde(
    "bench",
    "load.toml",
    `--server=${servers}`,
    "--key-file=ronde-data/keys.toml",
  );

  const browsers = {};
  for (const [index, [identity, browserName]] of Object.entries(BROWSERS).entries())
    browsers[identity] = await SdkClient.join(cluster, index, identity, { browserName, cameraHeight: 360 });
  const rooms = {
    red: await BaresipRoom.dial(site, 3, "red", { audioCodec: "PCMU" }),
    lime: await BaresipRoom.dial(site, 4, "lime", {
      transport: "tcp",
      audioCodec: "opus/48000/2",
      usesSrtp: true,
    }),
  };
  const identities = [...Object.keys(browsers), ...Object.keys(rooms)];
  const views = Object.keys(browsers).flatMap((viewer) =>
    identities.filter((sender) => sender !== viewer).map((sender) => [viewer, sender]),
  );
  for (const [viewer, sender] of views) await browsers[viewer].waitForPictures(sender);
  const removedClient = await SdkClient.join(cluster, 0, "dave", { cameraHeight: 0, hasMicrophone: false });
  const reader = new RecordingReader(site, nodeUrls, cluster.runCommand("recording", "start", "--call=demo"));

  let isRunning = true;
  context.after(() => (isRunning = false));
  const frameTimesByRoom = {};
  const pollRoom = async ([color, room]) => {
    const times = (frameTimesByRoom[color] = []);
    for (let frameCount = 0; isRunning; await setTimeout(30)) {
      const newFrameCount = await room.countDecodedFrames().catch(() => frameCount);
      if (newFrameCount > frameCount) times.push(Date.now());
      frameCount = newFrameCount;
    }
  };
  const pollers = [...Object.entries(rooms).map(pollRoom), reader.poll(() => isRunning)];
  await setTimeout(SETTLE_TIME_MS);

  const findNodeId = async (predicate) => (await site.describeNodes()).find(predicate).node_id;
  const findBrowserNodeId = () => browsers.alice.evaluate(() => app.room.nodeId);
  const findEncoderNodeId = () =>
    findNodeId((node) => node.renditions.some(({ key }) => /^composite/.test(key)));
  const findRoomNodeId = () => findNodeId((node) => node.sip_dialog_count > 0);
  const listSegmentNodeIds = async () => (await site.fetchJson(reader.path)).segments[0].replicas;
  const rotateKeys = async (step) => {
    for (const key of ["token_key", "cluster_key"])
      cluster.runCommand("config", "rotate-keys", step, "ronde-data/keys.toml", `--key=${key}`);
    await setTimeout(3500);
  };

  // A fault may return the time at which the resume deadline starts.
  const faults = {
    "no fault": () => {},
    "kill the browsers' node": async () => processes.killNode(await findBrowserNodeId()),
    "kill the encoder and its watchdog, and empty its disk": async () => {
      const nodeId = await findEncoderNodeId();
      await processes.killNode(nodeId, { shouldKillWatchdog: true });
      processes.emptyDisk(nodeId);
    },
    "pause a room's node": async () => {
      const nodeId = await findRoomNodeId();
      processes.signalNode(nodeId, "SIGSTOP");
      await setTimeout(RESUME_DEADLINE_MS);
      processes.signalNode(nodeId, "SIGCONT");
    },
    "drain the browsers' node": async () => processes.drainNode(await findBrowserNodeId()),
    "kill the browsers' node during its drain": async () => {
      const nodeId = await findBrowserNodeId();
      processes.signalNode(nodeId, "SIGTERM");
      await setTimeout(600);
      await processes.killNode(nodeId);
    },
    "kill the successor of a drain": async () => {
      const nodeId = await findBrowserNodeId();
      const drain = processes.drainNode(nodeId);
      await setTimeout(600);
      const response = await cluster.fetchApi("/v1/calls/demo/placement", nodeUrls[(nodeId + 1) % 5], "POST");
      await Promise.all([drain, processes.killNode((await response.json()).node_id)]);
    },
    "remove a participant and kill the browsers' node": async () => {
      cluster.runCommand("participant", "remove", "demo", "dave");
      await processes.killNode(await findBrowserNodeId());
    },
    "kill a room's node during a key rotation": async () => {
      await rotateKeys("stage");
      await Promise.all([rotateKeys("activate"), processes.killNode(await findRoomNodeId())]);
      await rotateKeys("retire");
    },
    "kill the browsers' node after the rotation": async () => processes.killNode(await findBrowserNodeId()),
    "kill all control hosts": () => processes.killControlHosts(),
    "decommission a replica, empty it, and kill the two others": async () => {
      const [nodeId, ...otherNodeIds] = await listSegmentNodeIds();
      const command = processes.startRonde(
        "node",
        "decommission",
        `${nodeId}`,
        `--server=${nodeUrls[otherNodeIds[0]]}`,
        "--key-file=ronde-data/keys.toml",
      );
      assert.deepEqual(await once(command, "exit"), [0, null]);
      await processes.killNode(nodeId);
      processes.emptyDisk(nodeId);
      await processes.restartAll();
      await setTimeout(1000);
      await Promise.all(otherNodeIds.map((otherNodeId) => processes.killNode(otherNodeId)));
      await reader.verifySavedSegments(nodeUrls[nodeId]);
    },
    "kill every process": async () => {
      await Promise.all([
        processes.killControlHosts(),
        ...NODE_IDS.map((nodeId) => processes.killNode(nodeId, { shouldKillWatchdog: true })),
      ]);
      await setTimeout(2000);
      await processes.restartAll();
      return Date.now();
    },
  };
  const steps = [];
  for (const [name, applyFault] of Object.entries(faults)) {
    const startTime = Date.now();
    const deadlineStartTime = (await applyFault()) ?? startTime;
    await setTimeout(SETTLE_TIME_MS);
    await processes.restartAll();
    await setTimeout(2000);
    steps.push({ name, deadlineStartTime, endTime: Date.now() });
  }
  isRunning = false;
  await Promise.all(pollers);
  load.kill("SIGINT");

  const timesByView = { ...frameTimesByRoom };
  for (const [viewer, sender] of views) {
    const timeOrigin = await browsers[viewer].evaluate(() => performance.timeOrigin);
    timesByView[`${viewer}<${sender}`] = (await browsers[viewer].listPictures(sender)).map(
      ({ time }) => timeOrigin + time,
    );
  }
  for (const step of steps) {
    await context.test(`video resumes: ${step.name}`, (subtest) => {
      const freezesMs = Object.entries(timesByView).map(([view, times]) => [
        view,
        findLongestFreeze(times, step),
      ]);
      subtest.diagnostic(freezesMs.map((entry) => entry.join("=")).join(" "));
      assert.deepEqual(
        freezesMs.filter(([, freezeMs]) => freezeMs > RESUME_DEADLINE_MS),
        [],
      );
    });
  }
  for (const [viewer, sender] of views.filter(([, sender]) => sender in browsers))
    await context.test(`${viewer} sees ${sender} intact and in order`, () =>
      browsers[viewer].verifyPictures(sender),
    );

  await context.test("the removed participant stays out", async () => {
    assert.equal((await removedClient.listEvents("disconnected")).length, 1);
    for (const nodeUrl of nodeUrls) {
      removedClient.nodeUrl = nodeUrl;
      await removedClient.evaluate(() => (app.events = []));
      await removedClient
        .join([cluster.createToken("dave")], { cameraHeight: 0, hasMicrophone: false })
        .catch(() => {});
      await setTimeout(1000);
      // It may get an answer to its join, but neither the roster nor a track.
      assert.deepEqual(
        (await removedClient.listEvents("")).filter((event) => event !== "disconnected removed"),
        [],
      );
    }
    const { participants } = await site.fetchJson("/v1/calls/demo/participants");
    assert.deepEqual(participants.map(({ identity }) => identity).sort(), identities.toSorted());
  });

  await context.test("webhooks announce each stay once until all nodes fail", (subtest) => {
    const events = webhooks.listEvents("demo", steps.at(-2).endTime);
    subtest.diagnostic(`event_count=${events.length}`);
    assert.deepEqual(
      events
        .filter(({ type }) => type !== "call.recovered")
        .map(({ type, identity, reason }) => [type, identity, reason].join(" ").trim())
        .sort(),
      [
        "call.started",
        ...[...identities, "dave"].map((identity) => `participant.joined ${identity}`),
        "participant.left dave removed",
        "recording.started",
      ].sort(),
    );
  });

  await context.test("the recording keeps every saved segment, and its export decodes", async (subtest) => {
    cluster.runCommand("recording", "stop", reader.recordingId);
    await waitUntilPasses(() => cluster.runCommand("recording", "verify", reader.recordingId));
    const { segments, gaps } = await reader.verifySavedSegments(nodeUrls[0]);
    subtest.diagnostic(
      `segment_count=${segments.length} gaps_ms=${gaps.map((gap) => Math.round((gap.end_us - gap.start_us) / 1000))}`,
    );
    const intervals = [...segments, ...gaps].sort((first, second) => first.start_us - second.start_us);
    assert.deepEqual(
      intervals.slice(1).map(({ start_us }) => start_us),
      intervals.slice(0, -1).map(({ end_us }) => end_us),
    );
    cluster.runCommand("recording", "export", reader.recordingId, "--output=call.mp4");
    execFileSync("ffmpeg", "-v error -xerror -i call.mp4 -f null -".split(" "), { cwd: cluster.directory });
  });
});
