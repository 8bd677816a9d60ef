import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import puppeteer from "puppeteer-core";

import { CHROMIUM, LAUNCH_OPTIONS } from "./launch.js";
import { waitUntilPasses } from "./wait.js";

export { CHROMIUM };

const VIEWPORTS = { desktop: [1280, 720], phone: [375, 667], sideways: [667, 320] };
// Binds the wildcard address, so that media stays on loopback and needs no other interface.
const LOOPBACK_ARGUMENTS = ["--webrtc-ip-handling-policy=default_public_interface_only"];
const CHROMA_BY_COLOR = { red: [90, 240], green: [54, 34], blue: [240, 110] };

/** Writes a 720p camera feed: a moving texture, so that frames span several packets, in one colour. */
function writeCameraFile(path, color) {
  const [width, height, frameCount] = [1280, 720, 10];
  const chromaPlanes = CHROMA_BY_COLOR[color].map((value) => Buffer.alloc((width * height) / 4, value));
  const parts = [Buffer.from(`YUV4MPEG2 W${width} H${height} F15:1 Ip A1:1 C420jpeg\n`)];
  for (let frameIndex = 0; frameIndex < frameCount; ++frameIndex) {
    const lumaPlane = Buffer.alloc(width * height).map(
      (_, index) => 70 + ((((index % width) + 7 * frameIndex) ^ Math.floor(index / width)) & 63),
    );
    parts.push(Buffer.from("FRAME\n"), lumaPlane, ...chromaPlanes);
  }
  writeFileSync(path, Buffer.concat(parts));
}

// Runs in the page before its scripts.
function exposePeerConnection() {
  const connections = [];
  // A standby is younger than the connection that carries the media.
  Object.defineProperty(window, "peerConnection", {
    get: () => connections.find(({ signalingState }) => signalingState !== "closed") ?? connections.at(-1),
  });
  window.RTCPeerConnection = class extends RTCPeerConnection {
    setConfiguration(configuration) {
      connections.push(this);
      return super.setConfiguration(configuration);
    }
  };
}

// Runs in the page before its scripts. Tests identify a layer by its height, which a busy sender would reduce.
function maintainResolution() {
  const { setParameters } = RTCRtpSender.prototype;
  RTCRtpSender.prototype.setParameters = function (parameters) {
    return setParameters.call(this, { ...parameters, degradationPreference: "maintain-resolution" });
  };
}

// Runs in the page before its scripts.
function recordOpenedDevices() {
  const { getUserMedia } = MediaDevices.prototype;
  window.openedDevices = [];
  MediaDevices.prototype.getUserMedia = function (constraints) {
    window.openedDevices.push(constraints);
    return getUserMedia.call(this, constraints);
  };
}

// Runs in the page.
function listCoveredControls() {
  const isCovered = (control) => {
    const { left, top, right, bottom } = control.getBoundingClientRect();
    const points = [top + 2, bottom - 2].map((y) => [(left + right) / 2, y]);
    return points.some((point) => !control.contains(document.elementFromPoint(...point)));
  };
  return [...document.querySelectorAll("button, select")]
    .filter((control) => control.checkVisibility() && isCovered(control))
    .map((control) => control.id);
}

// Runs in the page.
function describeTiles() {
  return [...document.querySelectorAll("#tiles figure.has-video:not(.local)")].map((tile) => {
    const video = tile.querySelector("video");
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.drawImage(video, 0, 0, 1, 1);
    const channels = context.getImageData(0, 0, 1, 1).data.slice(0, 3);
    const sum = channels.reduce((total, value) => total + value);
    const color = ["red", "green", "blue"][channels.findIndex((value) => value > sum / 2)];
    return { caption: tile.querySelector("figcaption").textContent.trim(), color, height: video.videoHeight };
  });
}

/** A headless Chromium instance on the meeting page, with a one-colour camera and a beeping microphone. */
export class Participant {
  constructor(page) {
    this.page = page;
  }

  static async join(cluster, url, color, launchOptions) {
    const participant = await Participant.open(cluster, url, color, launchOptions);
    await participant.clickButton("Join the call");
    return participant;
  }

