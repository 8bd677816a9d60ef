import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { waitUntilPasses } from "../browser/wait.js";
import { PRIVATE_IP, runShell, Site, TURN_IP } from "./test_network.js";

const FIREFOX = process.env.FIREFOX ?? "firefox-esr";
const PREFERENCES = {
  "marionette.port": 0,
  "media.navigator.streams.fake": true,
  "media.navigator.permission.disabled": true,
  "media.autoplay.default": 0,
};

/** Returns a function that sends a command of Marionette, the automation protocol of an unpatched Firefox. */
async function launchFirefox(site) {
  const profile = mkdtempSync(join(site.directory, "firefox-"));
  const preferences = Object.entries(PREFERENCES);
  writeFileSync(
    join(profile, "user.js"),
    preferences.map(([name, value]) => `user_pref("${name}", ${value});\n`).join(""),
  );
  const options = { stdio: "ignore", env: { ...process.env, HOME: profile } };
  const firefox = site.spawn(FIREFOX, ["--headless", "--marionette", "--profile", profile], options);
  const port = await waitUntilPasses(
    () => readFileSync(join(profile, "MarionetteActivePort"), "utf8").match(/\d+/)[0],
  );
  const socket = connect(port, "127.0.0.1").setEncoding("latin1");
  site.cluster.browsers.push({ close: () => socket.destroy() && firefox.kill("SIGKILL") });

  // Each message is its length, a colon, and JSON.
  let input = "";
  async function readMessage() {
    for (;;) {
      const [prefix, length] = input.match(/^(\d+):/) ?? [];
      const end = prefix?.length + Number(length);
      if (input.length >= end) {
        const text = input.slice(prefix.length, end);
        input = input.slice(end);
        return JSON.parse(text);
      }
      input += socket.read() ?? (await once(socket, "readable"), "");
    }
  }
  await readMessage();
  let commandId = 0;
  return async (name, parameters) => {
    const text = JSON.stringify([0, ++commandId, `WebDriver:${name}`, parameters]);
    socket.write(`${text.length}:${text}`);
    const [, , error, result] = await readMessage();
    assert.equal(error?.message, undefined);
    return result.value;
  };
}

/** Joins as guest-2, and waits until Firefox and a Chromium on the other node decode each other's video. */
async function runCall(site) {
  const [chromium, sendCommand] = await Promise.all([site.join(0), launchFirefox(site)]);
  const runScript = (script) => sendCommand("ExecuteScript", { script, args: [] });
  await sendCommand("NewSession", { acceptInsecureCerts: true });
  await sendCommand("Navigate", { url: site.cluster.joinUrls[1] });
  await waitUntilPasses(async () =>
    assert.equal(await runScript("return document.body.dataset.state"), "new"),
  );
  await runScript(`document.getElementById("join").click()`);
  await chromium.waitForMedia();
  await waitUntilPasses(async () => {
    const heights = await runScript(
      `return [...document.querySelectorAll("video")].map((v) => v.videoHeight)`,
    );
    assert.ok(heights.includes(720), `heights=${heights}`);
  });
}

test("Firefox joins a local cluster that was started with --ip", async (context) => {
  const site = await Site.start(context, { upArguments: [`--ip=${PRIVATE_IP}`] });
  assert.equal(new URL(site.cluster.joinUrls[1]).hostname, "127.0.0.1");
  await runCall(site);
});

for (const hasTurn of [false, true]) {
  test(`Firefox joins over ${hasTurn ? "TURN" : "ICE-TCP"} when it cannot reach the node's UDP port`, async (context) => {
    const site = await Site.start(context, { hasIpv6: false, hasTurn });
    // Port 20003 is the media port of node 1. The TURN server relays from another address.
    const match = hasTurn ? `ip saddr != ${TURN_IP} th dport 20003` : "udp dport 20003";
    runShell(
      `nft 'table ip firewall { chain input { type filter hook input priority 0; ${match} drop; }; }'`,
    );
    context.after(() => runShell("nft delete table ip firewall"));
    await runCall(site);
  });
}
