import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { ICE_TCP, IPV6_MEDIA, MOST_UDP, startCall, UDP } from "./call.js";
import { EXTERNAL_IP, PRIVATE_IP, waitForPath } from "./test_network.js";

test("media follows a changed NAT mapping without a new join", async (context) => {
  const { site, host, inside, outside } = await startCall(context, [IPV6_MEDIA, ICE_TCP]);
  await waitForPath(outside, `udp ${EXTERNAL_IP}`);
  // By then, Chromium has slowed its checks to one in 2.5 s, so the outage is as long as it can be.
  await setTimeout(5000);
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
