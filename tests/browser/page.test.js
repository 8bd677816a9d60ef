// What the meeting page tells a person when something is wrong, missing or does not fit.

/* global connect, rooms */

import assert from "node:assert/strict";
import { test } from "node:test";

import { PRIVATE_IP, runShell } from "../network/test_network.js";
import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const createUrl = (cluster, identity, ...options) =>
  `${cluster.getNodeUrl(0)}/#token=${cluster.createToken(identity, ...options)}`;

const countRejoinButtons = (page) => page.locator("#rejoin:visible").count();

test("an invalid link says so, and opens no device", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const participant = await Participant.open(cluster, cluster.joinUrls[0].slice(0, -4), "red");
  const { page } = participant;
  await page.getByText("This link is invalid or has expired").waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /signature|token/);
  assert.deepEqual([await participant.listOpenedDevices(), await countRejoinButtons(page)], [[], 0]);
  await participant.saveScreenshots("invalid_link");
});

test("a watch-only link joins and watches, on the page and with connect", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  await Participant.join(cluster, cluster.joinUrls[0], "red");
  const viewer = await Participant.open(cluster, createUrl(cluster, "viewer", "--no-publish"), "blue");
  await viewer.page.getByText("you watch and listen").waitFor();
  await viewer.saveScreenshots("watch_only_lobby");
  await viewer.clickButton("Join the call");
  await viewer.waitForMedia();
  assert.deepEqual(await viewer.listOpenedDevices(), []);
  assert.equal(await viewer.page.locator("#camera:visible, #microphone:visible, #screen:visible").count(), 0);
  await viewer.saveScreenshots("watch_only");

  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  const code = await client.evaluate(
    async (url, token) => {
      const { localParticipant } = await connect(url, token);
      return localParticipant.setCameraEnabled(true).catch((error) => error.code);
    },
    cluster.getNodeUrl(0),
    cluster.createToken("application", "--no-publish"),
  );
  assert.equal(code, "permission_denied");
});

test("the lobby says that the call is recorded, and a reload keeps the choice of devices", async (context) => {
  const cluster = await Cluster.start(context);
  const guest = await Participant.open(cluster, cluster.joinUrls[1], "blue");
  const { page } = guest;
  await page.selectOption("#microphone-device", { index: 2 });
  const deviceId = await page.inputValue("#microphone-device");
  await page.locator("#camera[aria-pressed=true]").click();
  await page.reload();
  await waitUntilPasses(async () => assert.equal(await page.inputValue("#microphone-device"), deviceId));
  assert.deepEqual(await guest.listOpenedDevices(), [{ audio: { deviceId: { exact: deviceId } } }]);

  const host = await Participant.join(cluster, cluster.joinUrls[0], "red");
  await host.clickButton("Record");
  await page.getByText("This call is being recorded.").waitFor();
  await guest.saveScreenshots("lobby");
  await page.setViewportSize({ width: 667, height: 320 });
  await guest.verifyControlsAreReachable();
  await guest.clickButton("Join the call");
  await guest.waitForNodeId();
  await guest.verifyControlsAreReachable();
});

test("the page says that media cannot connect, until it does", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  runShell(
    "nft 'table ip firewall { chain input { type filter hook input priority 0; th dport 20001 drop; }; }'",
  );
  const removeFirewall = () => runShell("nft delete table ip firewall 2>/dev/null || true");
  context.after(removeFirewall);
  const participant = await Participant.join(cluster, cluster.joinUrls[0], "red");
  await participant.page.getByText("Audio and video cannot connect").waitFor();
  assert.doesNotMatch(await participant.page.locator("#status").textContent(), /Connected/);
  await participant.saveScreenshots("no_media");
  removeFirewall();
  await participant.waitForNodeId();
  assert.equal(await participant.page.locator("#warning:visible").count(), 0);
});

