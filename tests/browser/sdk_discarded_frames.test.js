// A browser numbers its packets after pacing, so the frames that it discards leave no gap in the sequence numbers.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

// Coprime with the period of the temporal layers, so that each of them loses frames.
const DISCARD_INTERVAL = 13;

for (const videoCodec of ["vp8", "vp9", "h264", "av1"]) {
  test(`no picture is damaged when a ${videoCodec} sender discards encoded frames`, async (context) => {
    const cluster = await Cluster.start(context, ["--nodes=2", "--ip=10.0.0.2"]);
    const [sender, viewer] = await Promise.all([
      SdkClient.open(cluster, cluster.getNodeUrl(0)),
      SdkClient.join(cluster, 1, "viewer", { browserName: "firefox", cameraHeight: 0, hasMicrophone: false }),
    ]);
    await sender.evaluate((interval) => app.discardEncodedFrames(interval), DISCARD_INTERVAL);
    await sender.join([cluster.createToken("sender")], { videoCodec, cameraHeight: 360 });
    await viewer.waitForPictures("sender", 180, 100);
    await viewer.verifyPictures("sender");
    await waitUntilPasses(async () => {
      const { counters } = await (await cluster.fetchApi("/v1/node", cluster.getNodeUrl(0))).json();
      assert.ok(counters.rtp_undecodable_frames > 0);
    });
  });
}
