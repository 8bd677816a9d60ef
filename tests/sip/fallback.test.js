import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { RONDE } from "../browser/cluster.js";
import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { BrowserParticipant } from "./browser_participant.js";
import { Site } from "./test_site.js";

/** Replaces a node by one with an encoder slot. */
async function addSlot(context, site, nodeId) {
  const path = join(site.cluster.directory, `ronde-data/node-${nodeId}.toml`);
  site.failNode(nodeId);
  await setTimeout(500);
  writeFileSync(path, readFileSync(path, "utf8").replace("encoder_slots = 0", "encoder_slots = 1"));
  const node = spawn(RONDE, ["node", path], { stdio: "ignore" });
  context.after(() => node.kill("SIGKILL"));
}

async function listSentCodecs(browser) {
  const stats = await browser.getStats();
  const streams = stats.filter(
    ({ type, kind, active }) => type === "outbound-rtp" && kind === "video" && active,
  );
  return [...new Set(streams.map(({ codecId }) => stats.find(({ id }) => id === codecId)?.mimeType))].filter(
    Boolean,
  );
}

test("without encoder slots, a room is forwarded the speaker as H.264 until a slot frees", async (context) => {
  const site = await Site.start(context, ["--encoder-slots=0"]);
  const blue = await BrowserParticipant.join(site, 0, "blue", "chromium");
  const yellow = await BrowserParticipant.join(site, 1, "yellow", "chromium");
  const waitForColors = (participant, colors) =>
    waitUntilPasses(async () => assert.deepEqual(await participant.findColors(), colors));
  await waitForColors(blue, ["yellow"]);
  await yellow.page.click("#microphone");
  assert.deepEqual(await listSentCodecs(blue), ["video/VP8"]);

  const room = await BaresipRoom.dial(site, 2, "red", { audioCodec: "PCMU", offersAllVideoCodecs: true });
  await waitForColors(room, ["blue"]);
  assert.deepEqual(await listSentCodecs(blue), ["video/H264"]);
  await waitForColors(yellow, ["blue", "red"]);
  const explanation = site.cluster.runCommand("call", "explain", "demo");
  assert.match(explanation, /downgrade +encoder_budget_exhausted/);
  assert.doesNotMatch(explanation, /uplink loss [1-9]\d/);

  // A tone that is no louder than the speaker's does not make a new speaker.
  await room.runCommand("mute");
  await blue.page.click("#microphone");
  await yellow.page.click("#microphone");
  await waitForColors(room, ["yellow"]);

  // One node's slots are the failover reserve.
  for (const nodeId of [3, 4]) await addSlot(context, site, nodeId);
  await waitUntilPasses(async () => assert.ok((await room.findColors()).includes("blue")));
  await waitUntilPasses(async () => assert.deepEqual(await listSentCodecs(blue), ["video/VP8"]));
  await waitForColors(yellow, ["blue", "red"]);
  await waitUntilPasses(async () =>
    assert.ok((await room.findColors()).filter((color) => color !== "red").length === 2),
  );
});
