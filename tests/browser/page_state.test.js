// The meeting page shows the true state of its devices, its chat messages and its call.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

// Runs in the page. Each `getUserMedia` waits for the test, as for a permission prompt.
function delayDevices() {
  window.prompts = [];
  navigator.mediaDevices.getUserMedia = () =>
    new Promise((resolve, reject) => window.prompts.push({ resolve, reject }));
}

test("the page's devices", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  const { page } = guest;
  const reloadLobby = async () => {
    await page.reload();
    await page.locator("#join").waitFor();
  };
  const runCase = (name, isEnabled, verify) =>
    context.test(name, async () => {
      await page.evaluate((isEnabled) => {
        sessionStorage.clear();
        for (const kind of ["microphone", "camera"])
          localStorage.setItem(kind, JSON.stringify({ isEnabled }));
      }, isEnabled);
      await reloadLobby();
      await verify();
    });

  await runCase("a second click turns off a device that is opening", false, async () => {
    await page.evaluate(delayDevices);
    await page.dblclick("#microphone");
    const trackStates = await page.evaluate(async () => {
      const audioContext = new AudioContext();
      const streams = window.prompts.map(() => audioContext.createMediaStreamDestination().stream);
      window.prompts.forEach(({ resolve }, index) => resolve(streams[index]));
      await new Promise((resolve) => setTimeout(resolve));
      return streams.map((stream) => stream.getTracks()[0].readyState);
    });
    assert.deepEqual(trackStates, ["ended"]);
    assert.equal(await page.getAttribute("#microphone", "aria-pressed"), "false");
  });

  await runCase("the errors of two devices are both shown", false, async () => {
    await page.evaluate(delayDevices);
    await page.click("#microphone");
    await page.click("#camera");
    await page.evaluate(() => window.prompts.forEach(({ reject }) => reject(new Error("denied"))));
    assert.match(await page.textContent("#error"), /microphone: denied\n.*camera: denied/);
  });

  await runCase("another tab's choice does not turn a device on", false, async () => {
    const [otherPage] = await Promise.all([
      page.context().waitForEvent("page"),
      page.evaluate(() => window.open(location.href, "", "noopener")),
    ]);
    await otherPage.locator("#join").waitFor();
    await otherPage.click("#microphone[aria-pressed=false]");
    await page.waitForFunction(() => JSON.parse(localStorage.microphone).isEnabled, null, { polling: 50 });
    await otherPage.close();
    await reloadLobby();
    assert.deepEqual(await guest.listOpenedDevices(), []);
  });

  await runCase("a host's mute names each device, and outlasts an unmute and a reload", true, async () => {
    const changeMutes = (command) => {
      for (const kind of ["microphone", "camera"])
        cluster.runCommand("participant", command, "demo", "guest-1", `--kind=${kind}`);
    };
    await guest.clickButton("Join the call");
    await guest.waitForNodeId();
    changeMutes("mute");
    await page.locator("#camera:disabled").waitFor();
    await guest.clickButton("People and chat");
    const textDuringMute = await page.innerText("body");
    changeMutes("unmute");
    await page.locator("#camera:enabled").waitFor();
    await reloadLobby();
    assert.deepEqual(await guest.listOpenedDevices(), []);
    assert.match(textDuringMute, /The host has muted your microphone and camera\./);
  });
});

test("the chat names the recipient who missed a message, and sends it again to that one", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const [sender, reached, missed] = await Promise.all(
    ["sender", "reached", "missed"].map((identity) =>
      Participant.open(
        cluster,
        `${cluster.getNodeUrl(0)}/#token=${cluster.createToken(identity, "--no-publish")}`,
        "red",
      ),
    ),
  );
  // The first data message is lost, as on a connection that fails.
  await missed.page.evaluate(() => {
    const { parse } = JSON;
    JSON.parse = (text) => {
      const message = parse(text);
      if (message?.type !== "data") return message;
      JSON.parse = parse;
      return { type: "pong" };
    };
  });
  for (const participant of [sender, reached, missed]) await participant.clickButton("Join the call");
  await sender.clickButton("People and chat");
  await sender.page.locator("#people li").nth(2).waitFor();
  const sendMessage = async (text) => {
    await sender.page.getByLabel("Message").fill(text);
    await sender.page.keyboard.press("Enter");
  };
  await sendMessage("first");
  await sender.page.getByText("No receipt from missed.").waitFor();
  await sender.clickButton("Send again");
  await sendMessage("second");
  for (const { page } of [reached, missed])
    await waitUntilPasses(async () =>
      assert.deepEqual(await page.locator("#messages p").allTextContents(), ["first", "second"]),
    );
  await waitUntilPasses(async () => assert.equal(await sender.page.locator("#messages small").count(), 0));
});

test("the lobby reports an unknown recording state, and outlasts the drain of its node", async (context) => {
  const cluster = await Cluster.start(context);
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  const { page } = guest;
  await page.locator("#join").waitFor();
  // Every node refuses the preview.
  await page.evaluate(() => {
    const { send } = WebSocket.prototype;
    const data = JSON.stringify({ type: "error", code: "unavailable", message: "no controller" });
    window.answerPreviews = () => (WebSocket.prototype.send = send);
    WebSocket.prototype.send = function () {
      this.dispatchEvent(new MessageEvent("message", { data }));
    };
  });
  const notice = page.getByText("It is unknown whether this call is recorded.");
  await notice.waitFor();

  const serverArguments = ["--server", cluster.getNodeUrl(1), "--key-file", "ronde-data/keys.toml"];
  cluster.runCommand("node", "drain", "0", ...serverArguments);
  await waitUntilPasses(() => assert.rejects(fetch(`${cluster.getNodeUrl(0)}/healthz`)));
  await waitUntilPasses(() => cluster.runCommand("recording", "start", "demo", ...serverArguments));
  await page.evaluate(() => window.answerPreviews());
  await page.getByText("This call is being recorded.").waitFor();
  assert.equal(await notice.isVisible(), false);
  await guest.clickButton("Join the call");
  await guest.waitForNodeId(0);
});

test("the lobby opens and joins while the recording state is unknown", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  // The node answers as it does without etcd.
  await guest.page.addInitScript(() => {
    const { parse } = JSON;
    JSON.parse = (text) => {
      const message = parse(text);
      return message?.type === "preview" ? { ...message, recording: true, is_complete: false } : message;
    };
  });
  await guest.page.reload();
  await guest.page.getByText("It is unknown whether this call is recorded.").waitFor();
  assert.equal(await guest.page.locator("#recording:visible, #lobby-recording:visible").count(), 0);
  await guest.clickButton("Join the call");
  await guest.waitForNodeId();
});

test("the lobby keeps refreshing after a failed admission", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  const { page } = guest;
  // The node answers the join, and the admission times out, as it does without a controller.
  await page.evaluate(() => {
    const { parse } = JSON;
    JSON.parse = (text) => {
      const message = parse(text);
      return ["call", "participants", "participant_changes"].includes(message?.type)
        ? { type: "pong" }
        : message;
    };
  });
  await guest.clickButton("Join the call");
  await page.getByText("Cannot join").waitFor({ timeout: 60_000 });
  cluster.runCommand("recording", "start", "demo");
  await page.getByText("This call is being recorded.").waitFor();
});
