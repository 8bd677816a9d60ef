import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

import { waitUntilPasses } from "../browser/wait.js";

const S3_PORT = 8333;
const [ACCESS_KEY, SECRET_KEY] = ["test-access-key", "test-secret-key"];
const BUCKET = "recordings";
// Of the proxy's clock. It is within the 15 minutes that SeaweedFS allows.
const CLOCK_OFFSET_MS = 600_000;

/** SeaweedFS on fixed ports of the test's network namespace, and a proxy before it that can delay or refuse. */
export class ObjectStore {
  directory = mkdtempSync(join(tmpdir(), "ronde-store-"));
  delayMs = 0;
  refusalStatus = undefined;
  #process;
  #proxy = createServer((incoming, outgoing) => this.#forwardRequest(incoming, outgoing));

  static async start(testContext) {
    assert.ok(process.env.RONDE_TEST_NAMESPACE, "run this test with tests/browser/run");
    const store = new ObjectStore();
    testContext.after(async () => {
      store.#proxy.close().closeAllConnections();
      await store.killServer();
      rmSync(store.directory, { recursive: true });
    });
    const credentials = [{ accessKey: ACCESS_KEY, secretKey: SECRET_KEY }];
    const identities = [{ name: "ronde", credentials, actions: ["Admin", "Read", "Write", "List"] }];
    writeFileSync(join(store.directory, "identities.json"), JSON.stringify({ identities }));
    await once(store.#proxy.listen(0, "127.0.0.1"), "listening");
    await store.startServer();
    return store;
  }

  async startServer() {
    const options = `-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64
      -volume.max=64 -volume.minFreeSpace=1MiB -s3 -s3.port=${S3_PORT} -s3.config=identities.json`;
    this.#process = spawn(process.env.WEED, ["server", ...options.split(/\s+/)], {
      cwd: this.directory,
      stdio: "ignore",
    });
    await waitUntilPasses(async () => {
      await this.sendRequest("PUT", "").catch(() => {});
      await this.sendRequest("PUT", "/probe", ["--data", "probe"]);
      await this.sendRequest("DELETE", "/probe");
    });
  }

  async killServer() {
    if (this.#process.kill("SIGKILL")) await once(this.#process, "exit");
  }

  /** Returns the options of `ronde up`. */
  createOptions(secretKey = SECRET_KEY) {
    const path = join(this.directory, "credentials.toml");
    writeFileSync(path, `access_key_id = "${ACCESS_KEY}"\nsecret_access_key = "${secretKey}"\n`);
    return [
      `object_storage_url = "http://127.0.0.1:${this.#proxy.address().port}/${BUCKET}"`,
      `object_storage_credentials_file = "${path}"`,
      'object_storage_prefix = "meet"',
      "object_storage_drop_replicas = true",
      "object_storage_drop_delay_s = 1",
    ].map((line) => `--node-setting=${line}`);
  }

  /** Bypasses the proxy. */
  async sendRequest(method, target, curlArguments = []) {
    const options = `--silent --show-error --fail --max-time 10 --aws-sigv4 aws:amz:us-east-1:s3 --user ${ACCESS_KEY}:${SECRET_KEY}
      --header x-amz-content-sha256:UNSIGNED-PAYLOAD --request ${method} http://127.0.0.1:${S3_PORT}/${BUCKET}${target}`;
    const { stdout } = await promisify(execFile)("curl", [...options.split(/\s+/), ...curlArguments], {
      encoding: "buffer",
      maxBuffer: Infinity,
    });
    return stdout;
  }

  readObject(location) {
    return this.sendRequest("GET", new URL(location).pathname.slice(BUCKET.length + 1));
  }

  /** Returns the keys of the objects and of the unfinished uploads. */
  async listKeys() {
    const listings = [
      await this.sendRequest("GET", "?list-type=2"),
      await this.sendRequest("GET", "?uploads="),
    ];
    return [...listings.join().matchAll(/<Key>(.*?)<\/Key>/g)]
      .map((match) => match[1])
      .filter((key) => key.startsWith("meet/") && !key.endsWith("/"));
  }

  async #forwardRequest(incoming, outgoing) {
    await setTimeout(this.delayMs);
    if (this.refusalStatus)
      return outgoing
        .writeHead(this.refusalStatus, { Connection: "close" })
        .end("<Error><Code>SlowDown</Code></Error>");
    const { method, url: path, headers } = incoming;
    const storeTime = new Date(Date.now() + CLOCK_OFFSET_MS);
    const date = storeTime.toUTCString();
    const signatureTime = Date.parse(headers["x-amz-date"].replace(/(....)(..)(.....)(..)/, "$1-$2-$3:$4:"));
    if (!(Math.abs(signatureTime - storeTime) < CLOCK_OFFSET_MS / 2))
      return outgoing
        .writeHead(403, { Connection: "close", date })
        .end("<Error><Code>RequestTimeTooSkewed</Code></Error>");
    // As a bucket with Object Lock does. SeaweedFS compares the value with the body.
    if (method === "PUT" && !headers["content-md5"])
      return outgoing
        .writeHead(400, { Connection: "close", date })
        .end("<Error><Code>InvalidRequest</Code></Error>");
    const forwarded = request({ host: "127.0.0.1", port: S3_PORT, method, path, headers }, (response) =>
      response
        .on("error", () => outgoing.destroy())
        .pipe(outgoing.writeHead(response.statusCode, { ...response.headers, date })),
    );
    incoming.pipe(forwarded.on("error", () => outgoing.destroy()));
  }
}
