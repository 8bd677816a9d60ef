import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const WITHOUT_DEVICES = { cameraHeight: 0, hasMicrophone: false };
const SCREEN = "presenter:screen";

// Runs in the page.
function recordScreenLayers() {
  const { parse } = JSON;
  JSON.parse = (text) => {
    const message = parse(text);
    if (message?.type === "layers" && message.kind === "screen") window.activeScreenLayers = message.active;
    if (message?.rtp_timestamp !== undefined && message.source?.endsWith("screen"))
      window.screenTimingCount = (window.screenTimingCount ?? 0) + 1;
    return message;
  };
}

async function startCall(context) {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const [presenter, viewer] = await Promise.all(
    ["presenter", "viewer"].map(async (identity) => {
      const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
      await client.evaluate(recordScreenLayers);
      await client.join([cluster.createToken(identity)], WITHOUT_DEVICES);
      return client;
    }),
  );
  return { cluster, presenter, viewer };
}

/** Returns null while the element has no picture. */
function readShownSlide(viewer) {
  return viewer.evaluate((key) => {
    const video = app.videosByIdentity[key];
    return video?.videoWidth ? app.readSlideNumber(video) : null;
  }, SCREEN);
}

function waitForSlide(viewer, expectedNumber) {
  return waitUntilPasses(async () => assert.equal(await readShownSlide(viewer), expectedNumber));
}

async function hideScreen(viewer) {
  await viewer.evaluate((key) => (app.videosByIdentity[key].style.display = "none"), SCREEN);
  await waitForSlide(viewer, null);
}

function showScreen(viewer) {
  return viewer.evaluate((key) => (app.videosByIdentity[key].style.display = ""), SCREEN);
}

/** A camera with another format than the declared one needs a new connection. */
async function reconnectWithCamera(client) {
  await client.evaluate(() => {
    window.previousSession = app.room.client.session;
    app.publishCamera(180);
  });
  await waitUntilPasses(async () =>
    assert.ok(await client.evaluate(() => app.room.client.session !== window.previousSession)),
  );
}

/** Resumes on the same node without a standby connection. */
async function resumeSession(client) {
  await client.evaluate(() => app.room.client.reconnect(app.room.client.session.signalling.url));
  await client.waitForEvent("reconnected");
}

test("a canvas that is drawn once per slide", async (context) => {
  const { cluster, presenter, viewer } = await startCall(context);
  const showNextSlide = () => presenter.evaluate(() => app.slides.showNextSlide().number);
  const waitForPausedLayers = () =>
    waitUntilPasses(async () =>
      assert.deepEqual(await presenter.evaluate(() => window.activeScreenLayers), [false, false]),
    );

  await context.test("shows its first slide", async () => {
    await waitForPausedLayers();
    await presenter.evaluate(() => app.shareSlides(640, 360, true));
    await waitForSlide(viewer, 1);
  });

  await context.test("shows a slide that was drawn while its layers were paused", async () => {
    await hideScreen(viewer);
    await waitForPausedLayers();
    await showNextSlide();
    await setTimeout(500);
    await showScreen(viewer);
    await waitForSlide(viewer, 2);
  });

  await context.test("returns to an element that was hidden", async () => {
    await hideScreen(viewer);
    await showScreen(viewer);
    await waitForSlide(viewer, 2);
  });

  await context.test("returns after the viewer's reconnection", async () => {
    for (const reconnect of [resumeSession, reconnectWithCamera]) {
      await reconnect(viewer);
      await waitForSlide(viewer, 2);
    }
  });

  await context.test("reaches a guest after the presenter's reconnection", async () => {
    for (const reconnect of [resumeSession, reconnectWithCamera]) {
      await reconnect(presenter);
      await waitForSlide(await SdkClient.join(cluster, 0, reconnect.name, WITHOUT_DEVICES), 2);
    }
  });

  await context.test("is repeated in a hidden tab whose timers do not run", async () => {
    await hideScreen(viewer);
    await presenter.evaluate(() => {
      const { setInterval, setTimeout } = window;
      app.restoreTimers = () => Object.assign(window, { setInterval, setTimeout }) && delete document.hidden;
      Object.defineProperty(document, "hidden", { value: true, configurable: true });
      window.setInterval = window.setTimeout = () => {};
    });
    const number = await showNextSlide();
    await showScreen(viewer);
    await waitUntilPasses(async () => {
      const pictures = await viewer.listPictures(SCREEN);
      assert.ok(pictures.filter((picture) => picture.number === number).length >= 3);
    }).finally(() => presenter.evaluate(() => app.restoreTimers()));
  });

  await context.test("keeps running after its share has ended", async () => {
    const readyState = await presenter.evaluate(() => {
      app.room.localParticipant.publishTrack("screen", null);
      return app.slides.track.readyState;
    });
    assert.equal(readyState, "live");
  });
});

