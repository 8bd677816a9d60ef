import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

import { Cluster, RONDE } from "../browser/cluster.js";
import { CHROMIUM } from "../browser/launch.js";
import { waitUntilPasses } from "../browser/wait.js";
import { ObjectStore } from "./object_store.js";

const NODE_IDS = [0, 1, 2, 3, 4];
const computeSha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");

/** A cluster with a store and a receiver of webhooks. The store's proxy runs here, so nothing may block. */
class Site {
  events = [];

  static async start(context) {
    const site = new Site();
    site.store = await ObjectStore.start(context);
    const receiver = createServer(async (request, response) => {
      site.events.push(...JSON.parse(await text(request)).events);
      response.end();
    });
    await once(receiver.listen(0, "127.0.0.1"), "listening");
    context.after(() => receiver.close().closeAllConnections());
    const secretFile = join(site.store.directory, "webhook-secret");
    writeFileSync(secretFile, "a-secret-of-sixteen-bytes");
    site.upArguments = [
      `--webhook-url=http://127.0.0.1:${receiver.address().port}/`,
      `--webhook-secret-file=${secretFile}`,
    ];
    site.cluster = await Cluster.start(context, [
      ...site.upArguments,
      ...site.store.createOptions("a-wrong-secret-key"),
    ]);
    return site;
  }

  joinCall(context) {
    const client = spawn(RONDE, ["call", "join", "demo", "--publish-demo"], {
      cwd: this.cluster.directory,
      stdio: "ignore",
    });
    context.after(() => client.kill("SIGKILL"));
  }

  async runCommand(...commandArguments) {
    const options = { cwd: this.cluster.directory, encoding: "buffer", maxBuffer: Infinity };
    return (await promisify(execFile)(RONDE, ["recording", ...commandArguments], options)).stdout;
  }

  async getRecording(id, nodeId = 0) {
    return (await this.cluster.fetchApi(`/v1/recordings/${id}`, this.cluster.getNodeUrl(nodeId))).json();
  }

  /** Returns the ID of a stopped recording. */
  async record(segmentCount = 2) {
    const id = `${await this.runCommand("start", "demo")}`.trim();
    await waitUntilPasses(async () =>
      assert.ok((await this.getRecording(id)).segments.length >= segmentCount),
    );
    await this.runCommand("stop", id);
    return id;
  }

  countReplicas(id) {
    const listFiles = (nodeId) => readdirSync(join(this.cluster.directory, `ronde-data/node-${nodeId}/disk`));
    return NODE_IDS.filter((nodeId) => listFiles(nodeId).some((name) => name.startsWith(id))).length;
  }

  /** Returns the node that has logged a failed upload. */
  waitForFailure(id, cause) {
    const readLog = (nodeId) =>
      readFileSync(join(this.cluster.directory, `ronde-data/logs/node-${nodeId}.log`), "utf8");
    const pattern = new RegExp(`recording_upload_failed.*${id}.*${cause}`);
    return waitUntilPasses(
      () => NODE_IDS.find((nodeId) => pattern.test(readLog(nodeId))) ?? assert.fail(`no log has ${pattern}`),
    );
  }

  /** Waits until only the store has the recording, and checks it against `expectedExport`. */
  async expectUpload(id, expectedExport) {
    await waitUntilPasses(() => assert.equal(this.countReplicas(id), 0));
    const isUpload = (event) => event.type === "recording.uploaded" && event.recording_id === id;
    const { upload } = await waitUntilPasses(() => this.events.find(isUpload) ?? assert.fail("no webhook"));
    const video = await this.store.readObject(upload.location);
    const manifest = JSON.parse(await this.store.readObject(upload.manifest_location));
    assert.deepEqual([video.length, computeSha256(video)], [upload.byte_count, upload.sha256]);
    assert.equal(manifest.sha256, upload.sha256);
    assert.equal(upload.lost_segment_count, 0);
    assert.ok((await this.runCommand("export", id, "--output", "-")).equals(expectedExport));
    await this.runCommand("verify", id);

    const decodeFrames = (input) =>
      execFileSync("ffmpeg", "-v error -xerror -i - -f md5 -".split(" "), { input, encoding: "utf8" });
    assert.equal(decodeFrames(video), decodeFrames(expectedExport));
    assert.equal((await this.store.listKeys()).filter((key) => key.includes(id)).length, 3);
  }
}

