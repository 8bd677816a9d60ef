// The commands on the recording catalog, against a server with fixed answers.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster, RONDE } from "./cluster.js";

async function runCommand(context, words, answer) {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const server = createServer((request, response) => response.end(JSON.stringify(answer))).listen(
    0,
    "127.0.0.1",
  );
  context.after(() => server.close());
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${server.address().port}`;
  return promisify(execFile)(RONDE, [...words, `--server=${serverUrl}`, "--key-file=ronde-data/keys.toml"], {
    cwd: cluster.directory,
  });
}

test("`ronde recording list` exits with 3 if the list is incomplete", async (context) => {
  const answer = { recordings: [], next_start_after: null, is_complete: false };
  await assert.rejects(runCommand(context, ["recording", "list", "--json"], answer), {
    code: 3,
    stdout: /^\[\]/,
    stderr: /the list is incomplete/,
  });
});

test("`ronde recording list` omits the wait for the meeting from the duration", async (context) => {
  const summary = { state: "stopped", health: "ok", started_at_us: 1e6, stopped_at_us: 700e6 };
  const recordings = [
    { ...summary, recording_id: "attended", media_started_at_us: 601e6 },
    { ...summary, recording_id: "unattended", media_started_at_us: null },
  ];
  const answer = { recordings, next_start_after: null, is_complete: true };
  const { stdout } = await runCommand(context, ["recording", "list"], answer);
  assert.match(stdout, / 99\.0 s +attended\n.* 0\.0 s +unattended\n/);
});

test("`ronde cluster restore` ends if no node can merge its disk", async (context) => {
  const delays = [{ node_id: 1, cause: "archive page is not readable" }];
  const answer = { is_complete: false, merging_nodes: [1], absent_nodes: [2], delays };
  await assert.rejects(runCommand(context, ["cluster", "restore", "--nodes=0-2"], answer), {
    code: 1,
    stderr: /not registered: 2\. node 1 cannot merge its disk: archive page is not readable/,
  });
});
