import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { waitUntilPasses } from "../browser/wait.js";
import { BaresipRoom } from "./baresip_room.js";
import { runShell, Site } from "./test_site.js";

const SETTLE_TIME_MS = 10_000;
// Behind 300 kbps, the first estimate sometimes admits 270p, and the third report corrects it.
const SLOWEST_LINK_SETTLE_TIME_MS = 17_000;
const MEASURED_SECONDS = 30;
// Makes each rung use its whole bitrate.
const BUSY_VIDEO = "testsrc2=size=640x360:rate=25,rotate=t/2";
// The highest rung that fits each rate beside G.711 audio.
const HEIGHTS_BY_RATE_KBPS = { 300: 180, 500: 270, 1000: 360, 1400: 540, 2000: 720 };

// baresip sends receiver reports every 5 s, and no transport-wide feedback.
for (const [rateKbps, expectedHeight] of Object.entries(HEIGHTS_BY_RATE_KBPS)) {
  test(`a room behind ${rateKbps} kbps keeps ${expectedHeight}p with under 1% loss`, async (context) => {
    const site = await Site.start(context);
    runShell("tc qdisc add dev lo root handle 1: htb");
    context.after(() => runShell("tc qdisc delete dev lo root"));
    await BaresipRoom.dial(site, 0, "red", { audioCodec: "PCMU", videoFilter: BUSY_VIDEO });
    const room = await BaresipRoom.dial(site, 1, "lime", {
      audioCodec: "PCMU",
      downlinkKbps: rateKbps,
      videoFilter: BUSY_VIDEO,
    });
    await waitUntilPasses(() => assert.ok(room.readDownlinkCounters().packets > 0));
    await setTimeout(expectedHeight === 180 ? SLOWEST_LINK_SETTLE_TIME_MS : SETTLE_TIME_MS);

    const [initialCounters, initialFrameCount] = [
      room.readDownlinkCounters(),
      await room.countDecodedFrames(),
    ];
    const heights = [];
    while (heights.length < MEASURED_SECONDS) {
      heights.push(await room.getDecodedHeight());
      await setTimeout(1000);
    }
    const counters = room.readDownlinkCounters();
    const [bytes, packets, drops] = ["bytes", "packets", "drops"].map(
      (key) => counters[key] - initialCounters[key],
    );
    const lossShare = drops / (packets + drops);
    const frameRate = ((await room.countDecodedFrames()) - initialFrameCount) / MEASURED_SECONDS;
    context.diagnostic(
      `${Math.round((8 * bytes) / MEASURED_SECONDS / 1000)} kbps, ${(100 * lossShare).toFixed(2)}% loss, ` +
        `${frameRate.toFixed(1)} frames/s, heights ${heights}`,
    );
    if (process.env.SCREENSHOT_DIRECTORY)
      copyFileSync(await room.saveSnapshot(), join(process.env.SCREENSHOT_DIRECTORY, `room-${rateKbps}.png`));
    assert.ok(lossShare < 0.01, `${drops} of ${packets + drops} packets were dropped`);
    assert.deepEqual([...new Set(heights)], [expectedHeight]);
    assert.ok(frameRate > 12, `${frameRate} frames/s`);

    room.limitDownlink(20_000);
    await waitUntilPasses(async () => assert.equal(await room.getDecodedHeight(), 720));
  });
}