test("recordings reach a store that refuses, fails and is slow, and play from it", async (context) => {
  const site = await Site.start(context);
  const { cluster, store } = site;
  site.joinCall(context);
  const recordWithFailure = async (cause) => {
    const id = await site.record();
    const uploader = await site.waitForFailure(id, cause);
    assert.ok(site.countReplicas(id) >= 3);
    return { id, uploader, expectedExport: await site.runCommand("export", id, "--output", "-") };
  };

  await context.test("wrong credentials, until a restart with the right ones", async () => {
    const { id, expectedExport } = await recordWithFailure("SignatureDoesNotMatch");
    await cluster.interrupt();
    await cluster.runUp([...site.upArguments, ...store.createOptions()]);
    await site.expectUpload(id, expectedExport);
  });
  site.joinCall(context);

  await context.test("status 503, and then 1 s for each request", async () => {
    store.refusalStatus = 503;
    const { id, expectedExport } = await recordWithFailure("SlowDown");
    Object.assign(store, { refusalStatus: undefined, delayMs: 1000 });
    await waitUntilPasses(() => assert.equal(site.countReplicas(id), 0));
    store.delayMs = 0;
    await site.expectUpload(id, expectedExport);
  });

  await context.test("a partial export of tracks that the store refuses to serve", async () => {
    const id = await site.record();
    await waitUntilPasses(() => assert.equal(site.countReplicas(id), 0));
    const exportTracks = (directory) =>
      site.runCommand("export", id, "--tracks", directory, "--allow-partial");
    // The node then has the index, and so lists the recording without the store.
    assert.match(`${await exportTracks("complete")}`, /^track complete/m);
    store.refusalStatus = 503;
    try {
      await assert.rejects(exportTracks("partial"), (error) => {
        assert.match(`${error.stdout}`, /the tracks may lack saved speech/);
        return error.code === 1;
      });
    } finally {
      store.refusalStatus = undefined;
    }
  });

  await context.test("a killed server, and then a killed uploader", async () => {
    await store.killServer();
    const { id, uploader, expectedExport } = await recordWithFailure("");
    cluster.signalNode(uploader, "SIGKILL");
    await store.startServer();
    const liveNode = NODE_IDS.find((nodeId) => nodeId !== uploader);
    await waitUntilPasses(async () => assert.deepEqual((await site.getRecording(id, liveNode)).replicas, []));
    await cluster.interrupt();
    await cluster.runUp([...site.upArguments, ...store.createOptions()]);
    await site.expectUpload(id, expectedExport);
  });

  await context.test("Chromium plays a link to a recording that only the store has", async (subtest) => {
    const [{ recording_id: id }] = JSON.parse(await site.runCommand("list", "--json"));
    assert.equal(site.countReplicas(id), 0);
    const { segments } = await site.getRecording(id);
    const url = `${await site.runCommand("link", id)}`.trim();
    const browser = await chromium.launch({ executablePath: CHROMIUM });
    subtest.after(() => browser.close());
    const page = await browser.newPage();
    await page.goto(new URL("/healthz", url).href);
    await page.setContent(`<video src="${url}" muted autoplay onplaying="this.playbackRate = 4"></video>`);
    const { time, height } = await waitUntilPasses(async () => {
      const player = await page.$eval("video", (video) => ({
        time: video.currentTime,
        height: video.videoHeight,
        hasEnded: video.ended,
        error: video.error?.message,
      }));
      assert.ok(player.hasEnded, JSON.stringify(player));
      return player;
    });
    const expectedSeconds = segments.reduce((sum, { start_us, end_us }) => sum + end_us - start_us, 0) / 1e6;
    assert.equal(height, 720);
    assert.ok(time > expectedSeconds - 0.5, `ended at ${time} s of ${expectedSeconds} s`);
  });

  await context.test("deletion", async () => {
    for (const { recording_id: id } of JSON.parse(await site.runCommand("list", "--json")))
      await site.runCommand("delete", id);
    await waitUntilPasses(async () => assert.deepEqual(await store.listKeys(), []));
  });
});
