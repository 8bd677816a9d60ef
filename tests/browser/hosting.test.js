// A host's controls on the meeting page, with real media.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

const listCaptions = (participant) => participant.page.locator("figcaption bdi").allTextContents();

const waitForCaptions = (participant, expectedCaptions) =>
  waitUntilPasses(async () => assert.deepEqual((await listCaptions(participant)).sort(), expectedCaptions));

async function countReceivedPackets(participant) {
  const entries = await Promise.all(
    ["audio", "video"].map((kind) => participant.getStats("inbound-rtp", kind)),
  );
  return entries.flat().reduce((sum, entry) => sum + (entry.framesReceived ?? entry.packetsReceived), 0);
}

test("a host admits, promotes, locks and opens a breakout, also through a failover", async (context) => {
  const cluster = await Cluster.start(context);
  const createUrl = (nodeId, identity, role) =>
    `${cluster.getNodeUrl(nodeId)}/#token=${cluster.createToken(identity, `--role=${role}`)}`;
  const [host, guest, viewer] = await Promise.all([
    Participant.join(cluster, createUrl(0, "Hana", "moderator"), "red"),
    Participant.open(cluster, createUrl(1, "Gus", "guest"), "blue"),
    Participant.open(cluster, createUrl(2, "Vera", "viewer"), "green"),
  ]);
  const selectAction = (name, label) => host.page.getByLabel(`Actions for ${name}`).selectOption(label);
  await host.clickButton("People and chat");
  await host.page.getByText("Host controls").click();
  await host.page.getByLabel("Waiting room").check();
  await waitUntilPasses(async () =>
    assert.ok((await (await cluster.fetchApi("/v1/calls/demo")).json()).has_waiting_room),
  );

  await guest.clickButton("Join the call");
  await viewer.clickButton("Join the call");
  await guest.page.getByText("You are in the waiting room").waitFor();
  await host.page.getByText("2 waiting").waitFor();
  const guestNodeId = await guest.waitForNodeId();
  assert.equal(await countReceivedPackets(guest), 0);
  await host.saveScreenshots("host_waiting");
  await guest.saveScreenshots("guest_waiting");
  cluster.signalNode(guestNodeId, "SIGKILL");
  await guest.waitForNodeId(guestNodeId);
  await host.page.locator("#waiting li", { hasText: "Vera" }).getByText("Admit").click();
  await viewer.waitForMedia();
  assert.deepEqual([await countReceivedPackets(guest), await listCaptions(guest)], [0, ["You"]]);
  await host.clickButton("Admit all");
  await guest.waitForMedia();

  await selectAction("Vera", "Bring on stage");
  await viewer.page.getByText("The host lets you turn on your microphone").waitFor();
  assert.deepEqual(await viewer.listOpenedDevices(), []);
  await viewer.clickButton("Camera");
  await viewer.clickButton("Microphone");
  await host.page.locator("figure.has-video", { hasText: "Vera" }).waitFor();

  const waitForMainTile = (name) =>
    waitUntilPasses(async () => {
      const widths = await guest.page
        .locator("#tiles figure")
        .evaluateAll((tiles) =>
          tiles.map((tile) => [tile.querySelector("bdi").textContent, tile.clientWidth]),
        );
      const [first, second] = widths.sort(([, left], [, right]) => right - left);
      assert.equal(first[1] > 2 * second[1] ? first[0] : undefined, name);
    });
  await selectAction("Vera", "Spotlight for everybody");
  await waitForMainTile("Vera");
  assert.equal(cluster.runCommand("call", "layout", "show", "demo"), "layout: speaker\npinned: Vera");
  cluster.runCommand("call", "layout", "set", "demo", "grid");
  assert.equal(
    cluster.runCommand("call", "layout", "pin", "demo", "Hana", "Vera"),
    "layout: grid\npinned: Hana\npinned: Vera",
  );
  await waitForMainTile("Hana");
  await selectAction("Hana", "End the spotlight");
  await waitForMainTile(undefined);

  await host.page.getByLabel("Lock the call").check();
  await host.page.locator("#breakout-count").fill("1");
  await host.clickButton("Open");
  await guest.page.getByText("2 in breakout 1").waitFor();
  await waitForCaptions(guest, ["Vera", "You"]);
  await waitForCaptions(host, ["You"]);
  await Promise.all([guest.waitForMedia(), viewer.waitForMedia()]);
  await host.saveScreenshots("host_breakouts");
  await guest.page.goto(createUrl(0, "Gus", "guest"));
  await guest.clickButton("Join the call");
  await guest.page.getByText("2 in breakout 1").waitFor();

  await host.clickButton("Close all");
  await waitForCaptions(host, ["Gus", "Vera", "You"]);
  await Promise.all([host.waitForMedia(), viewer.waitForMedia()]);
  await host.saveScreenshots("host_people");
  cluster.runCommand("participant", "update", "demo", "Vera", "--can-publish=false");
  await viewer.page.getByText("The host has turned off your microphone").waitFor();
  await host.page.locator("figure:not(.has-video)", { hasText: "Vera" }).waitFor();

  await guest.page.goto(createUrl(0, "Late", "member"));
  await guest.page.getByText("The call is locked").waitFor();
  assert.deepEqual(await host.page.locator("#error").textContent(), "");
});