test("every screen share and every camera can be seen", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const viewer = await Participant.join(cluster, cluster.joinUrls[0], "red");
  const { page } = viewer;
  const others = await SdkClient.open(cluster, cluster.getNodeUrl(0), "chromium", {
    args: ["--webrtc-ip-handling-policy=default_public_interface_only"],
  });
  const names = [..."ABCDEFGHI"].map((letter) => `Person ${letter}`).concat("דנה (Q3)!");
  const tokens = names.map((name, index) => cluster.createToken(`other-${index}`, `--name=${name}`));
  await others.evaluate(
    async (url, tokens) => {
      window.rooms = [];
      for (const token of tokens) {
        await app.join({ url, tokens: [token], cameraHeight: 180, hasMicrophone: false, maxVideoTracks: 0 });
        rooms.push(app.room);
      }
    },
    cluster.getNodeUrl(0),
    tokens,
  );
  const waitForCaptions = (expectedCount) =>
    waitUntilPasses(async () => {
      const captions = await page.locator("figure.has-video:not(.local) figcaption").allInnerTexts();
      assert.equal(captions.length, expectedCount);
      return captions;
    });
  await page.getByText("Page 1 of 2, 2 not shown").waitFor();
  const firstPage = await waitForCaptions(8);
  await viewer.saveScreenshots("paging");
  await viewer.clickButton("Next page");
  assert.deepEqual([...firstPage, ...(await waitForCaptions(2))].sort(), [...names].sort());
  await viewer.clickButton("Next page");

  await others.evaluate(() =>
    rooms.slice(0, 2).forEach((room) => Object.assign(app, { room }).shareSlides()),
  );
  const getWidths = () =>
    waitUntilPasses(async () => {
      const widths = await page
        .locator("figure.screen video")
        .evaluateAll((videos) => videos.map((video) => video.videoWidth && video.clientWidth));
      assert.equal(widths.filter(Boolean).length, 2);
      return widths;
    });
  const widths = await getWidths();
  await viewer.saveScreenshots("two_screens");
  await viewer.clickButton("Enlarge this screen");
  assert.deepEqual(await getWidths(), [...widths].reverse());
});

test("the chat says what happened to each message", async (context) => {
  const cluster = await Cluster.start(context);
  const [red, blue] = [
    await Participant.join(cluster, cluster.joinUrls[0], "red"),
    await Participant.join(cluster, cluster.joinUrls[1], "blue"),
  ];
  await Promise.all([red.waitForMedia(), blue.waitForMedia()]);
  await red.clickButton("People and chat");
  const input = red.page.getByLabel("Message");
  const sendMessage = (text) => input.fill(text).then(() => input.press("Enter"));
  const longText = "word ".repeat(700).trim();
  await sendMessage(longText);
  await sendMessage("x".repeat(5000));
  await red.page.getByText("This message is too long").waitFor();
  assert.equal((await input.inputValue()).length, 5000);

  // The connection closes after the message and before its answer.
  await red.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (text) {
      send.call(this, text);
      if (!text.includes('"type":"data"')) return;
      WebSocket.prototype.send = send;
      this.onmessage = null;
      this.close();
    };
  });
  await sendMessage("שלום, עולם!");
  await red.page.getByText("Not confirmed").waitFor();
  await red.saveScreenshots("chat");
  await red.clickButton("Send again");
  await red.page.locator("#messages small").waitFor({ state: "detached" });
  assert.equal(await red.page.locator("#error").textContent(), "");

  await blue.page.locator("#messages p").nth(2).waitFor({ state: "attached" });
  await blue.clickButton("People and chat");
  assert.equal(await blue.page.locator("#messages p").first().textContent(), longText);
  const newest = await blue.page
    .locator("#messages p")
    .last()
    .evaluate((element) => ({
      direction: getComputedStyle(element).direction,
      isVisible:
        element.getBoundingClientRect().bottom <= element.closest("ul").getBoundingClientRect().bottom + 1,
    }));
  assert.deepEqual(newest, { direction: "rtl", isVisible: true });
});

