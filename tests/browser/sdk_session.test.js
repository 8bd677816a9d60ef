/* global connect */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

// Runs in the page. Replaces the WebSocket with a node whose messages the test scripts.
function installMockNode() {
  window.node = {
    joins: [],
    roundTripMs: 0,
    onJoin: (socket) => socket.admit(),
    onPing: (socket) => socket.deliver({ type: "pong" }),
    sleep: (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs)),
    join: () => app.join({ url: "ws://node", tokens: ["token"], cameraHeight: 0, hasMicrophone: false }),
  };
  app.events = [];
  RTCPeerConnection.prototype.setRemoteDescription = () => new Promise(() => {});
  window.WebSocket = class {
    static OPEN = 1;
    readyState = 1;

    constructor(url) {
      this.url = url;
      setTimeout(() => this.onopen(), 2 * node.roundTripMs);
    }

    send(text) {
      const message = JSON.parse(text);
      if (message.type === "ping") setTimeout(() => node.onPing(this), node.roundTripMs);
      if (message.type !== "join") return;
      node.socket = this;
      node.joins.push(message);
      setTimeout(() => node.onJoin(this, message), node.roundTripMs);
    }

    deliver(message) {
      this.onmessage?.({ data: JSON.stringify(message) });
    }

    admit(
      nextMessage = { type: "call", participant_count: 1, sources: [], recording: false },
      joinedFields = {},
    ) {
      this.deliver({
        type: "joined",
        identity: "alice",
        sdp: "",
        ice_servers: [],
        resume_token: "resume",
        standbys: [],
        ...joinedFields,
      });
      setTimeout(() => this.deliver(nextMessage));
    }

    close() {}
  };
}

