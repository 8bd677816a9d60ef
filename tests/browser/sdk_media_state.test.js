import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { runShell } from "../network/test_network.js";
import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const WITHOUT_DEVICES = { cameraHeight: 0, hasMicrophone: false };
// Longer than the node waits for a keyframe before it replays a screen's last picture.
const REPLAY_WAIT_MS = 4000;

test("a later guest gets nothing of a screen that publishTrack has replaced", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const [presenter, viewer] = await Promise.all(
    ["presenter", "viewer"].map((identity) => SdkClient.join(cluster, 0, identity, WITHOUT_DEVICES)),
  );
  await presenter.evaluate(() => app.shareSlides(640, 360));
  await viewer.waitForPictures("presenter:screen");

  // This track has no frames.
  await presenter.evaluate(() =>
    app.room.localParticipant.publishTrack("screen", new MediaStreamTrackGenerator({ kind: "video" })),
  );
  const guest = await SdkClient.join(cluster, 0, "guest", WITHOUT_DEVICES);
  await guest.waitForEvent("trackPublished presenter presenter");
  await setTimeout(REPLAY_WAIT_MS);
  assert.equal(await guest.sumStats("video", "framesReceived"), 0);

  await presenter.evaluate(() => (app.shareSlides(640, 360), app.slides.showNextSlide()));
  for (const client of [viewer, guest])
    await waitUntilPasses(async () =>
      assert.equal((await client.listPictures("presenter:screen")).at(-1).number, 2),
    );
});

test("isMediaConnected follows a block of the media port", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1", "--ip=10.0.0.2"]);
  const clients = await Promise.all(
    ["chromium", "firefox"].map((browserName) =>
      SdkClient.join(cluster, 0, browserName, { browserName, cameraHeight: 0 }),
    ),
  );
  const runOnAll = (...evaluateArguments) =>
    Promise.all(clients.map((client) => client.evaluate(...evaluateArguments)));
  const waitForMediaState = (isConnected) =>
    waitUntilPasses(async () =>
      assert.deepEqual(await runOnAll(() => app.room.isMediaConnected), [isConnected, isConnected]),
    );
  await waitForMediaState(true);
  // The browsers' own timeouts never expire.
  await runOnAll(() => {
    const { get } = Object.getOwnPropertyDescriptor(RTCPeerConnection.prototype, "connectionState");
    Object.defineProperty(RTCPeerConnection.prototype, "connectionState", {
      get() {
        return get.call(this).replace(/disconnected|failed/, "connected");
      },
    });
  });
  runShell(
    "nft 'table ip firewall { chain input { type filter hook input priority 0; th sport 20001 drop; }; }'",
  );
  const removeFirewall = () => runShell("nft delete table ip firewall 2>/dev/null || true");
  context.after(removeFirewall);
  await waitForMediaState(false);
  removeFirewall();
  await waitForMediaState(true);
});
