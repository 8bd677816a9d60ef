import assert from "node:assert/strict";
import puppeteer from "puppeteer-core";

import { bundleApplication } from "./bundle.js";
import { LAUNCH_OPTIONS } from "./launch.js";
import { waitUntilPasses } from "./wait.js";

const MAX_RESUME_TIME_MS = 3000;
const APPLICATION = bundleApplication("sdk_application.js");
const FAKE_DEVICE_ARGUMENTS = ["--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream"];

/** Prints a measurement. A loaded machine misses targets, so a miss fails only with RONDE_ASSERT_TARGETS=1. */
export function reportMeasurement(context, name, value, target) {
  const text = `${name}=${Math.round(value)}, target at most ${target}${value > target ? ": MISSED" : ""}`;
  context.diagnostic(text);
  if (process.env.RONDE_ASSERT_TARGETS) assert.ok(value <= target, text);
}

/** The guarantee that video resumes within 3 s holds on any machine. */
export function verifyResumeTime(context, name, gapMs) {
  context.diagnostic(`${name} max_picture_gap_ms=${Math.round(gapMs)}`);
  assert.ok(gapMs <= MAX_RESUME_TIME_MS, `${name}: gapMs=${gapMs} exceeds ${MAX_RESUME_TIME_MS}`);
}

/** Chromium or Firefox with sdk_application.js. */
export class SdkClient {
  static async open(cluster, nodeUrl, browserName = "chromium", { executablePath, args = [] } = {}) {
    const options = LAUNCH_OPTIONS[browserName];
    const browser = await puppeteer.launch({
      ...options,
      ...(options.args && { args: [...options.args, ...FAKE_DEVICE_ARGUMENTS, ...args] }),
      executablePath: executablePath ?? options.executablePath,
      // For the test's self-signed certificate.
      acceptInsecureCerts: true,
      // Firefox has no such option. Unlike a port, a pipe also reaches another network namespace.
      pipe: browserName === "chromium",
      defaultViewport: { width: 1280, height: 720 },
    });
    cluster.browsers.push(browser);
    const client = Object.assign(new SdkClient(), { cluster, nodeUrl, page: await browser.newPage() });
    // Firefox also reports a WebSocket that fails, or that loses the race between two standbys.
    client.page.on("pageerror", (error) => assert.match(error.message, /connection to .*wss?:/));
    // Any text of the node gives the page a secure context.
    await client.page.goto(new URL("/page.css", nodeUrl).href);
    await client.page.evaluate(APPLICATION);
    return client;
  }

  static async join(cluster, nodeId, identity, { browserName, tokenOptions = [], ...options } = {}) {
    const client = await SdkClient.open(cluster, cluster.getNodeUrl(nodeId), browserName);
    await client.join([cluster.createToken(identity, ...tokenOptions)], options);
    return client;
  }

  join(tokens, options) {
    return this.evaluate((values) => app.join(values), { url: this.nodeUrl, tokens, ...options });
  }

  evaluate(...evaluateArguments) {
    return this.page.evaluate(...evaluateArguments);
  }

  async listEvents(prefix) {
    return (await this.evaluate(() => app.events)).filter((event) => event.startsWith(prefix));
  }

  waitForEvent(expectedEvent) {
    return waitUntilPasses(async () => {
      const events = await this.listEvents("");
      assert.ok(events.includes(expectedEvent), `no "${expectedEvent}" in: ${events.join("; ")}`);
    });
  }

  waitForRoster(expectedIdentities) {
    return waitUntilPasses(async () => {
      const [identities, count] = await this.evaluate(() => [
        [...app.room.remoteParticipants.keys()],
        app.room.participantCount,
      ]);
      assert.deepEqual([identities.sort(), count], [expectedIdentities, expectedIdentities.length + 1]);
    });
  }

  waitForStandby() {
    return waitUntilPasses(async () => assert.ok(await this.evaluate(() => app.room.hasStandby)));
  }

  listPictures(identity, startIndex = 0) {
    return this.evaluate(
      (key, index) => app.picturesByIdentity[key]?.slice(index) ?? [],
      identity,
      startIndex,
    );
  }

  /** Waits for `count` further pictures of `identity`, all of `height` if that is given. */
  async waitForPictures(identity, height, count = 10) {
    const startIndex = (await this.listPictures(identity)).length;
    await waitUntilPasses(async () => {
      const heights = (await this.listPictures(identity, startIndex))
        .slice(-count)
        .map((picture) => picture.height);
      assert.deepEqual(
        heights,
        Array.from({ length: count }, (_, index) => height ?? heights[index] ?? "any"),
        `pictures of ${identity}: ${heights}`,
      );
    });
  }

  /** Asserts that the pictures are intact and in order, and returns the longest time between two of them. */
  async verifyPictures(identity, startIndex = 0) {
    const pictures = await this.listPictures(identity, startIndex);
    const numbers = pictures.map((picture) => picture.number).filter((number) => number !== undefined);
    const damagedPicture = pictures.find((picture) => picture.number === null);
    assert.ok(!damagedPicture, `a picture of ${identity} is damaged: ${JSON.stringify(damagedPicture)}`);
    const index = numbers.findIndex((number, index) => number < numbers[index - 1]);
    assert.equal(
      index,
      -1,
      `pictures of ${identity} are out of order: ${numbers.slice(index - 1, index + 2)}`,
    );
    return Math.max(...pictures.slice(1).map((picture, index) => picture.time - pictures[index].time));
  }

  /** Waits until the selected ICE candidate pair uses `expectedProtocol`. */
  waitForProtocol(expectedProtocol) {
    return waitUntilPasses(async () => {
      const protocol = await this.evaluate(async () => {
        const stats = await app.room.getStats();
        const entries = [...stats.values()];
        const pairId = entries.find(({ type }) => type === "transport")?.selectedCandidatePairId;
        const pair = entries.find(({ id, selected }) => id === pairId || selected);
        return stats.get(pair.remoteCandidateId).protocol;
      });
      assert.equal(protocol, expectedProtocol);
    });
  }

  /** Returns the sum of `field` over the receive slots of `kind`. */
  async sumStats(kind, field) {
    const entries = await this.evaluate((kind) => app.getStats("inbound-rtp", kind), kind);
    return entries.reduce((sum, entry) => sum + (entry[field] ?? 0), 0);
  }
}
