import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { installPackage } from "./bundle.js";
import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { waitUntilPasses } from "./wait.js";

const WEBHOOK_SECRET = "a secret of this test only";

const directory = mkdtempSync(join(tmpdir(), "ronde-server-"));
after(() => rmSync(directory, { recursive: true }));
installPackage("server", directory);
writeFileSync(join(directory, "exports.mjs"), 'export * from "ronde-server";');
const { createJoinToken, RondeApi, verifyWebhook } = await import(join(directory, "exports.mjs"));

async function startServer(context, handleRequest) {
  const server = createServer(handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

async function collectField(elements, name) {
  const values = [];
  for await (const element of elements) values.push(element[name]);
  return values;
}

test("the tutorial's program records a call with a tenant's key", async (context) => {
  const events = [];
  const webhookUrl = await startServer(context, async (request, response) => {
    events.push(
      ...(await verifyWebhook(
        `${WEBHOOK_SECRET}\n`,
        await buffer(request),
        request.headers["ronde-signature"],
      )),
    );
    response.end();
  });
  writeFileSync(join(directory, "secret"), WEBHOOK_SECRET);
  const cluster = await Cluster.start(context, [
    `--webhook-url=${webhookUrl}`,
    `--webhook-secret-file=${directory}/secret`,
  ]);
  const urls = [0, 1, 2, 3, 4].map((nodeId) => cluster.getNodeUrl(nodeId));
  const tutorial = readFileSync(new URL("../../docs/integrate/tutorial.md", import.meta.url), "utf8");
  const scopes = tutorial.match(/--scope ([\w:,]+)/)[1];
  const apiKey = cluster.runCommand(
    "config",
    "add-key",
    "ronde-data/keys.toml",
    "backend",
    `--scope=${scopes}`,
    "--tenant=acme",
  );
  for (const url of urls) await waitUntilPasses(() => new RondeApi({ urls: url, apiKey }).listCalls().next());

  writeFileSync(join(directory, "app.mjs"), tutorial.match(/```js\n(.*?)```/s)[1]);
  const program = spawn(process.execPath, [join(directory, "app.mjs"), ...urls], {
    env: { RONDE_KEY: apiKey },
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => program.kill("SIGKILL"));
  const lines = createInterface({ input: program.stdout })[Symbol.asyncIterator]();
  for (const color of ["red", "blue"]) await Participant.join(cluster, (await lines.next()).value, color);
  const recordingId = (await lines.next()).value;
  assert.match(recordingId, /^acme~standup-/);
  cluster.runCommand("recording", "export", recordingId, "--output", "standup.mp4");
  assert.ok(readFileSync(join(cluster.directory, "standup.mp4")).length > 10_000);
  await waitUntilPasses(() =>
    assert.ok(
      events.some((event) => event.type === "recording.stopped" && event.recording_id === recordingId),
    ),
  );

  const api = new RondeApi({ urls, apiKey });
  await assert.rejects(api.deleteRecording(recordingId), {
    code: "permission_denied",
    status: 403,
    message: /recordings:delete/,
  });
  assert.deepEqual((await collectField(api.listParticipants("standup", { limit: 1 }), "identity")).sort(), [
    "alice",
    "bob",
  ]);
  cluster.signalNode(0, "SIGKILL");
  assert.equal((await api.removeParticipant("standup", "a/b é?")).identity, "a/b é?");
  await api.createCall({ call_id: "later" });
  await waitUntilPasses(async () =>
    assert.deepEqual(await collectField(api.listCalls({ limit: 1 }), "call_id"), [
      "acme~later",
      "acme~standup",
    ]),
  );
});

test("a request with an unknown outcome is repeated unchanged, and an incomplete listing fails", async (context) => {
  const bodies = [];
  const url = await startServer(context, async (request, response) => {
    const sendJson = (value) =>
      response.writeHead(200, { "Content-Type": "application/json" }).end(JSON.stringify(value));
    if (request.method === "GET") return sendJson({ calls: [], next_start_after: null, is_complete: false });
    const attemptCount = bodies.push(`${request.url} ${await buffer(request)}`);
    if (attemptCount % 3 === 1) return request.socket.destroy();
    if (attemptCount % 3 === 2) return response.writeHead(502).end("<html>");
    sendJson({});
  });
  const api = new RondeApi({ urls: [`${url}/ronde`], apiKey: "key" });
  await api.createCall();
  await api.issueSipPin({ call_id: "a" });
  assert.equal(bodies.length, 6);
  const [call, pin, ...others] = new Set(bodies);
  assert.match(call, /^\/ronde\/v1\/calls .*"call_id"/);
  assert.match(pin, /"idempotency_key"/);
  assert.deepEqual(others, []);

  await assert.rejects(new RondeApi({ urls: url, apiKey: "key", timeoutMs: 300 }).listCalls().next(), {
    code: "unavailable",
  });
  await assert.rejects(api.removeParticipant("a", ".."), { code: "invalid_argument" });
});

test("a stop outlasts the node's wait for the last segments", async (context) => {
  const NODE_WAIT_MS = 10_500;
  let requestCount = 0;
  const url = await startServer(context, (_, response) => {
    ++requestCount;
    response.setHeader("Content-Type", "application/json");
    setTimeout(() => response.end('{"state": "stopping"}'), NODE_WAIT_MS);
  });
  const recording = await new RondeApi({ urls: url, apiKey: "key" }).stopRecording("call-1");
  assert.deepEqual([recording.state, requestCount], ["stopping", 1]);
});

test("a forged or old webhook and a misspelled grant are rejected", async () => {
  const body = '{"events": []}';
  const sign = (time) =>
    `t=${time},v1=${createHmac("sha256", WEBHOOK_SECRET).update(`${time}.${body}`).digest("hex")}`;
  const nowSeconds = Math.floor(Date.now() / 1000);
  assert.deepEqual(await verifyWebhook(WEBHOOK_SECRET, body, sign(nowSeconds)), []);
  for (const [text, signature] of [
    [`${body} `, sign(nowSeconds)],
    [body, sign(nowSeconds - 400)],
    [body, undefined],
  ])
    await assert.rejects(verifyWebhook(WEBHOOK_SECRET, text, signature), { code: "unauthenticated" });
  await assert.rejects(verifyWebhook(undefined, body, sign(nowSeconds)), { code: "invalid_argument" });
  await assert.rejects(
    createJoinToken("key", { callId: "a", identity: "b", can_publish: false }),
    /can_publish/,
  );
});

test("the declarations describe the API's fields", () => {
  const source = `import { RondeApi } from "ronde-server";
    const api = new RondeApi({ urls: "", apiKey: "" });
    export const id: string = (await api.startRecording("a")).recording_id;
    // @ts-expect-error
    await api.setLayout("a", { layout: "circle" });
    // @ts-expect-error
    for await (const call of api.listCalls()) void call.absent_field;`;
  writeFileSync(join(directory, "check.mts"), source);
  const compiler = fileURLToPath(new URL("../../node_modules/.bin/tsc", import.meta.url));
  execFileSync(compiler, ["--noEmit", "--strict", "--module", "nodenext", "check.mts"], {
    cwd: directory,
    stdio: "inherit",
  });
});

test("readAudio passes a node that has its limit of readers, and throws if all have", async () => {
  const refusal = { type: "error", code: "resource_exhausted", message: "full" };
  const started = { type: "started", position: "1" };
  // Each of `answers` is for one connection, which then closes.
  const readTypes = async (answers) => {
    class MockWebSocket {
      constructor() {
        setImmediate(() => {
          this.onmessage({ data: JSON.stringify(answers.shift()) });
          this.onclose();
        });
      }
      close() {}
    }
    const api = new RondeApi({ urls: ["http://127.0.0.1:1", "http://127.0.0.1:2"], apiKey: "key" });
    const types = [];
    for await (const { type } of api.readAudio("demo", { WebSocket: MockWebSocket }))
      if (types.push(type) === 2) break;
    return types;
  };
  assert.deepEqual(await readTypes([refusal, started, refusal, refusal, { type: "heartbeat" }]), [
    "started",
    "heartbeat",
  ]);
  await assert.rejects(readTypes([refusal, refusal]), { code: "resource_exhausted" });
});
