// A presenter whose last slide is undecodable, and who sends no keyframe.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const WITHOUT_DEVICES = { cameraHeight: 0, hasMicrophone: false };
const SCREEN = "presenter:screen";

// Runs in the page. After `setBroken(true)`, each layer loses frames and all later keyframes, and then stops.
function installFrameFilter() {
  const runWorker = () => {
    const SENT_FRAME_COUNT = 3;
    let frameCounts;
    self.onmessage = ({ data: isBroken }) => (frameCounts = isBroken ? new Map() : undefined);
    self.onrtctransform = ({ transformer: { readable, writable } }) => {
      const transform = (frame, controller) => {
        if (!frameCounts) return controller.enqueue(frame);
        const ssrc = frame.getMetadata().synchronizationSource;
        const count = frameCounts.get(ssrc) ?? 0;
        frameCounts.set(ssrc, count + 1);
        // The first eight frames include one of the base temporal layer.
        if (count >= 8 && count < 8 + SENT_FRAME_COUNT && frame.type !== "key") controller.enqueue(frame);
      };
      readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable);
    };
  };
  const worker = new Worker(URL.createObjectURL(new Blob([`(${runWorker})()`])));
  window.setBroken = (isBroken) => worker.postMessage(isBroken);
  const { addTransceiver } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addTransceiver = function (...values) {
    const transceiver = addTransceiver.apply(this, values);
    if (transceiver.receiver.track.kind === "video" && transceiver.direction === "sendonly")
      transceiver.sender.transform = new RTCRtpScriptTransform(worker);
    return transceiver;
  };
}

test("a viewer is told that a forwarded screen is outdated, until its next keyframe", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=2"]);
  const [presenter, viewer] = await Promise.all([
    SdkClient.open(cluster, cluster.getNodeUrl(0)),
    SdkClient.join(cluster, 1, "viewer", WITHOUT_DEVICES),
  ]);
  await presenter.evaluate(installFrameFilter);
  await presenter.join([cluster.createToken("presenter")], WITHOUT_DEVICES);
  await presenter.evaluate(() => app.shareSlides(640, 360));
  await viewer.waitForPictures(SCREEN);
  const waitForLateTiles = (expectedIdentities) =>
    waitUntilPasses(async () => {
      const events = await viewer.listEvents("lateTilesChanged");
      assert.equal(events.at(-1)?.trim(), `lateTilesChanged ${expectedIdentities}`.trim());
    });

  await presenter.evaluate(() => window.setBroken(true));
  await waitForLateTiles("presenter");
  await presenter.evaluate(() => window.setBroken(false));
  await waitForLateTiles("");
  await viewer.waitForPictures(SCREEN);
});