test("Rejoin works without the link's node, and is not offered after a removal", async (context) => {
  const cluster = await Cluster.start(context);
  const url = createUrl(cluster, "guest");
  const guest = await Participant.join(cluster, url, "red");
  const { page } = guest;
  const second = await Participant.join(cluster, url, "blue");
  await page.getByText("This link was opened in another window").waitFor();
  await guest.saveScreenshots("other_window");
  await second.page.close();

  cluster.signalNode(0, "SIGKILL");
  await guest.clickButton("Join here instead");
  await guest.clickButton("Join the call");
  await guest.waitForNodeId(0);
  await guest.clickButton("Leave");
  await guest.clickButton("Rejoin");
  await guest.clickButton("Join the call");
  await guest.waitForNodeId(0);
  await waitUntilPasses(() =>
    cluster.fetchApi("/v1/calls/demo/participants/guest/remove", cluster.getNodeUrl(1), "POST"),
  );
  await page.getByText("The host has removed you from the call").waitFor();
  assert.doesNotMatch(await page.locator("body").innerText(), /You have left/);
  assert.equal(await countRejoinButtons(page), 0);
  await guest.saveScreenshots("removed");
});

test("the page says when the recording is not being saved", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const host = await Participant.join(cluster, cluster.joinUrls[0], "red");
  const notice = host.page.getByText("The recording is not being saved");
  await host.clickButton("Record");
  await host.page.getByText("Recording", { exact: true }).waitFor();
  await notice.waitFor({ state: "hidden" });
  // A segment needs three nodes.
  cluster.signalNode(2, "SIGSTOP");
  await notice.waitFor();
  await host.saveScreenshots("recording_fault");
  cluster.signalNode(2, "SIGCONT");
  await notice.waitFor({ state: "hidden" });
});

test("the page says that the service is full, and joins once it is not", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  // Answers each join as a full node does.
  await guest.page.evaluate(() => {
    const { send } = WebSocket.prototype;
    const data = JSON.stringify({
      type: "error",
      code: "unavailable",
      message: "full",
      retry_after_ms: 2000,
    });
    window.admitJoins = () => (WebSocket.prototype.send = send);
    WebSocket.prototype.send = function (text) {
      if (text.includes('"type":"join"')) this.dispatchEvent(new MessageEvent("message", { data }));
      else send.call(this, text);
    };
  });
  await guest.clickButton("Join the call");
  const notice = guest.page.getByText("The service is full");
  await notice.waitFor();
  await guest.saveScreenshots("full");
  // The lobby's next check of the link must not remove the notice.
  for (let count = 0; count < 30; ++count) {
    assert.ok(await notice.isVisible());
    await guest.page.waitForTimeout(200);
  }
  await guest.page.evaluate(() => window.admitJoins());
  await guest.waitForNodeId();
  assert.equal(await notice.count(), 0);
});

test("Firefox sees and hears Chromium on the page, and is seen and heard", async (context) => {
  const cluster = await Cluster.start(context, [`--ip=${PRIVATE_IP}`]);
  const chromium = await Participant.join(cluster, cluster.joinUrls[0], "red", { args: [] });
  const firefox = await Participant.joinWithFirefox(cluster, cluster.joinUrls[1]);
  await Promise.all([chromium.waitForMedia(), firefox.waitForMedia()]);
  await waitUntilPasses(async () => {
    const tiles = await firefox.listTiles();
    assert.deepEqual(
      tiles.map(({ caption, color }) => [caption, color]),
      [["guest-1", "red"]],
    );
  });
});

test("Firefox says why it cannot use a cluster on loopback", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const { page } = await Participant.joinWithFirefox(cluster, cluster.joinUrls[0]);
  await waitUntilPasses(async () =>
    assert.match(await page.evaluate(() => document.body.innerText), /Firefox does not use loopback/),
  );
});
