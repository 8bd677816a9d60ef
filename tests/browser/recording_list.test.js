import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster, RONDE } from "./cluster.js";

test("`ronde recording list` fails if the list is incomplete", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const server = createServer((request, response) => {
    response.end(JSON.stringify({ recordings: [], next_start_after: null, is_complete: false }));
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${server.address().port}`;
  const command = promisify(execFile)(
    RONDE,
    ["recording", "list", "--json", `--server=${serverUrl}`, "--key-file=ronde-data/keys.toml"],
    { cwd: cluster.directory },
  );
  await assert.rejects(command, { code: 1, stdout: /^\[\]/, stderr: /the list is incomplete/ });
});
