import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { waitUntilPasses } from "../browser/wait.js";
import { Site, SITE_IP } from "./test_site.js";

const SCENARIO = fileURLToPath(new URL("sipp_call.xml", import.meta.url));
const CALLS_PER_TRANSPORT = 500;
// Each is a different Ronde call. At 25 calls/s its composite stops before it is dialled again, so each SIP
// call starts and stops an encode.
const CALL_ID_COUNT = 100;

test("SIPp sets up and ends 1,000 calls, and no slot or dialog remains", async (context) => {
  const site = await Site.start(context, ["--synthetic-encoder", "--encoder-slots=24"]);
  const [, username, password] = site.cluster
    .runCommand("sip", "credentials", "--any-call", "--identity=sipp")
    .match(/: (.*)\n.*: (.*)/);
  for (const [nodeId, transport] of ["u1", "t1"].entries()) {
    const injectionFile = join(site.cluster.directory, "calls.csv");
    const rows = Array.from(
      { length: CALL_ID_COUNT },
      (_, index) => `${transport}-${index};[authentication username=${username} password=${password}]`,
    );
    writeFileSync(injectionFile, `SEQUENTIAL\n${rows.join("\n")}\n`);
    const options = `-sf ${SCENARIO} -inf ${injectionFile} -t ${transport} -m ${CALLS_PER_TRANSPORT} -r 25 -l 20 -i ${SITE_IP} -ci 127.0.0.1 -nostdin -timeout 300 -timeout_error`;
    const { stdout } = await promisify(execFile)("sipp", [site.getSipAddress(nodeId), ...options.split(" ")]);
    const readTotal = (name) => Number(stdout.match(new RegExp(`${name} call *\\| *\\d+ *\\| *(\\d+)`))[1]);
    assert.deepEqual([readTotal("Successful"), readTotal("Failed")], [CALLS_PER_TRANSPORT, 0]);
  }
  assert.equal(await site.sumNodeField((node) => node.counters.sip_calls_answered), 2 * CALLS_PER_TRANSPORT);
  for (const field of ["slots_used", "participant_count", "sip_dialog_count", "sip_standby_count"])
    await waitUntilPasses(async () => assert.equal(await site.sumNodeField((node) => node[field]), 0, field));
});
