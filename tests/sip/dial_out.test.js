import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { BrowserParticipant } from "./browser_participant.js";
import { ClusterProcesses } from "./cluster_processes.js";
import { PROXY_ADDRESS, startProxy } from "./kamailio_proxy.js";
import { Site, SITE_IP } from "./test_site.js";

const TRUNK_PORT = 5090;

test("dialling out through the manual's proxy", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ronde-dial-"));
  context.after(() => rmSync(directory, { recursive: true }));
  writeFileSync(join(directory, "password"), "trunk-secret\r\n");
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
  await startProxy(site, [0, 1, 2, 3, 4]);
  const processes = new ClusterProcesses(site.cluster);
  const host = await BaresipRoom.dial(site, 0, "red", { audioCodec: "PCMU", proxyAddress: PROXY_ADDRESS });
  const room = await BaresipRoom.start(site, "lime", { audioCodec: "opus/48000/2" });

  const runSipCommand = (...commandArguments) =>
    JSON.parse(site.cluster.runCommand("sip", ...commandArguments, "--json"));
  const waitForState = (dial, expectedState) =>
    waitUntilPasses(() => {
      const current = runSipCommand("dials", "demo").dials.find(({ dial_id }) => dial_id === dial.dial_id);
      assert.equal(current.state, expectedState, current.reason);
      return current;
    });
  let dialCount = 0;
  const startRinging = (...options) => {
    ++dialCount;
    return waitForState(runSipCommand("dial", "demo", room.uri, ...options), "ringing");
  };
  // The room has rung once for each dial.
  const waitForHangUp = () =>
    waitUntilPasses(() =>
      assert.deepEqual(
        [room.countEvents("CALL_INCOMING"), room.countEvents("CALL_CLOSED")],
        [dialCount, dialCount],
      ),
    );
  const findController = () =>
    waitUntilPasses(async () => (await site.fetchJson("/v1/calls/demo")).controller_node);
  const waitForEachOther = () =>
    waitUntilPasses(async () => {
      assert.ok((await room.findColors()).includes("red"));
      assert.ok((await host.findColors()).includes("lime"));
      assert.deepEqual([await room.findTones(), await host.findTones()], [["red"], ["lime"]]);
    });

  await context.test("SIPp accepts the digest, and reports a busy line", async () => {
    const scenario = fileURLToPath(new URL("sipp_trunk.xml", import.meta.url));
    const sipp = spawn("sipp", ["-sf", scenario, "-i", SITE_IP, "-p", TRUNK_PORT, "-m", 1, "-timeout", 20], {
      stdio: ["ignore", "ignore", "inherit"],
    });
    const exit = once(sipp, "exit");
    const dial = runSipCommand("dial", "demo", `sip:+15550100@${SITE_IP}:${TRUNK_PORT};user=phone`);
    assert.equal((await waitForState(dial, "busy")).sip_status, 486);
    assert.deepEqual(await exit, [0, null]);
  });

  await context.test("a cancellation stops the ringing", async () => {
    const dial = await startRinging();
    assert.equal(runSipCommand("cancel", "demo", `${dial.dial_id}`).state, "cancelled");
    await waitForHangUp();
  });

  await context.test("after a crash of the dialling node, another stops the ringing", async () => {
    const dial = await startRinging("--idempotency-key=crash");
    await processes.killNode(dial.node_id);
    await waitForState(dial, "unknown");
    await waitForHangUp();
    assert.throws(
      () => site.cluster.runCommand("sip", "dial", "demo", room.uri, "--idempotency-key=crash"),
      ({ stdout }) => stdout.startsWith(`dial ${dial.dial_id} to ${room.uri}: unknown`),
    );
  });

  await context.test(
    "a moderator calls a room that was hung up, and cancels, on the meeting page",
    async () => {
      await processes.restartAll();
      const moderator = await BrowserParticipant.join(site, 0, "blue", "chromium", {
        tokenOptions: ["--role=moderator"],
      });
      const { page } = moderator;
      const waitForText = (selector, pattern) =>
        waitUntilPasses(async () =>
          assert.match(await page.$eval(selector, (node) => node.innerText), pattern),
        );
      await page.locator("#toggle-panel").click();
      await page.locator("#host summary").click();
      await page.locator("#dial-uri").fill("+1 555 0100");
      await page.keyboard.press("Enter");
      await waitForText("#error", /tel:\+15550100.* matches no entry/);
      ++dialCount;
      site.cluster.runCommand("participant", "remove", "demo", room.uri);
      await page.locator("#dial-uri").fill(room.uri.replace("sip:", ""));
      await page.keyboard.press("Enter");
      await waitForText("#dials", /Ringing/);
      if (process.env.SCREENSHOT_DIRECTORY)
        await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, "dial.png") });
      await page.locator("#dials button").click();
      await waitForText("#dials", /Cancelled/);
      await waitForHangUp();
      await page.close();
    },
  );

  await context.test("the room answers after a crash of the controller, and survives two more", async () => {
    let dial = await startRinging();
    // The dialling node is selected by a hash of the dial's ID.
    while (dial.node_id === (await findController())) {
      runSipCommand("cancel", "demo", `${dial.dial_id}`);
      await waitForHangUp();
      dial = await startRinging();
    }
    await processes.killNode(await findController());
    await room.runCommand("accept");
    await waitForState(dial, "answered");
    await waitForEachOther();
    for (const findNodeId of [() => dial.node_id, findController]) {
      await processes.restartAll();
      await processes.killNode(await findNodeId());
      await waitForEachOther();
    }
    site.cluster.runCommand("participant", "remove", "demo", room.uri);
    await waitForHangUp();
  });
});
