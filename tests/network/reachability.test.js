import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { connect } from "node:tls";

import { waitUntilPasses } from "../browser/wait.js";
import { EXTERNAL_IP, IPV6, MEDIA_PORTS, PRIVATE_IP, Site, waitForPath } from "./test_network.js";

const UDP = "meta l4proto udp";
const ICE_TCP = `tcp sport ${MEDIA_PORTS}`;
const IPV4_MEDIA = `meta nfproto ipv4 th sport ${MEDIA_PORTS}`;
const IPV6_MEDIA = `meta nfproto ipv6 th sport ${MEDIA_PORTS}`;
const MOST_UDP = `${UDP} numgen random mod 100 lt 70`;

/** Starts a call between a browser in the private network and one whose firewall drops `dropped`. */
async function startCall(context, dropped, siteOptions) {
  const site = await Site.start(context, siteOptions);
  const host = await site.addHost();
  for (const match of dropped) host.dropInput(match);
  const [inside, outside] = await Promise.all([site.join(0), site.join(1, host)]);
  return { site, host, inside, outside };
}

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

test("media follows a changed NAT mapping without a new join", async (context) => {
  const { site, host, inside, outside } = await startCall(context, [IPV6_MEDIA, ICE_TCP]);
  await waitForPath(outside, `udp ${EXTERNAL_IP}`);
  // In another connection tracking zone the flows are new, so they get a new mapping.
  host.runShell(`nft 'table ip remap {
    chain outgoing { type filter hook output priority raw; ${UDP} ct zone set 2; }
    chain incoming { type filter hook prerouting priority raw; ${UDP} udp dport != 9000-9099 drop; ${UDP} ct zone set 2; }
    chain translate { type nat hook postrouting priority srcnat; ${UDP} masquerade to :9000-9099; }
  }'`);
  await Promise.all([outside.waitForMedia(), inside.waitForMedia()]);
  for (const nodeIndex of [0, 1])
    assert.equal((await site.getNodeStatus(nodeIndex)).counters.edge_resumes, undefined);
});

for (const [expectedPath, dropped] of [
  [`tcp ${EXTERNAL_IP}`, [IPV6_MEDIA]],
  [`turn-tcp ${PRIVATE_IP}`, [IPV6_MEDIA, ICE_TCP]],
]) {
  test(`after UDP starts to lose most packets, a browser uses ${expectedPath}`, async (context) => {
    const { host, inside, outside } = await startCall(context, dropped, { hasTurn: true });
    await waitForPath(outside, `udp ${EXTERNAL_IP}`);
    host.dropInput(MOST_UDP);
    await waitForPath(outside, expectedPath);
    await inside.waitForMedia();
  });
}

test("a browser on a slow TCP path gets a layer that fits", async (context) => {
  const { host, outside } = await startCall(context, [UDP, IPV6_MEDIA]);
  await waitForPath(outside, `tcp ${EXTERNAL_IP}`);
  host.limitDownlink(400);
  await outside.waitForTiles([{ caption: "guest-1", color: "red", height: 180 }]);
  await outside.waitForMedia();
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
