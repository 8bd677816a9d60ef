import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

import { Cluster, RONDE } from "./cluster.js";
import { CHROMIUM } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

const sumSeconds = (segments) => (segments.at(-1).end_us - segments[0].start_us) / 1e6;

/** Returns the options of `ronde up` for HTTPS with a self-signed certificate. */
function createHttpsOptions(context) {
  const directory = mkdtempSync(join(tmpdir(), "ronde-https-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const options =
    "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost -keyout key -out certificate";
  execFileSync("openssl", options.split(" "), { cwd: directory, stdio: "pipe" });
  return [
    `--tls-certificate=${directory}/certificate`,
    `--tls-key=${directory}/key`,
    "--host-name=localhost",
  ];
}

/** Starts the live player once `prepare` has returned. */
async function playRecording(context, prepare) {
  const cluster = await Cluster.start(context, createHttpsOptions(context));
  const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--ignore-certificate-errors"] });
  cluster.browsers.push(browser);
  const page = await browser.newPage();
  const client = spawn(RONDE, ["call", "join", "demo", "--publish-demo", "--count=2"], {
    cwd: cluster.directory,
    stdio: "ignore",
  });
  context.after(() => client.kill("SIGKILL"));
  const id = cluster.runCommand("recording", "start", "demo");
  // On a busy machine the node can answer 503.
  const readSegments = () =>
    waitUntilPasses(
      async () =>
        (await (await cluster.fetchApi(`/v1/recordings/${id}`, cluster.getNodeUrl(0))).json()).segments,
    );
  const url = cluster.runCommand("recording", "link", id);
  assert.match(url, /^https:\/\/localhost:/);

  const playedIndexes = new Set();
  page.on("request", (request) => {
    // A file is named "segments/INDEX/..." or joins parts, of which a segment is "s-INDEX-...".
    const file = request.url().match(/\/(?:segments|gaps)\/.*/)?.[0] ?? "";
    for (const match of file.matchAll(/(?:segments\/|[/_]s-)(\d+)/g)) playedIndexes.add(Number(match[1]));
  });
  await page.goto(new URL("/healthz", url).href);
  await prepare(readSegments, cluster);
  await page.setContent(`<video src="${url}" muted autoplay></video>`);
  const readPlayer = () =>
    page.$eval("video", (video) => ({
      time: video.currentTime,
      height: video.videoHeight,
      hasEnded: video.ended,
      error: video.error?.message,
    }));
  const initialSegments = await readSegments();
  const initialSeconds = initialSegments.length > 0 ? sumSeconds(initialSegments) : 0;
  await waitUntilPasses(async () => {
    const player = await readPlayer();
    assert.ok(player.time > initialSeconds + 6, JSON.stringify(player));
  });
  assert.deepEqual(
    { ...(await readPlayer()), time: 0 },
    { time: 0, height: 720, hasEnded: false, error: undefined },
  );

  cluster.runCommand("recording", "stop", id);
  await waitUntilPasses(async () => assert.ok((await readPlayer()).hasEnded));
  const segments = await readSegments();
  assert.ok(playedIndexes.has(segments.at(-1).index), `playedIndexes=${[...playedIndexes]}`);

  // A live player chooses where it starts, and skips ahead when it is late. A stopped recording plays whole.
  await page.goto(new URL("/healthz", url).href);
  playedIndexes.clear();
  await page.setContent(`<video src="${url}" muted autoplay onplaying="this.playbackRate = 4"></video>`);
  await waitUntilPasses(async () => assert.ok((await readPlayer()).hasEnded));
  assert.deepEqual(
    segments.filter((segment) => !playedIndexes.has(segment.index)),
    [],
  );
  const { time } = await readPlayer();
  assert.ok(time > sumSeconds(segments) - 0.5, `ended at ${time} s of ${sumSeconds(segments)} s`);
}

test("Chromium plays a link over HTTPS from the recording's first second to its end", (context) =>
  playRecording(context, () => {}));

test("Chromium plays a link over HTTPS from the middle of a live recording to its end", (context) =>
  playRecording(context, (readSegments) =>
    waitUntilPasses(async () => {
      const lastSegments = (await readSegments()).slice(-3);
      assert.equal(lastSegments.filter((segment) => sumSeconds([segment]) > 1.5).length, 3);
    }),
  ));

test("Chromium starts a live link whose files it has all loaded", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const browser = await chromium.launch({ executablePath: CHROMIUM });
  cluster.browsers.push(browser);
  const client = spawn(RONDE, ["call", "join", "demo", "--publish-demo", "--count=2"], {
    cwd: cluster.directory,
    stdio: "ignore",
  });
  context.after(() => client.kill("SIGKILL"));
  const url = cluster.runCommand("recording", "link", cluster.runCommand("recording", "start", "demo"));
  const page = await browser.newPage();
  const loadedFiles = new Set();
  page.on("response", (response) => response.url().endsWith(".m4s") && loadedFiles.add(response.url()));
  await page.goto(new URL("/healthz", url).href);
  await page.setContent(`<video src="${url}" muted preload="auto"></video>`);
  await waitUntilPasses(() => assert.ok(loadedFiles.size >= 3));
  const error = await page.$eval("video", (video) => {
    video.play().catch(() => {});
    return new Promise((resolve) => {
      video.onerror = () => resolve(video.error.message);
      video.ontimeupdate = () => video.currentTime > 7 && resolve(null);
    });
  });
  assert.equal(error, null);
});

test(
  "Chromium plays a link whose last entries are very short",
  { skip: !process.env.RONDE_ASSERT_TARGETS && "on a busy machine the pauses can cost the node its lease" },
  (context) =>
    playRecording(context, async (readSegments, cluster) => {
      await waitUntilPasses(async () => assert.ok((await readSegments()).length >= 3));
      const { recordings } = await (await cluster.fetchApi("/v1/recordings", cluster.getNodeUrl(0))).json();
      // Each pause of the encoder ends a segment and leaves a gap.
      await waitUntilPasses(async () => {
        cluster.signalNode(recordings[0].writer_node, "SIGSTOP");
        await setTimeout(200);
        cluster.signalNode(recordings[0].writer_node, "SIGCONT");
        await setTimeout(50);
        for (const segment of (await readSegments()).slice(-3))
          assert.ok(sumSeconds([segment]) < 0.8, JSON.stringify(segment));
      });
    }),
);
