// Video on a lossy link, judged only by the browsers' own statistics and decoded pixels.

import assert from "node:assert/strict";
import { test } from "node:test";

import { PRIVATE_IP } from "../network/test_network.js";
import { Cluster } from "./cluster.js";
import { limitLink, setDownlinkLoss, setUplinkLoss } from "./link_limit.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const NACK_COUNT = 30;

for (const [direction, setLoss, senderNodeId] of [
  ["downlink", setDownlinkLoss, 0],
  ["uplink", setUplinkLoss, 1],
]) {
  test(`video stays intact through 10% ${direction} loss, by retransmissions and not keyframes`, async (context) => {
    const cluster = await Cluster.start(context, ["--nodes=2", `--ip=${PRIVATE_IP}`]);
    context.after(limitLink(20_000, 0));
    const options = { hasMicrophone: false, standby: false };
    const [sender, viewer] = await Promise.all([
      SdkClient.join(cluster, senderNodeId, "sender", { ...options, cameraHeight: 360 }),
      SdkClient.join(cluster, 1 - senderNodeId, "viewer", { ...options, cameraHeight: 0 }),
    ]);
    await viewer.waitForPictures("sender", 180);
    const readCounts = async () => {
      const [client, type] = direction === "uplink" ? [sender, "outbound-rtp"] : [viewer, "inbound-rtp"];
      const entries = await client.evaluate((type) => app.getStats(type, "video"), type);
      return {
        nackCount: entries.reduce((sum, entry) => sum + entry.nackCount, 0),
        keyframeCount: await viewer.sumStats("video", "keyFramesDecoded"),
      };
    };

    const initial = await readCounts();
    setLoss(10);
    for (let step = 10; step <= NACK_COUNT; step += 10)
      await waitUntilPasses(async () =>
        assert.ok((await readCounts()).nackCount >= initial.nackCount + step),
      );
    await viewer.waitForPictures("sender", 180);
    const keyframeCount = (await readCounts()).keyframeCount - initial.keyframeCount;
    context.diagnostic(`keyframe_count=${keyframeCount} max_gap_ms=${await viewer.verifyPictures("sender")}`);
    assert.ok(keyframeCount < NACK_COUNT / 5, `keyframeCount=${keyframeCount}`);
  });
}
