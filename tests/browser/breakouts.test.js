// A main call with its breakouts and its waiting room, on the meeting page and in the SDK.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

test("breakouts and the waiting room", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const nodeUrl = cluster.getNodeUrl(0);
  let callId = "";
  let callCount = 0;
  /** Each case has its own call. */
  const runCase = (name, run) => {
    callId = `meeting-${++callCount}`;
    return context.test(name, run);
  };
  const getBreakoutId = () => `${callId}.breakout-1`;
  const createToken = (identity, role, name = identity) =>
    cluster.runCommand(
      "token",
      "create",
      `--call=${callId}`,
      `--identity=${identity}`,
      `--role=${role}`,
      `--name=${name}`,
    );
  const listIdentities = async (id) => {
    const response = await cluster.fetchApi(`/v1/calls/${id}/participants`);
    return (await response.json()).participants.map(({ identity }) => identity).sort();
  };

  const [host, guest, hostClient, guestClient] = await Promise.all([
    Participant.open(cluster, `${nodeUrl}/page.css`, "red"),
    Participant.open(cluster, `${nodeUrl}/page.css`, "blue"),
    SdkClient.open(cluster, nodeUrl),
    SdkClient.open(cluster, nodeUrl),
  ]);

  const connectClients = async () => {
    for (const [client, identity, role] of [
      [hostClient, "hana", "moderator"],
      [guestClient, "gus", "guest"],
    ]) {
      await client.evaluate(() => {
        app.room?.disconnect();
        app.events = [];
      });
      await client.join([createToken(identity, role)], { cameraHeight: 0, hasMicrophone: false });
    }
  };
  const moveGuest = () =>
    hostClient.evaluate((id) => app.room.moderation.moveParticipants([["gus", id]]), getBreakoutId());
  const waitForCall = (client, id) =>
    waitUntilPasses(async () => assert.equal(await client.evaluate(() => app.room.callId), id));

  await runCase("a removal from the main call disconnects a guest in a breakout", async () => {
    await connectClients();
    await moveGuest();
    await waitForCall(guestClient, getBreakoutId());
    await hostClient.evaluate(() => app.room.moderation.removeParticipant("gus"));
    assert.deepEqual(await listIdentities(getBreakoutId()), []);
    await guestClient.waitForEvent("disconnected removed");
  });

  await runCase("the end of the main call disconnects its breakouts", async () => {
    await connectClients();
    await moveGuest();
    await waitForCall(guestClient, getBreakoutId());
    cluster.runCommand("call", "end", callId);
    assert.deepEqual(await listIdentities(getBreakoutId()), []);
    await guestClient.waitForEvent("disconnected call_ended");
  });

  await runCase("a recording outlasts a visit of everybody to a breakout", async () => {
    await connectClients();
    const recordingId = cluster.runCommand("recording", "start", callId);
    await hostClient.evaluate(
      (id) => app.room.moderation.moveParticipants(["gus", "hana"].map((identity) => [identity, id])),
      getBreakoutId(),
    );
    await waitForCall(hostClient, getBreakoutId());
    // A later meeting in another call ends by the timeout that would have stopped this recording.
    const otherId = cluster.runCommand("recording", "start", `${callId}-other`);
    await guestClient.evaluate(() => app.room.disconnect());
    await guestClient.join(
      [cluster.runCommand("token", "create", `--call=${callId}-other`, "--identity=gus")],
      {
        cameraHeight: 0,
        hasMicrophone: false,
      },
    );
    await guestClient.evaluate(() => app.room.disconnect());
    const getState = async (id) => (await (await cluster.fetchApi(`/v1/recordings/${id}`)).json()).state;
    await waitUntilPasses(async () => assert.equal(await getState(otherId), "stopped"));

    await hostClient.evaluate((id) => app.room.moderation.moveParticipants([["hana", id]]), callId);
    await waitForCall(hostClient, callId);
    assert.equal(await getState(recordingId), "recording");
    await waitUntilPasses(async () => assert.ok(await hostClient.evaluate(() => app.room.isRecording)));
  });

  await runCase("endCall resolves, and so does its repetition", async () => {
    await connectClients();
    await hostClient.evaluate(() => app.room.moderation.endCall());
    await hostClient.waitForEvent("disconnected call_ended");
    await hostClient.evaluate(() => app.room.moderation.endCall());
  });

  await runCase("a room that the host has disconnected opens no device", async () => {
    await connectClients();
    await hostClient.evaluate(() => app.room.moderation.removeParticipant("gus"));
    await guestClient.waitForEvent("disconnected removed");
    const outcome = await guestClient.evaluate(async () => {
      const code = await app.room.localParticipant.setCameraEnabled(true).catch((error) => error.code);
      return [code, app.room.localParticipant.isCameraEnabled];
    });
    assert.deepEqual(outcome, ["unavailable", false]);
  });

  await runCase("a move to a breakout that has ended is rejected", async () => {
    await connectClients();
    cluster.runCommand("call", "end", getBreakoutId());
    const outcome = await hostClient.evaluate(
      (id) => app.room.moderation.moveParticipants([["gus", id]]).catch(({ code, reason }) => [code, reason]),
      getBreakoutId(),
    );
    assert.deepEqual(outcome, ["conflict", "call_ended"]);
  });

  await runCase("the queued messages of a breakout do not arrive in the main call", async () => {
    await connectClients();
    await moveGuest();
    await waitForCall(guestClient, getBreakoutId());
    await guestClient.evaluate(() => {
      app.outcomes = Promise.allSettled(Array.from({ length: 250 }, () => app.room.publishData("private")));
    });
    await hostClient.evaluate(() => app.room.moderation.closeBreakouts());
    await waitForCall(guestClient, callId);
    await guestClient.evaluate(() => app.outcomes.then(() => app.room.publishData("public")));
    await waitUntilPasses(async () => assert.match((await hostClient.listEvents("data")).join(), /public/));
    assert.equal((await hostClient.listEvents("data")).length, 1);
  });

  const openLobby = async ({ page }, identity, role, name) => {
    await page.goto(`${nodeUrl}/page.css`);
    await page.goto(`${nodeUrl}/#token=${createToken(identity, role, name)}`);
  };
  const joinCall = async (participant, identity, role, name) => {
    await openLobby(participant, identity, role, name);
    await participant.clickButton("Join the call");
    await participant.clickButton("People and chat");
    if (role === "moderator") await participant.page.getByText("Host controls").click();
  };
  const waitForText = ({ page }, text) => page.getByText(text).filter({ visible: true }).first().waitFor();
  const selectAction = (label) => host.page.getByLabel("Actions for Gus").selectOption(label);
  const openBreakout = async () => {
    await host.page.getByLabel("Actions for Gus").waitFor();
    await host.page.locator("#breakout-count").fill("1");
    await host.clickButton("Open");
    await waitForText(guest, "1 in breakout 1");
  };
  const startBreakout = async () => {
    await Promise.all([joinCall(host, "Hana", "moderator"), joinCall(guest, "Gus", "guest")]);
    await openBreakout();
  };
  const visitBreakout = async () => {
    await host.clickButton("Join");
    await waitForText(host, "2 in breakout 1");
  };
  const setBarriers = (...options) => cluster.runCommand("call", "update", callId, ...options);

  await runCase("a guest who is removed in a breakout stays removed after a reload", async () => {
    await startBreakout();
    await visitBreakout();
    await selectAction("Remove from the call");
    await waitForText(guest, "The host has removed you");
    // The host's request is answered after the guest's eviction.
    await waitUntilPasses(async () =>
      assert.deepEqual((await (await cluster.fetchApi(`/v1/calls/${callId}`)).json()).moves.length, 1),
    );
    await guest.page.reload();
    await waitForText(guest, "The host has removed you");
  });

  await runCase("rights that were granted in a breakout and then withdrawn stay withdrawn", async () => {
    await startBreakout();
    cluster.runCommand("participant", "update", getBreakoutId(), "Gus", "--is-moderator=true");
    await host.clickButton("Close all");
    await selectAction("Withdraw host rights");
    await guest.page.locator("#host").waitFor({ state: "hidden" });
    await waitForText(host, /^Gus( \(muted\))?$/);
    await openBreakout();
    assert.ok(await guest.page.locator("#host").isHidden());
  });

  await runCase("a visiting host has a way back, and finds whom it has sent to wait", async () => {
    await startBreakout();
    await visitBreakout();
    assert.ok(await host.page.getByLabel("Lock the call").isHidden());
    await selectAction("Send to the waiting room");
    await host.clickButton("Return to the main call");
    await waitForText(host, "1 waiting");
    await waitForText(guest, "You are in the waiting room");
  });

  await runCase("a move is announced, and takes neither the chat nor a draft along", async () => {
    await startBreakout();
    const input = guest.page.getByLabel("Message");
    await input.fill("sent in the breakout");
    await input.press("Enter");
    await input.fill("typed in the breakout");
    await host.clickButton("Close all");
    await waitForText(guest, "2 in the call");
    assert.equal(await input.inputValue(), "");
    await waitForText(guest, "You are now in the main call");
    await waitForText(guest, "Not sent, because you were moved: typed in the breakout");
    assert.equal(await guest.page.locator("#messages li").count(), 0);
  });

  await runCase("a participant's menu runs no action for a key, and outlasts a mute", async () => {
    await Promise.all([joinCall(host, "Hana", "moderator"), joinCall(guest, "Gus", "guest")]);
    await waitForText(host, /^Gus$/);
    const menu = await host.page.getByLabel("Actions for Gus").elementHandle();
    await menu.evaluate((element) => element.addEventListener("change", () => (window.hasAction = true)));
    for (const key of ["End", "Escape", "ArrowDown", "Escape"]) await menu.press(key);
    assert.equal(await host.page.evaluate(() => window.hasAction), undefined);
    await guest.clickButton("Microphone");
    await waitForText(host, "Gus (muted)");
    assert.ok(await menu.evaluate((element) => element.isConnected));
    await guest.clickButton("Microphone");
  });

  await runCase("a host ends the spotlight of a guest without video, and readmits a guest", async () => {
    await Promise.all([joinCall(host, "Hana", "moderator"), joinCall(guest, "Gus", "guest")]);
    const listPins = async () =>
      (await (await cluster.fetchApi(`/v1/calls/${callId}`)).json()).pinned_identities;
    await guest.clickButton("Camera");
    await host.page.locator("figure:not(.has-video)", { hasText: "Gus" }).waitFor();
    for (const label of ["End the spotlight", "Remove from the call"]) {
      await selectAction("Spotlight for everybody");
      await waitForText(host, /^Gus.*\(pinned\)$/);
      await selectAction(label);
      await waitUntilPasses(async () => assert.deepEqual(await listPins(), []));
    }
    await host.clickButton("Readmit");
    await host.page.locator("#removed").waitFor({ state: "hidden" });
    await joinCall(guest, "Gus", "guest");
    await waitForText(guest, "2 in the call");
    await guest.clickButton("Camera");
  });

  await runCase("the page uses names, and says why a guest cannot chat or enter", async () => {
    await Promise.all([joinCall(host, "Hana", "moderator"), joinCall(guest, "user-7", "guest", "You")]);
    await host.page.locator("figcaption", { hasText: "You (another participant)" }).waitFor();
    const updateGuest = (option) => cluster.runCommand("participant", "update", callId, "user-7", option);
    updateGuest("--can-publish-data=false");
    await guest.page.getByPlaceholder("You may not write in this chat").waitFor();
    await host.page.locator("#breakout-count").fill("1");
    await host.clickButton("Open");
    await waitForText(host, "1: You");
    updateGuest("--is-waiting=true");
    await waitForText(guest, "You are in the waiting room");
    await host.clickButton("Remove");
    await waitForText(guest, "The host has not let you in");
  });

  await runCase("the join button and the chat's input are reachable on a small phone", async () => {
    const { page } = host;
    const originalSize = page.viewportSize();
    await page.setViewportSize({ width: 320, height: 568 });
    const verifyReachable = (id) =>
      waitUntilPasses(async () => {
        const topIds = await page.locator(`#${id}`).evaluate((control) => {
          const { left, width, bottom } = control.getBoundingClientRect();
          return [0.4, 0.6].map((share) => document.elementFromPoint(left + share * width, bottom - 4)?.id);
        });
        assert.deepEqual(topIds, [id, id]);
      });
    await page.addInitScript(() => {
      navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("", "NotAllowedError"));
    });
    await openLobby(host, "Hana", "moderator");
    await waitForText(host, "Cannot use the camera");
    await verifyReachable("join");
    await joinCall(host, "Hana", "moderator");
    await page.getByText("Devices", { exact: true }).click();
    await verifyReachable("chat-text");
    await host.saveScreenshots("host_without_devices");
    await page.setViewportSize(originalSize);
  });

  await runCase("the lobby and the waiting room announce a recording", async () => {
    setBarriers("--has-waiting-room=true");
    await joinCall(guest, "Gus", "guest");
    await waitForText(guest, "You are in the waiting room");
    cluster.runCommand("recording", "start", callId);
    await waitForText(guest, "lets you in. This call is being recorded.");

    callId = `${callId}-moved`;
    cluster.runCommand("participant", "move", callId, "Gus", getBreakoutId());
    cluster.runCommand("recording", "start", getBreakoutId());
    await openLobby(guest, "Gus", "guest");
    await guest.page.locator("#lobby-recording").waitFor();
  });

  await runCase("the lobby reports a lock, which a waiting guest's reload passes", async () => {
    setBarriers("--has-waiting-room=true");
    await joinCall(guest, "Gus", "guest");
    await waitForText(guest, "You are in the waiting room");
    setBarriers("--is-locked=true");
    await openLobby(host, "Late", "guest");
    await waitForText(host, "The call is locked");
    await guest.page.reload();
    await guest.clickButton("Join the call");
    await waitForText(guest, "You are in the waiting room");
  });
});

test("a handover holds no roster for a participant who is sent to the waiting room", async () => {
  const path = fileURLToPath(new URL("../../web/sdk/src/handover.ts", import.meta.url));
  const script = execFileSync("esbuild", [path, "--bundle", "--format=esm"], { encoding: "utf8" });
  const { Handover } = await import(`data:text/javascript,${encodeURIComponent(script)}`);
  let receiveMessage;
  const handover = new Handover({ setHandlers: (onMessage) => (receiveMessage = onMessage) }, {});
  const access = { type: "access", access: { is_waiting: true } };
  for (const message of [{ type: "participants" }, { type: "call" }, access]) receiveMessage(message);
  assert.deepEqual(handover.heldMessages, [access]);
});
