import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const WITHOUT_MEDIA = { cameraHeight: 0, hasMicrophone: false };

test("the example of docs/integrate/sdk.md shows those who joined earlier, and sends the devices", async (context) => {
  const cluster = await Cluster.start(context);
  const earlier = await SdkClient.join(cluster, 1, "earlier");
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  const guide = readFileSync(new URL("../../docs/integrate/sdk.md", import.meta.url), "utf8");
  const example = guide.match(/```ts\nimport .*?\n(.*?)```/s)[1].replace(/http:[^"]*/, cluster.getNodeUrl(0));
  await client.evaluate(`(async (token) => {${example}})("${cluster.createToken("example")}")`);
  await client.page.waitForFunction(() => document.querySelector("video")?.videoHeight === 360);
  await earlier.waitForPictures("example", 180);
});

test("participants, data messages and recording reach every node", async (context) => {
  const cluster = await Cluster.start(context);
  const [alice, bob, carol] = await Promise.all([
    SdkClient.join(cluster, 0, "alice", { ...WITHOUT_MEDIA, tokenOptions: ["--can-record"] }),
    SdkClient.join(cluster, 1, "bob", WITHOUT_MEDIA),
    SdkClient.join(cluster, 2, "carol", WITHOUT_MEDIA),
  ]);
  await alice.waitForRoster(["bob", "carol"]);

  await context.test("a microphone is announced, and its owner becomes the active speaker", async () => {
    await bob.evaluate(() =>
      app.room.localParticipant.setMicrophoneEnabled(true, { noiseSuppression: false }),
    );
    await alice.waitForEvent("microphoneChanged bob");
    await Promise.all([alice, bob].map((client) => client.waitForEvent("activeSpeakerChanged bob")));
  });

  await context.test(
    "a burst above the node's rate limit arrives in order, and a private message only at its recipient",
    async () => {
      await alice.evaluate(() =>
        Promise.all([
          app.room.publishData("secret", { destinationIdentities: ["bob"] }),
          ...Array.from({ length: 150 }, (_, index) => app.room.publishData(`é${index}`, { topic: "count" })),
        ]),
      );
      const expectedEvents = Array.from({ length: 150 }, (_, index) => `dataReceived é${index} alice count`);
      await Promise.all([bob, carol].map((client) => client.waitForEvent(expectedEvents.at(-1))));
      assert.deepEqual(await bob.listEvents("data"), ["dataReceived secret alice", ...expectedEvents]);
      assert.deepEqual(await carol.listEvents("data"), expectedEvents);
      assert.deepEqual(await alice.listEvents("data"), []);
    },
  );

  await context.test("an invalid data message is refused with its cause", async () => {
    await alice.evaluate(() => app.room.publishData("é".repeat(2048)));
    await assert.rejects(
      alice.evaluate(() => app.room.publishData("é".repeat(2049))),
      /4098 bytes, the limit is 4096/,
    );
    await assert.rejects(
      alice.evaluate(() => app.room.publishData("x", { destinationIdentities: [] })),
      /0 entries/,
    );
  });

  await context.test("recording needs the grant", async () => {
    await assert.rejects(
      bob.evaluate(() => app.room.setRecordingEnabled(true)),
      /can_record/,
    );
    await alice.evaluate(() => app.room.setRecordingEnabled(true));
    await bob.waitForEvent("recordingChanged true");
    await assert.rejects(
      bob.evaluate(() => app.room.setRecordingEnabled(false)),
      /can_record/,
    );
    await alice.evaluate(() => app.room.setRecordingEnabled(false));
    await bob.waitForEvent("recordingChanged false");
  });

  await context.test("a second join of an identity ends the first", async () => {
    await SdkClient.join(cluster, 3, "carol", WITHOUT_MEDIA);
    await carol.waitForEvent("disconnected conflict");
    await alice.waitForEvent("participantDisconnected carol");
    await alice.waitForRoster(["bob", "carol"]);
    assert.equal(await alice.evaluate(async () => (await app.room.fetchRoster()).length), 3);
  });
});

test("a hidden element stops its video, and a camera with another format keeps its layers right", async (context) => {
  const cluster = await Cluster.start(context);
  const [sender, viewer] = await Promise.all([
    SdkClient.join(cluster, 0, "sender"),
    SdkClient.join(cluster, 1, "viewer", WITHOUT_MEDIA),
  ]);
  for (const style of ["display: none", "visibility: hidden", "top: 200vh"]) {
    await viewer.waitForPictures("sender", 180);
    const visibleStyle = await viewer.evaluate(() => app.videosByIdentity.sender.style.cssText);
    const setStyle = (text) =>
      viewer.evaluate((text) => void (app.videosByIdentity.sender.style.cssText = text), text);
    await setStyle(visibleStyle + style);
    await waitUntilPasses(async () => {
      const layers = await sender.evaluate(() => app.getStats("outbound-rtp", "video"));
      assert.deepEqual(
        layers.filter((layer) => layer.rid).map((layer) => layer.active),
        // Three of the camera, and two of the screen.
        [false, false, false, false, false],
        style,
      );
    });
    await setStyle(visibleStyle);
  }
  await sender.evaluate(() => app.publishCamera(450));
  await viewer.waitForPictures("sender", 225);
  assert.deepEqual(await viewer.listEvents("participant"), ["participantConnected sender"]);
});

for (const videoCodec of ["h264", "vp9", "av1"]) {
  test(`videoCodec=${videoCodec} is forwarded in the size of the element`, async (context) => {
    const cluster = await Cluster.start(context);
    const [, viewer] = await Promise.all([
      SdkClient.join(cluster, 0, "sender", { videoCodec }),
      SdkClient.join(cluster, 1, "viewer", WITHOUT_MEDIA),
    ]);
    await viewer.waitForPictures("sender", 180);
    await viewer.evaluate(() => app.resizeVideo("sender", 360));
    await viewer.waitForPictures("sender", 360);
    const [mimeType, mode] = await viewer.evaluate(async () => {
      const { codecId } = (await app.getStats("inbound-rtp", "video")).find(
        (entry) => entry.framesDecoded > 0,
      );
      return [
        (await app.room.getStats()).get(codecId).mimeType,
        app.room.remoteParticipants.get("sender").camera.delivery.mode,
      ];
    });
    assert.deepEqual([mimeType.toLowerCase(), mode], [`video/${videoCodec}`, "forward"]);
  });
}

test("without a free encoder, the composite is refused, and then downgraded to a camera", async (context) => {
  const cluster = await Cluster.start(context, ["--encoder-slots=0"]);
  const [sender, viewer] = await Promise.all([
    SdkClient.join(cluster, 0, "sender"),
    SdkClient.join(cluster, 1, "viewer", WITHOUT_MEDIA),
  ]);
  for (const client of [sender, viewer])
    await client.evaluate(() => app.showTrack(app.room.composite, "composite", 360));
  await sender.waitForEvent("trackRefused composite encoder_budget_exhausted");
  // A camera that the viewer already receives is no substitute.
  await viewer.waitForEvent("trackRefused composite encoder_budget_exhausted");
  await viewer.evaluate(() => app.videosByIdentity.sender.remove());
  await viewer.waitForEvent("trackDowngraded composite encoder_budget_exhausted");
  await viewer.waitForPictures("composite");
});

test("a viewer of the composite learns which tile is late", async (context) => {
  const cluster = await Cluster.start(context);
  const [sender, viewer] = await Promise.all([
    SdkClient.join(cluster, 0, "sender"),
    SdkClient.join(cluster, 1, "viewer", WITHOUT_MEDIA),
  ]);
  await viewer.evaluate(() => app.showTrack(app.room.composite, "composite", 720));
  await viewer.waitForPictures("composite");
  await sender.evaluate(() => app.room.localParticipant.camera.mediaStreamTrack.stop());
  await waitUntilPasses(async () =>
    assert.equal((await viewer.listEvents("lateTiles")).at(-1), "lateTilesChanged sender"),
  );
});

test("the SDK fetches a new token when the cluster refuses its resume token", async (context) => {
  const cluster = await Cluster.start(context);
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  // The first join that resumes carries a damaged token, which a node treats like an expired one.
  await client.evaluate(() => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (text) {
      send.call(this, text.replace('"token":"resume1.', '"token":"resume1.A'));
    };
  });
  await client.join(
    [cluster.createToken("alice", "--name=First"), cluster.createToken("alice", "--name=Second")],
    WITHOUT_MEDIA,
  );
  cluster.signalNode(0, "SIGKILL");
  await client.waitForEvent("reconnected");
  assert.equal(await client.evaluate(() => app.room.localParticipant.name), "Second");
  await client.waitForRoster([]);
});