test("the SDK's session", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  const runCase = (name, verify) =>
    context.test(name, async () => {
      await client.evaluate(() => app.room?.disconnect());
      await client.evaluate(installMockNode);
      await verify();
    });

  await runCase("sends no join after disconnect", async () => {
    const outcome = await client.evaluate(async () => {
      const joining = node.join().catch((error) => error.code);
      app.room.disconnect();
      return [await joining, node.joins.length];
    });
    assert.deepEqual(outcome, ["cancelled", 0]);
  });

  await runCase("yields to another client after an abandoned join", async () => {
    const state = await client.evaluate(async () => {
      node.onJoin = (socket) => {
        if (node.joins.length === 1) socket.deliver({ type: "redirect", url: "ws://other" });
        if (node.joins.length === 2) socket.onclose();
        if (node.joins.length > 2) socket.admit();
      };
      await node.join();
      await node.sleep(0);
      node.socket.deliver({ type: "error", code: "conflict", message: "replaced" });
      return app.room.state;
    });
    assert.equal(state, "disconnected");
  });

  await runCase("keeps the events from before the admission for the caller of connect", async () => {
    await client.evaluate(async () => {
      const { play } = HTMLMediaElement.prototype;
      HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException("", "NotAllowedError"));
      node.onJoin = async (socket) => {
        socket.admit({ type: "muted", kinds: ["microphone"] });
        await node.sleep(100);
        socket.deliver({ type: "call", participant_count: 1, sources: [], recording: false });
      };
      app.room = await connect("ws://node", "token");
      for (const name of ["serverMuteChanged", "audioPlaybackBlocked"])
        app.room.on(name, () => app.events.push(name));
      HTMLMediaElement.prototype.play = play;
    });
    await client.waitForEvent("serverMuteChanged");
    await client.waitForEvent("audioPlaybackBlocked");
  });

  await runCase("rejects connect if a removal follows joined", async () => {
    const outcome = await client.evaluate(async () => {
      node.onJoin = (socket) => socket.admit({ type: "error", code: "permission_denied", reason: "removed" });
      return [await node.join().catch((error) => error.reason), app.room.state];
    });
    assert.deepEqual(outcome, ["removed", "new"]);
  });

  await runCase("releases a device that opens during a join without can_publish", async () => {
    for (const opensBeforeAnswer of [false, true]) {
      const trackState = await client.evaluate(async (opensBeforeAnswer) => {
        const stream = new AudioContext().createMediaStreamDestination().stream;
        let grantPermission;
        navigator.mediaDevices.getUserMedia = () => new Promise((resolve) => (grantPermission = resolve));
        const joining = node.join();
        const enabling = app.room.localParticipant.setMicrophoneEnabled(true).catch(() => {});
        const openDevice = () => (grantPermission(stream), enabling);
        node.onJoin = async (socket) => {
          if (opensBeforeAnswer) await openDevice();
          socket.admit(undefined, { access: { can_publish_microphone: false } });
        };
        await joining;
        await openDevice();
        const { readyState } = stream.getTracks()[0];
        app.room.disconnect();
        return readyState;
      }, opensBeforeAnswer);
      assert.equal(trackState, "ended", `opensBeforeAnswer=${opensBeforeAnswer}`);
    }
  });

  await runCase("emits no data message twice", async () => {
    await client.evaluate(async () => {
      await node.join();
      for (const payload of ["a1", "a2", "a1", "a2", "b1"]) {
        const sequence = { sequencer: payload[0], number: Number(payload[1]) };
        node.socket.deliver({ type: "data", sender: { identity: "bob" }, topic: "", payload, sequence });
      }
    });
    await client.waitForEvent("dataReceived b1 bob");
    const events = await client.listEvents("dataReceived");
    assert.deepEqual(
      events.map((event) => event.split(" ")[1]),
      ["a1", "a2", "b1"],
    );
  });

  await runCase("drops a server message whose ID it has received", async () => {
    await client.evaluate(async () => {
      await node.join();
      for (const [index, payload] of ["x", "y", "x", "z"].entries()) {
        const sequence = { sequencer: `s${index}`, number: 1 };
        const message = { sender: {}, from_server: true, message_id: payload, topic: "", payload, sequence };
        node.socket.deliver({ type: "data", ...message });
      }
    });
    await client.waitForEvent("serverDataReceived z");
    const events = await client.listEvents("serverDataReceived");
    assert.deepEqual(
      events.map((event) => event.split(" ")[1]),
      ["x", "y", "z"],
    );
  });

  await runCase("ends a mute that a new join does not repeat", async () => {
    await client.evaluate(async () => {
      await node.join();
      await node.sleep(0);
      node.socket.deliver({ type: "muted", kinds: ["microphone"] });
      node.onJoin = (socket, { resume }) =>
        resume ? socket.deliver({ type: "error", code: "unauthenticated" }) : socket.admit();
      node.socket.onclose();
    });
    await client.waitForEvent("serverMuteChanged microphone false");
  });

  await runCase("keeps a participant who resumes within the grace period", async () => {
    const outcome = await client.evaluate(async () => {
      const participants = [{ participant_id: 2, identity: "bob", sources: [] }];
      await node.join();
      await node.sleep(0);
      node.socket.deliver({ type: "participants", participants });
      await new Promise((resolve) => (app.room.on("reconnected", resolve), node.socket.onclose()));
      node.socket.deliver({ type: "participants", participants: [] });
      await node.sleep(4000);
      const countBeforeResume = app.room.remoteParticipants.size;
      node.socket.deliver({ type: "participants", participants });
      node.socket.deliver({ type: "participants", participants: [] });
      return [countBeforeResume, app.room.remoteParticipants.size];
    });
    assert.deepEqual(outcome, [1, 0]);
  });

  await runCase("detects a silent node in a hidden tab whose timers do not run", async () => {
    await client.evaluate(async () => {
      const { setInterval, setTimeout } = window;
      node.restoreTimers = () => Object.assign(window, { setInterval, setTimeout }) && delete document.hidden;
      Object.defineProperty(document, "hidden", { value: true, configurable: true });
      window.setInterval = () => {};
      await node.join();
      // This also stops the mock node's pongs.
      node.pollCount = 0;
      window.setTimeout = (callback, delayMs) => {
        if (delayMs === 50 && app.room.state === "connected") ++node.pollCount;
      };
    });
    await client.waitForEvent("reconnecting").finally(() => client.evaluate(() => node.restoreTimers()));
    const pollCount = await client.evaluate(() => node.pollCount);
    assert.ok(pollCount > 0 && pollCount <= 40, `pollCount=${pollCount}`);
  });

  await runCase("detects a silent node in a hidden tab without Atomics.waitAsync", async () => {
    const pollCount = await client.evaluate(async () => {
      await node.join();
      const { setTimeout } = window;
      const { waitAsync } = Atomics;
      Object.defineProperty(document, "hidden", { value: true, configurable: true });
      Atomics.waitAsync = undefined;
      let pollCount = 0;
      window.setTimeout = (callback, delayMs, ...rest) => {
        if (delayMs === 50) ++pollCount;
        return setTimeout(callback, Math.max(delayMs, 1000), ...rest);
      };
      node.onPing = () => {};
      await new Promise((resolve) => app.room.on("reconnecting", resolve));
      Atomics.waitAsync = waitAsync;
      window.setTimeout = setTimeout;
      delete document.hidden;
      return pollCount;
    });
    // One poll may precede the silence, the next one pings, and the third finds no answer.
    assert.ok(pollCount <= 3, `pollCount=${pollCount}`);
  });

  await runCase("stays connected and starts a handover with a round trip of 700 ms", async () => {
    await client.evaluate(async () => {
      node.roundTripMs = 700;
      await node.join();
      await node.sleep(4000);
    });
    assert.deepEqual(await client.listEvents("reconnecting"), []);
    await client.evaluate(() => node.socket.deliver({ type: "reconnect", handover_url: "ws://other" }));
    await waitUntilPasses(async () => assert.ok(await client.evaluate(() => node.joins[1]?.resume.standby)));
  });
});

test("a join that a node carries out after the page's next one replaces nobody", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  const outcome = await client.evaluate(
    async (url, token) => {
      const { send } = WebSocket.prototype;
      let abandonedJoin;
      WebSocket.prototype.send = function (text) {
        WebSocket.prototype.send = send;
        abandonedJoin = { url: this.url, text };
        this.close();
      };
      await connect(url, token).catch(() => {});
      const room = await connect(url, token);
      const socket = new WebSocket(abandonedJoin.url);
      socket.onopen = () => socket.send(abandonedJoin.text);
      const replacedConnection = await new Promise((resolve) => {
        socket.onmessage = ({ data }) => JSON.parse(data).code === "conflict" && resolve("abandoned");
        room.on("disconnected", () => resolve("live"));
      });
      return [replacedConnection, room.state, (await room.fetchRoster()).length];
    },
    cluster.getNodeUrl(0),
    cluster.createToken("alice"),
  );
  assert.deepEqual(outcome, ["abandoned", "connected", 1]);
});
