import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync } from "node:fs";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

async function readSegments(cluster, recordingId) {
  const path = `/v1/recordings/${recordingId}`;
  const { segments } = await (await cluster.fetchApi(path)).json();
  const readSegment = async (segment) => ({
    frameCount: segment.frame_count,
    bytes: Buffer.from(await (await cluster.fetchApi(`${path}/segments/${segment.index}`)).arrayBuffer()),
  });
  return Promise.all(segments.map(readSegment));
}

function probeVideo(bytes) {
  const options = "-v error -count_frames -show_entries stream=height,nb_read_frames -of csv=p=0 -f h264 -";
  return execFileSync("ffprobe", options.split(" "), { input: bytes, encoding: "utf8" }).trim();
}

test("Ctrl-C ends every process, and the second start finds the saved segments", async (context) => {
  const cluster = await Cluster.start(context);
  const participant = await Participant.join(cluster, cluster.joinUrls[0], "red");
  await participant.waitForNodeId();
  cluster.runCommand("recording", "start", "--call", "demo");
  const [{ recording_id: recordingId }] = (await (await cluster.fetchApi("/v1/recordings")).json())
    .recordings;
  const savedSegments = await waitUntilPasses(async () => {
    const segments = await readSegments(cluster, recordingId);
    assert.ok(segments.length >= 2, `only ${segments.length} segments are saved`);
    return segments;
  });

  await participant.page.close();
  const processIds = cluster.listProcessIds();
  assert.equal(processIds.length, 15);
  assert.equal(await cluster.interrupt(), 0);
  assert.deepEqual(
    processIds.filter((processId) => existsSync(`/proc/${processId}`)),
    [],
  );

  await cluster.runUp();
  assert.match(cluster.runCommand("recording", "list"), new RegExp(recordingId));
  const segments = await readSegments(cluster, recordingId);
  assert.deepEqual(segments.slice(0, savedSegments.length), savedSegments);
  for (const { bytes, frameCount } of savedSegments) assert.equal(probeVideo(bytes), `720,${frameCount}`);
  cluster.runCommand("recording", "stop", recordingId);
  await waitUntilPasses(() => cluster.runCommand("recording", "verify", recordingId));
});
