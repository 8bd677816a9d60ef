import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

const RED_TILE = { caption: "guest-1", color: "red", height: 720 };
const BLUE_TILE = { caption: "guest-2", color: "blue", height: 720 };

async function startCall(testContext) {
  const cluster = await Cluster.start(testContext);
  const red = await Participant.join(cluster, cluster.joinUrls[0], "red");
  const blue = await Participant.join(cluster, cluster.joinUrls[1], "blue");
  assert.notEqual(await red.waitForNodeId(), await blue.waitForNodeId());
  await Promise.all([red.waitForMedia(), blue.waitForMedia()]);
  return { cluster, red, blue };
}

test("browsers on different nodes see and hear each other, and switch simulcast layers", async (context) => {
  const { red, blue } = await startCall(context);
  await Promise.all([red.waitForTiles([BLUE_TILE]), blue.waitForTiles([RED_TILE])]);

  await blue.page.setViewportSize({ width: 375, height: 667 });
  await blue.waitForTiles([{ ...RED_TILE, height: 180 }]);
  await red.waitForActiveLayers(["q"]);
  await blue.waitForMedia();

  await blue.page.setViewportSize({ width: 1280, height: 720 });
  await blue.waitForTiles([RED_TILE]);
  await blue.waitForMedia();
});

test("tiles follow participants who join, turn their camera off and leave", async (context) => {
  const { cluster, red, blue } = await startCall(context);
  const name = "<b>Third</b>";
  const url = cluster.runCommand("token", "create", "--url", "--call=demo", "--identity=3", `--name=${name}`);
  const green = await Participant.join(cluster, url, "green");
  const greenTile = { caption: name, color: "green", height: 360 };
  await red.waitForTiles([greenTile, { ...BLUE_TILE, height: 360 }]);

  await red.page.getByLabel("Layout").selectOption("speaker");
  await blue.clickButton("Camera");
  await blue.clickButton("Microphone");
  await red.page.locator("figure.muted:not(.has-video)", { hasText: "guest-2" }).waitFor();
  await red.waitForTiles([{ ...greenTile, height: 720 }]);
  await green.clickButton("Leave");
  await red.waitForTiles([]);
  await blue.clickButton("Camera");
  await red.waitForTiles([BLUE_TILE]);
});

test("the last speaker leaves the main view once its camera and microphone are off", async (context) => {
  const { cluster, red, blue } = await startCall(context);
  const url = cluster.runCommand("token", "create", "--url", "--call=demo", "--identity=3", "--name=Third");
  const green = await Participant.join(cluster, url, "green");
  await green.waitForNodeId();
  for (const participant of [red, green]) await participant.clickButton("Microphone");
  await red.page.locator("figure.muted", { hasText: "Third" }).waitFor();
  await red.page.locator("figure.speaking", { hasText: "guest-2" }).waitFor();

  await red.page.getByLabel("Layout").selectOption("speaker");
  await blue.clickButton("Camera");
  await blue.clickButton("Microphone");
  await red.page.locator("figure.muted:not(.has-video)", { hasText: "guest-2" }).waitFor();
  const getWidth = async (hasText) => (await red.page.locator("figure", { hasText }).boundingBox()).width;
  assert.ok((await getWidth("Third")) > (await getWidth("guest-2")));
});

test("a screen share becomes the main view", async (context) => {
  const { red, blue } = await startCall(context);
  await red.clickButton("Share screen");
  // Chromium's fake screen is green.
  const screenTile = { caption: "guest-1 (screen)", color: "green", height: 1080 };
  await blue.waitForTiles([{ ...RED_TILE, height: 180 }, screenTile]);
  await red.clickButton("Share screen");
  await blue.waitForTiles([RED_TILE]);
});

test("the page records, chats, and shows how each tile is delivered", async (context) => {
  const { cluster, red, blue } = await startCall(context);
  await red.clickButton("Record");
  await blue.page.getByText("Recording", { exact: true }).waitFor();

  for (const participant of [red, blue]) await participant.clickButton("People and chat");
  await red.page.getByLabel("Message").fill("<i>Hello</i>");
  await red.page.keyboard.press("Enter");
  await blue.page.locator("#messages li", { hasText: "guest-1<i>Hello</i>" }).waitFor();

  await blue.clickButton("Delivery details");
  await blue.page.getByText(/Forwarded \d+p/).waitFor();
  await blue.page.getByLabel("Layout").selectOption("composite");
  await blue.page.getByText(/Transcoded \d+p/).waitFor();

  await blue.clickButton("Record");
  await red.page.getByText("Recording", { exact: true }).waitFor({ state: "hidden" });
  await waitUntilPasses(() => assert.match(cluster.runCommand("recording", "list"), /stopped/));
});

for (const signal of ["SIGKILL", "SIGSTOP"]) {
  test(`a browser moves to a standby after its node gets ${signal}`, async (context) => {
    const { cluster, red, blue } = await startCall(context);
    const nodeId = await blue.waitForNodeId();
    cluster.signalNode(nodeId, signal);
    await blue.waitForNodeId(nodeId);
    await Promise.all([red.waitForMedia(), blue.waitForMedia()]);
    await Promise.all([red.waitForTiles([BLUE_TILE]), blue.waitForTiles([RED_TILE])]);
  });
}

test("the preview shows the microphone's level, and the device menus stay available in the call", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const participant = await Participant.open(cluster, cluster.joinUrls[0], "red");
  const { page } = participant;
  await page.waitForFunction(() => document.querySelector("#microphone-level").value > 0.3, null, {
    polling: 20,
  });
  await participant.clickButton("Join the call");
  await page.getByText("Waiting for others").waitFor();
  await participant.clickButton("People and chat");
  await page.getByText("Devices").click();
  const getTrackId = () => page.evaluate(() => peerConnection.getSenders()[0].track.id);
  const initialTrackId = await getTrackId();
  await page.selectOption("#microphone-device", { index: 2 });
  await waitUntilPasses(async () => assert.notEqual(await getTrackId(), initialTrackId));
});
