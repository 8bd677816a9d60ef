import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { connect } from "node:tls";

import { waitUntilPasses } from "../browser/wait.js";
import { ICE_TCP, IPV4_MEDIA, IPV6_MEDIA, startCall, UDP } from "./call.js";
import { EXTERNAL_IP, IPV6, PRIVATE_IP, Site, TURN_PORT, waitForPath } from "./test_network.js";

for (const mediaThreadCount of [0, 3]) {
  for (const [expectedPath, dropped] of [
    [`udp ${EXTERNAL_IP}`, [IPV6_MEDIA]],
    [`udp ${IPV6}`, [IPV4_MEDIA]],
    [`tcp ${EXTERNAL_IP}`, [UDP, IPV6_MEDIA]],
    [`tcp ${IPV6}`, [UDP, IPV4_MEDIA]],
  ]) {
    test(`a browser connects over ${expectedPath} with ${mediaThreadCount} media threads`, async (context) => {
      const { site, inside, outside } = await startCall(context, dropped, { mediaThreadCount });
      await Promise.all([waitForPath(outside, expectedPath), inside.waitForMedia()]);
      assert.equal((await site.getNodeStatus(1)).counters.edge_resumes, undefined);
    });
  }
}

test("browsers on both sides of the NAT connect to the configured addresses", async (context) => {
  const site = await Site.start(context, { hasIpv6: false });
  const [inside, outside] = await Promise.all([site.join(0), site.join(1, await site.addHost())]);
  await Promise.all([waitForPath(inside, `udp ${PRIVATE_IP}`), waitForPath(outside, `udp ${EXTERNAL_IP}`)]);
});

test("a browser that reaches only HTTPS and TURN over TCP joins at the first attempt", async (context) => {
  const { site, inside, outside } = await startCall(context, [UDP, ICE_TCP], { hasTurn: true });
  await Promise.all([waitForPath(outside, `turn-tcp ${PRIVATE_IP}`), inside.waitForMedia()]);
  assert.equal((await site.getNodeStatus(0)).counters.edge_resumes, undefined);
});

test("a browser that reaches only HTTPS and TURN over TLS joins at the first attempt", async (context) => {
  const dropped = [UDP, ICE_TCP, `tcp sport ${TURN_PORT}`];
  const { site, inside, outside } = await startCall(context, dropped, { hasTurn: true });
  await Promise.all([waitForPath(outside, `turn-tls ${PRIVATE_IP}`), inside.waitForMedia()]);
  assert.equal((await site.getNodeStatus(0)).counters.edge_resumes, undefined);
});

test("an HTTPS page moves to a standby over WSS", async (context) => {
  const { site, inside, outside } = await startCall(context, []);
  await outside.waitForMedia();
  site.cluster.signalNode(1, "SIGKILL");
  assert.equal(await outside.waitForNodeId(1), 0);
  await Promise.all([outside.waitForMedia(), inside.waitForMedia()]);
});

test("a node picks up a renewed certificate", async (context) => {
  const site = await Site.start(context);
  const { hostname: host, port } = new URL(site.cluster.joinUrls[0]);
  async function verifyCertificate() {
    const certificate = readFileSync(site.certificateFile);
    const socket = connect({ host, port, ca: certificate });
    await once(socket, "secureConnect");
    assert.equal(socket.getPeerCertificate().fingerprint, new X509Certificate(certificate).fingerprint);
    socket.destroy();
  }
  await verifyCertificate();
  site.createCertificate();
  await waitUntilPasses(verifyCertificate);
});
