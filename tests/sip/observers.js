import assert from "node:assert/strict";
import { createHash, createHmac, randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";

/** Keeps the first arrival of each event that has a valid signature. */
export class WebhookReceiver {
  #eventsById = new Map();

  static async start(testContext) {
    const receiver = new WebhookReceiver();
    const directory = mkdtempSync(join(tmpdir(), "ronde-webhook-"));
    const secret = randomBytes(32).toString("hex");
    writeFileSync(join(directory, "secret"), secret, { mode: 0o600 });
    const server = createServer(async (request, response) => {
      const body = await text(request).catch(() => "");
      const [, time, digest] = request.headers["ronde-signature"].match(/^t=(\d+),v1=(.*)$/);
      if (digest === createHmac("sha256", secret).update(`${time}.${body}`).digest("hex")) {
        for (const event of JSON.parse(body).events)
          receiver.#eventsById.set(
            event.id,
            receiver.#eventsById.get(event.id) ?? { ...event, arrivalTime: Date.now() },
          );
      }
      response.end();
    });
    await once(server.listen(0, "127.0.0.1").unref(), "listening");
    testContext.after(() => rmSync(directory, { recursive: true }));
    receiver.upArguments = [
      `--webhook-url=http://127.0.0.1:${server.address().port}/`,
      `--webhook-secret-file=${join(directory, "secret")}`,
    ];
    return receiver;
  }

  listEvents(callId, endTime) {
    return [...this.#eventsById.values()].filter(
      (event) => event.call_id === callId && event.arrivalTime < endTime,
    );
  }
}

/** Reads a recording from random nodes while it is written, and keeps each segment that was listed as saved. */
export class RecordingReader {
  #cluster;
  #nodeUrls;
  #listings = new Set();
  #digestsByIndex = new Map();

  constructor(site, nodeUrls, recordingId) {
    this.#cluster = site.cluster;
    this.#nodeUrls = nodeUrls;
    this.recordingId = recordingId;
    this.path = `/v1/recordings/${recordingId}`;
  }

  async #readDigest(nodeUrl, index) {
    const response = await this.#cluster.fetchApi(`${this.path}/segments/${index}`, nodeUrl);
    return createHash("sha256")
      .update(Buffer.from(await response.arrayBuffer()))
      .digest("hex");
  }

  async #readTimeline(nodeUrl) {
    const timeline = await (await this.#cluster.fetchApi(this.path, nodeUrl)).json();
    const describeSegment = (segment) =>
      [
        segment.index,
        segment.epoch,
        segment.start_us,
        segment.end_us,
        segment.frame_count,
        segment.checksum,
      ].join();
    return { ...timeline, listings: timeline.segments.map(describeSegment) };
  }

  async poll(isRunning) {
    for (; isRunning(); await setTimeout(200)) {
      const nodeUrl = this.#nodeUrls[randomInt(this.#nodeUrls.length)];
      try {
        const { segments, listings } = await this.#readTimeline(nodeUrl);
        for (const listing of listings) this.#listings.add(listing);
        for (const { index } of segments.filter(({ index }) => !this.#digestsByIndex.has(index)))
          this.#digestsByIndex.set(index, await this.#readDigest(nodeUrl, index));
      } catch {
        // The node or etcd is down.
      }
    }
  }

  /** Asserts that all that was read before is listed unchanged and has the same bytes. Returns the timeline. */
  async verifySavedSegments(nodeUrl) {
    const [expectedListings, expectedDigests] = [[...this.#listings], [...this.#digestsByIndex]];
    const timeline = await this.#readTimeline(nodeUrl);
    assert.ok(expectedDigests.length > 0);
    assert.deepEqual(
      expectedListings.filter((listing) => !timeline.listings.includes(listing)),
      [],
    );
    for (const [index, digest] of expectedDigests)
      assert.equal(await this.#readDigest(nodeUrl, index), digest, `index=${index}`);
    return timeline;
  }
}
