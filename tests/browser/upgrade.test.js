// Starts a cluster on the data directory of a `ronde up --nodes 3` of release 0.1.0. It holds a stopped
// recording, a deleted one, and one that was running at Ctrl-C.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Cluster } from "./cluster.js";

const ARCHIVE = fileURLToPath(new URL("../upgrade/0.1.0/data_directory.tar.xz", import.meta.url));
const STOPPED_RECORDING = "standup-1a2f5615f8415c77";
const INTERRUPTED_RECORDING = "standup-1a2f5617bcc303f1";
// Of the video in the export of release 0.1.0.
const VIDEO_CHECKSUM = "MD5=30195081984f3ff9134ff9dfa5ab319b";

function countPackets(file) {
  const options = [
    "-v",
    "error",
    "-count_packets",
    "-show_entries",
    "stream=nb_read_packets",
    "-of",
    "csv=p=0",
  ];
  return execFileSync("ffprobe", [...options, file], { encoding: "utf8" })
    .trim()
    .split("\n")
    .map(Number);
}

test("a data directory of release 0.1.0 opens whole", async (testContext) => {
  const cluster = await Cluster.start(testContext, [], ARCHIVE);
  const { recordings } = await (await cluster.fetchApi("/v1/recordings")).json();
  assert.deepEqual(recordings.map((recording) => recording.recording_id).sort(), [
    STOPPED_RECORDING,
    INTERRUPTED_RECORDING,
  ]);

  const file = join(cluster.directory, "recording.mp4");
  cluster.runCommand("recording", "verify", STOPPED_RECORDING);
  cluster.runCommand("recording", "export", STOPPED_RECORDING, "--output", file);
  assert.deepEqual(countPackets(file), [150, 245]);
  const checksumOptions = ["-v", "error", "-i", file, "-map", "0:v", "-c", "copy", "-f", "md5", "-"];
  assert.equal(execFileSync("ffmpeg", checksumOptions, { encoding: "utf8" }).trim(), VIDEO_CHECKSUM);

  const interrupted = recordings.find((recording) => recording.recording_id === INTERRUPTED_RECORDING);
  assert.equal(interrupted.stop_reason, "participants_lost");
  cluster.runCommand("recording", "stop", INTERRUPTED_RECORDING);
  cluster.runCommand("recording", "export", INTERRUPTED_RECORDING, "--overwrite", "--output", file);
  assert.ok(countPackets(file)[0] >= 120, "both saved segments of the interrupted recording");
});
