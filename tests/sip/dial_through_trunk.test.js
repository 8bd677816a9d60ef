import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { PROXY_ADDRESS, startKamailio } from "./kamailio_proxy.js";
import { Site, SITE_IP } from "./test_site.js";

test("a dial passes authentication, a redirect and session timers", async (context) => {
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
  const host = await BaresipRoom.dial(site, 0, "red", { audioCodec: "PCMU" });
  const room = await BaresipRoom.start(site, "lime", { audioCodec: "opus/48000/2" });
  const getProxyLog = await startKamailio(
    site,
    readFileSync(new URL("authenticating_proxy.cfg", import.meta.url), "utf8")
      .replace("PROXY_ADDRESS", PROXY_ADDRESS)
      .replace("ROOM_URI", room.uri),
  );
  const expectedOutcomes = [];
  const waitForOutcomes = (method, statuses) => {
    expectedOutcomes.push(...statuses.map((status) => `${method}:${status}`));
    return waitUntilPasses(() => {
      const outcomes = getProxyLog().match(/(?<=outcome=)\w+:\d+/g) ?? [];
      // A callee repeats its 200 until the ACK.
      assert.deepEqual(
        outcomes
          .filter((outcome, index) => outcome !== outcomes[index - 1])
          .slice(0, expectedOutcomes.length),
        expectedOutcomes,
      );
    });
  };
  const waitForEachOther = () =>
    waitUntilPasses(async () => {
      assert.ok((await room.findColors()).includes("red"));
      assert.deepEqual([await room.findTones(), await host.findTones()], [["red"], ["lime"]]);
    });

  site.cluster.runCommand("sip", "dial", "demo", `sip:forwarded@${PROXY_ADDRESS}`, "--identity=lime");
  await waitUntilPasses(() => assert.equal(room.countEvents("CALL_INCOMING"), 1));
  await room.runCommand("accept");
  await waitForOutcomes("INVITE", [407, 302, 407, 422, 200]);
  await waitForEachOther();

  // The node refreshes after 45 s.
  await waitForOutcomes("INVITE", [407, 503]);
  await waitForOutcomes("INVITE", [407, 200]);
  await waitForEachOther();
  assert.equal(room.countEvents("CALL_CLOSED"), 0);

  site.cluster.runCommand("participant", "remove", "demo", "lime");
  await waitForOutcomes("BYE", [407, 200]);
  await waitUntilPasses(() => assert.equal(room.countEvents("CALL_CLOSED"), 1));
  assert.equal(room.countEvents("CALL_INCOMING"), 1);
});
