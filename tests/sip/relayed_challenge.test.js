import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { waitUntilPasses } from "../browser/wait.js";
import { PROXY_ADDRESS, startProxy } from "./kamailio_proxy.js";
import { Site, SITE_IP } from "./test_site.js";

const CALLEE_PORT = 5090;
const CHALLENGE_HEADERS = { 401: "WWW-Authenticate", 407: "Proxy-Authenticate" };

test("a callee behind the manual's proxy gets no digest of the trunk's password", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ronde-dial-"));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "password"), "trunk-secret");
  const settings = {
    sip_dial_destinations: [`*@${SITE_IP}:*`],
    sip_outbound_proxy: `sip:${PROXY_ADDRESS}`,
    sip_dial_realm: "trunk",
    sip_dial_username: "ronde",
    sip_dial_password_file: join(directory, "password"),
  };
  const site = await Site.start(
    context,
    Object.entries(settings).map(([key, value]) => `--node-setting=${key} = ${JSON.stringify(value)}`),
  );
  await startProxy(site, [0, 1, 2, 3, 4], /* trunkIp= */ "192.0.2.9");

  // The dialled user is the status of the challenge.
  const invites = [];
  const callee = createSocket("udp4").bind(CALLEE_PORT, SITE_IP);
  context.after(() => callee.close());
  callee.on("message", (datagram, source) => {
    const text = datagram.toString();
    const status = text.match(/^INVITE sip:(\d+)@/)?.[1];
    if (!status) return;
    invites.push(text);
    const lines = [
      `SIP/2.0 ${status} Challenge`,
      ...text.match(/^(Via|From|Call-ID|CSeq):.*/gm),
      `${text.match(/^To:.*/m)[0]};tag=callee`,
      `${CHALLENGE_HEADERS[status]}: Digest realm="trunk", nonce="1"`,
      "Content-Length: 0",
    ];
    callee.send(`${lines.join("\r\n")}\r\n\r\n`, source.port, source.address);
  });

  for (const status of Object.keys(CHALLENGE_HEADERS)) {
    const { dial_id: dialId } = await site.fetchJson("/v1/calls/demo/sip/dial", 0, {
      uri: `sip:${status}@${SITE_IP}:${CALLEE_PORT}`,
    });
    await waitUntilPasses(async () => {
      const dial = await site.fetchJson(`/v1/calls/demo/sip/dials/${dialId}`);
      assert.deepEqual([dial.state, dial.sip_status], ["failed", Number(status)]);
    });
  }
  for (const invite of invites) assert.doesNotMatch(invite, /Authorization/);
});