test("the small layer of a share follows its size", async (context) => {
  const { presenter, viewer } = await startCall(context);
  await presenter.evaluate(() => app.shareSlides(1280, 720));
  await waitForSlide(viewer, 1);
  for (const [width, height, expectedHeight] of [
    [480, 270, 270],
    [1920, 1080, 432],
  ]) {
    await presenter.evaluate((size) => void Object.assign(app.slides.canvas, size), { width, height });
    await waitUntilPasses(async () =>
      assert.equal(
        await viewer.evaluate((key) => app.videosByIdentity[key].videoHeight, SCREEN),
        expectedHeight,
      ),
    );
  }
});

test("a reused slot keeps its track once the browser has forgotten its last frame", async (context) => {
  const { presenter, viewer } = await startCall(context);
  await reconnectWithCamera(presenter);
  await viewer.waitForPictures("presenter");
  await presenter.evaluate(() => app.room.localParticipant.publishTrack("camera", null));
  await viewer.waitForEvent("trackUnpublished presenter presenter");
  await presenter.evaluate(() => app.shareSlides(640, 360));
  await waitForSlide(viewer, 1);

  // As 10 s after a static screen's last frame. The camera causes a `slots` message.
  await viewer.evaluate(() => (RTCRtpReceiver.prototype.getSynchronizationSources = () => []));
  await presenter.evaluate(() => app.publishCamera(180));
  await viewer.waitForPictures("presenter");
  assert.equal(await readShownSlide(viewer), 1);
});

test("a screen that repeats no frame returns to an element that was hidden", async (context) => {
  const { presenter, viewer } = await startCall(context);
  // Without this interface the SDK repeats no frame, like a WHIP sender or an earlier SDK.
  await presenter.evaluate(() => {
    delete window.MediaStreamTrackGenerator;
    app.shareSlides(640, 360, true);
  });
  await waitUntilPasses(async () => {
    await presenter.evaluate(() => app.slides.onSlideChanged());
    assert.ok((await viewer.listPictures(SCREEN)).length >= 10);
  });
  await hideScreen(viewer);
  await showScreen(viewer);
  await waitForSlide(viewer, 1);
});

test("a screen that repeats no frame shows its only slide in a reused slot", async (context) => {
  const { presenter, viewer } = await startCall(context);
  await reconnectWithCamera(presenter);
  await viewer.waitForPictures("presenter");
  await presenter.evaluate(() => app.room.localParticipant.publishTrack("camera", null));
  await viewer.waitForEvent("trackUnpublished presenter presenter");
  await presenter.evaluate(() => {
    delete window.MediaStreamTrackGenerator;
    app.shareSlides(640, 360, true);
  });
  // Draws only until the node has a frame.
  await waitUntilPasses(async () => {
    const frameCount = await viewer.evaluate(async () => window.screenTimingCount ?? 0);
    if (frameCount === 0) await presenter.evaluate(() => app.slides.onSlideChanged());
    assert.ok(frameCount > 0);
  });
  await waitForSlide(viewer, 1);
});
