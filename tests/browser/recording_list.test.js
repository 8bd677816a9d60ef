import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";

import { Cluster, RONDE } from "./cluster.js";

test("`ronde recording list` waits until the list is complete", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  let requestCount = 0;
  const server = createServer((request, response) => {
    response.end(JSON.stringify({ recordings: [], next_start_after: null, is_complete: ++requestCount > 1 }));
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${server.address().port}`;
  const output = await promisify(execFile)(
    RONDE,
    ["recording", "list", "--json", `--server=${serverUrl}`, "--key-file=ronde-data/keys.toml"],
    { cwd: cluster.directory },
  );
  assert.deepEqual([output.stdout.trim(), output.stderr, requestCount], ["[]", "", 2]);
});
