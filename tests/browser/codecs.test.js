import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { chromium } from "playwright-core";

import { bundleScript } from "./bundle.js";
import { Cluster } from "./cluster.js";
import { waitUntilPasses } from "./wait.js";

const CHROMIUM = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const FULL_RATE = 20;

/** Opens a page with the globals `sender` and `viewer` of protocol_client.js. */
async function openPage(testContext) {
  const cluster = await Cluster.start(testContext);
  const browser = await chromium.launch({
    executablePath: CHROMIUM,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--autoplay-policy=no-user-gesture-required",
      "--webrtc-ip-handling-policy=default_public_interface_only",
    ],
  });
  cluster.browsers.push(browser);
  const page = await browser.newPage();
  await page.goto(new URL("/readyz", cluster.joinUrls[0]).href);
  await page.evaluate(bundleScript("protocol_client.js"));
  return { page, urls: cluster.joinUrls };
}

async function startVideo(testContext, codec, scalabilityMode, viewerCodecs = ["VP8", "H264", "VP9", "AV1"]) {
  const { page, urls } = await openPage(testContext);
  await page.evaluate((values) => sender.publishCamera(...values), [urls[0], codec, scalabilityMode]);
  await page.evaluate((values) => viewer.connect(...values), [urls[1], viewerCodecs]);
  await page.waitForFunction(() => viewer.lastMessages.call?.sources.length === 1);
  return page;
}

const getVideoStats = (page) => page.evaluate(() => viewer.getStats("inbound-rtp", "video"));

/** Waits for 10 further pictures of `height`, and returns the most frequent step between their numbers. */
async function waitForPictures(page, height) {
  const startIndex = await page.evaluate(() => viewer.pictures.length);
  return waitUntilPasses(async () => {
    const pictures = await page.evaluate((index) => viewer.pictures.slice(index).slice(-10), startIndex);
    assert.deepEqual(
      pictures.map((picture) => picture.height),
      Array(10).fill(height),
    );
    const steps = pictures.slice(1).map((picture, index) => picture.number - pictures[index].number);
    return steps.sort((first, second) => first - second)[4];
  });
}

async function selectLayer(page, height, frameRate = FULL_RATE) {
  await page.evaluate((values) => viewer.subscribe(...values), [height, frameRate]);
  await waitForPictures(page, height);
}

async function assertIntactPictures(page) {
  const numbers = await page.evaluate(() => viewer.pictures.map((picture) => picture.number));
  const pictures = await page.evaluate(() =>
    viewer.pictures.map(({ number, height }) => `${number}@${height}`),
  );
  assert.ok(!numbers.includes(null), `damaged pictures are null in: ${pictures.join(" ")}`);
  assert.deepEqual(
    numbers,
    numbers.toSorted((first, second) => first - second),
  );
}

for (const [codec, scalabilityMode] of [
  ["VP9", "L3T3_KEY"],
  ["VP9", "L3T3"],
  ["VP9", "L1T3"],
  ["AV1", "L3T3_KEY"],
  ["AV1", "L3T3"],
  ["AV1", "L1T3"],
  ["H264", "L1T1"],
]) {
  test(`each layer of ${codec} ${scalabilityMode} is forwarded`, async (context) => {
    const page = await startVideo(context, codec, scalabilityMode);
    for (const height of [144, 576, 288, 576, 144]) await selectLayer(page, height);

    if (scalabilityMode.includes("T3")) {
      for (const step of [4, 1, 2, 1]) {
        await selectLayer(page, 144, FULL_RATE / step);
        await waitUntilPasses(async () => assert.equal(await waitForPictures(page, 144), step));
      }
    }
    await assertIntactPictures(page);
    const stats = await getVideoStats(page);
    assert.equal(stats.mimeType, `video/${codec}`);
    assert.equal(await page.evaluate(() => viewer.lastMessages.slots.slots[0].mode), "forward");
    const { framesDecoded, keyFramesDecoded, framesDropped, pliCount, freezeCount } = stats;
    context.diagnostic(
      JSON.stringify({ framesDecoded, keyFramesDecoded, framesDropped, pliCount, freezeCount }),
    );
  });
}

for (const codec of ["VP9", "AV1"]) {
  test(`a viewer follows a ${codec} sender that stops and resumes its upper spatial layers`, async (context) => {
    const page = await startVideo(context, codec, "L3T3_KEY");
    await selectLayer(page, 576);
    await page.evaluate(() => sender.setParameters({}, { maxBitrate: 60_000 }));
    await waitForPictures(page, 144);
    await page.evaluate(() => sender.setParameters({}, { maxBitrate: 3_000_000 }));
    await waitForPictures(page, 576);
    await assertIntactPictures(page);
  });

  test(`${codec} is transcoded for a viewer that lacks it`, async (context) => {
    const page = await startVideo(context, codec, "L3T3", ["H264"]);
    await selectLayer(page, 360, 30);
    await assertIntactPictures(page);
    assert.equal((await getVideoStats(page)).mimeType, "video/H264");
  });
}

test("silence in Opus with DTX is neither forwarded as packets nor counted as loss", async (context) => {
  const { page, urls } = await openPage(context);
  await page.evaluate((url) => sender.publishMicrophone(url), urls[0]);
  await page.evaluate((url) => viewer.connect(url, ["VP8"]), urls[1]);
  const getAudioStats = () => page.evaluate(() => viewer.getStats("inbound-rtp", "audio"));
  const waitForIncrease = async (field, minIncrease) => {
    const initial = await getAudioStats();
    return waitUntilPasses(async () => {
      const current = await getAudioStats();
      assert.ok(current[field] - (initial[field] ?? 0) >= minIncrease, field);
      return current.packetsReceived - initial.packetsReceived;
    });
  };
  await waitForIncrease("totalAudioEnergy", 0.1);

  await page.evaluate(() => (sender.gain.value = 0));
  await waitForIncrease("totalSamplesDuration", 1);
  const getSentCount = () =>
    page.evaluate(async () => (await sender.getStats("outbound-rtp", "audio")).packetsSent);
  const initialSentCount = await getSentCount();
  const receivedCount = await waitForIncrease("totalSamplesDuration", 3);
  const sentCount = (await getSentCount()) - initialSentCount;
  context.diagnostic(JSON.stringify({ sentCount, receivedCount }));
  // Without DTX, 3 s are 150 packets.
  assert.ok(sentCount < 50 && receivedCount < 50, `sent ${sentCount} and received ${receivedCount} packets`);

  await page.evaluate(() => (sender.gain.value = 1));
  await waitForIncrease("totalAudioEnergy", 0.1);
  assert.equal((await getAudioStats()).packetsLost, 0);
});