  static async open(cluster, url, color, { executablePath = CHROMIUM, args = LOOPBACK_ARGUMENTS } = {}) {
    const cameraFile = join(cluster.directory, `${color}.y4m`);
    writeCameraFile(cameraFile, color);
    const browser = await chromium.launch({
      executablePath,
      args: [
        "--disable-gpu",
        "--disable-quic",
        "--use-fake-ui-for-media-stream",
        "--use-fake-device-for-media-stream",
        `--use-file-for-fake-video-capture=${cameraFile}`,
        ...args,
      ],
    });
    cluster.browsers.push(browser);
    const page = await browser.newPage();
    page.on("pageerror", (error) => assert.fail(error));
    await page.addInitScript(exposePeerConnection);
    await page.addInitScript(maintainResolution);
    await page.addInitScript(recordOpenedDevices);
    await page.goto(url);
    return new Participant(page);
  }

  /** Its page is Puppeteer's, so only the methods that evaluate scripts work. */
  static async joinWithFirefox(cluster, url) {
    const browser = await puppeteer.launch(LAUNCH_OPTIONS.firefox);
    cluster.browsers.push(browser);
    const page = await browser.newPage();
    await page.evaluateOnNewDocument(exposePeerConnection);
    await page.goto(url);
    await page.locator("#join").click();
    return new Participant(page);
  }

  /** Returns the constraints of each `getUserMedia` since the page was loaded. */
  listOpenedDevices() {
    return this.page.evaluate(() => window.openedDevices);
  }

  listTiles() {
    return this.page.evaluate(describeTiles);
  }

  verifyControlsAreReachable() {
    // The tiles follow a resize in the next frame.
    return waitUntilPasses(async () => assert.deepEqual(await this.page.evaluate(listCoveredControls), []));
  }

  /** Saves the page at each size, if SCREENSHOT_DIRECTORY is set. */
  async saveScreenshots(name) {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (!directory) return;
    const originalSize = this.page.viewportSize();
    for (const [sizeName, [width, height]] of Object.entries(VIEWPORTS)) {
      await this.page.setViewportSize({ width, height });
      await this.page.waitForTimeout(1500);
      await this.page.screenshot({ path: join(directory, `${name}_${sizeName}.png`) });
    }
    await this.page.setViewportSize(originalSize);
  }

  clickButton(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  async getStats(type, kind) {
    const stats = await this.page.evaluate(async () => [...(await peerConnection.getStats()).values()]);
    return stats.filter((entry) => entry.type === type && entry.kind === kind);
  }

  waitForNodeId(excludedNodeId) {
    return waitUntilPasses(async () => {
      const header = await this.page.locator("#status, #error").allTextContents();
      assert.match(header.join(" "), /^Connected to node \d+ $/);
      const nodeId = Number(header[0].match(/\d+/)[0]);
      assert.notEqual(nodeId, excludedNodeId);
      return nodeId;
    });
  }

  /** `expectedTiles` is sorted by caption, then by descending height. */
  async waitForTiles(expectedTiles) {
    await waitUntilPasses(async () => {
      const tiles = await this.listTiles();
      tiles.sort(
        (first, second) => first.caption.localeCompare(second.caption) || second.height - first.height,
      );
      // The node's decisions tell a low estimate from a sender that has reduced its resolution.
      const deliveries = await this.page.locator("[data-mode] .delivery").allTextContents();
      assert.deepEqual(tiles, expectedTiles, JSON.stringify({ tiles, expectedTiles, deliveries }));
    });
  }

  /** Waits until more video has been decoded and more sound has been played. */
  async waitForMedia() {
    await this.#waitForIncrease("video", "framesDecoded", 30);
    await this.#waitForIncrease("audio", "totalAudioEnergy", 0.01);
  }

  waitForActiveLayers(expectedRids) {
    return waitUntilPasses(async () => {
      const layers = await this.getStats("outbound-rtp", "video");
      const activeLayers = layers.filter((layer) => layer.rid && layer.active && layer.framesSent > 0);
      assert.deepEqual(activeLayers.map((layer) => layer.rid).sort(), expectedRids);
    });
  }

  async #waitForIncrease(kind, field, minIncrease) {
    const getTotal = async () =>
      (await this.getStats("inbound-rtp", kind)).reduce((sum, entry) => sum + (entry[field] ?? 0), 0);
    const initialTotal = await waitUntilPasses(getTotal);
    await waitUntilPasses(async () => {
      const increase = (await getTotal()) - initialTotal;
      assert.ok(increase >= minIncrease, `${field} increased by ${increase}, expected ${minIncrease}`);
    });
  }
}
