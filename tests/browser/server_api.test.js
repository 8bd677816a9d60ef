import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { Cluster, RONDE } from "./cluster.js";
import { Participant } from "./participant.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const SECRET = "a secret of this test only";

/** Starts a receiver on loopback that refuses its first request, and returns the options of `ronde up`. */
async function startReceiver(context, eventsById) {
  const guide = readFileSync(new URL("../../docs/integrate/webhooks.md", import.meta.url), "utf8");
  const example = guide.match(/```js\n(.*?)```/s)[1];
  const { isAuthentic } = await import(`data:text/javascript,${encodeURIComponent(example)}`);
  const forgedSignature = `t=1,v1=${createHmac("sha256", SECRET).update("1.{}").digest("hex")}`;
  assert.ok(!isAuthentic(forgedSignature, "{}", SECRET));
  let requestCount = 0;
  const server = createServer(async (request, response) => {
    const body = await text(request);
    assert.ok(isAuthentic(request.headers["ronde-signature"], body, SECRET));
    assert.ok(!isAuthentic(request.headers["ronde-signature"], `${body} `, SECRET));
    if (requestCount++ === 0) return response.writeHead(500).end();
    for (const event of JSON.parse(body).events) eventsById.set(event.id, event);
    response.writeHead(204).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const directory = mkdtempSync(join(tmpdir(), "ronde-webhook-"));
  writeFileSync(join(directory, "secret"), `${SECRET}\r\n`);
  context.after(() => {
    server.close().closeAllConnections();
    rmSync(directory, { recursive: true });
  });
  return [
    `--webhook-url=http://127.0.0.1:${server.address().port}/events`,
    `--webhook-secret-file=${join(directory, "secret")}`,
  ];
}

test("commands mute, remove and end, and the page, the SDK and webhooks report it", async (context) => {
  const eventsById = new Map();
  const cluster = await Cluster.start(context, await startReceiver(context, eventsById));
  const run = (...commandArguments) => cluster.runCommand(...commandArguments);
  const readJson = (...commandArguments) => JSON.parse(run(...commandArguments, "--json"));
  const listEvents = () =>
    [...eventsById.values()].map(({ type, identity, reason }) => [type, identity, reason].join(" ").trim());

  assert.equal((await (await cluster.fetchApi("/v1/openapi.json")).json()).openapi, "3.1.0");
  assert.equal(run("call", "create", "demo"), "demo");
  assert.match(run("call", "list"), /^demo +created +0 /m);
  const guest = await Participant.join(cluster, cluster.joinUrls[0], "red");
  await guest.waitForNodeId();
  const identity = "bob/é?";
  const bob = await SdkClient.join(cluster, 1, identity, { tokenOptions: ["--name=\u001b[2JBob"] });
  await waitUntilPasses(() => assert.match(run("call", "explain", "demo"), /guest-1 camera .* forward /));
  assert.match(run("participant", "list", "demo"), /^bob\/é\? +"\\x1b\[2JBob" /m);
  assert.match(run("cluster", "status"), /^Calls +1 with 2 participants/m);
  assert.equal(readJson("node", "list").nodes.length, 5);

  await context.test("a mute turns the source off, and keeps it off", async () => {
    run("participant", "mute", "demo", identity);
    await bob.waitForEvent("serverMuteChanged microphone true");
    await assert.rejects(
      bob.evaluate(() => app.room.localParticipant.setMicrophoneEnabled(true)),
      /muted the microphone/,
    );
    run("participant", "mute", "demo", "guest-1", "--kind=camera");
    await guest.page.getByText("The host has muted your camera.").waitFor();
    assert.ok(await guest.page.locator("#camera").isDisabled());
    run("participant", "unmute", "demo", "guest-1", "--kind=camera");
    await guest.clickButton("Camera");
    await waitUntilPasses(() =>
      assert.deepEqual(
        readJson("participant", "list", "demo").participants.map(({ sources }) => sources),
        [["camera"], ["microphone", "camera"]],
      ),
    );
  });

  await context.test(
    "a node that does not answer is named, and its failure is no leave or join",
    async () => {
      const [{ controller_node: controllerNode }] = readJson("call", "list").calls;
      const server = `--server=${new URL(cluster.getNodeUrl((controllerNode + 1) % 5)).host}`;
      await waitUntilPasses(() => assert.equal(eventsById.size, 3));
      cluster.signalNode(controllerNode, "SIGKILL");
      const result = spawnSync(RONDE, ["node", "list", server], { cwd: cluster.directory, encoding: "utf8" });
      // On a slow machine, the node is revoked before the command starts.
      if (result.status === 0) assert.match(result.stdout, new RegExp(`^${controllerNode} .* failed `, "m"));
      else
        assert.deepEqual(
          [result.status, result.stderr],
          [3, `ronde: incomplete: no answer from node ${controllerNode}\n`],
        );
      await waitUntilPasses(() => {
        const { subscribers } = readJson("call", "explain", "demo");
        assert.deepEqual(
          subscribers.map(({ state }) => state),
          ["connected", "connected"],
        );
      });
    },
  );

  run("participant", "remove", "demo", identity);
  await waitUntilPasses(async () => assert.equal(await bob.evaluate(() => app.room.state), "disconnected"));
  await waitUntilPasses(() => assert.equal(eventsById.size, 5));
  assert.equal(run("call", "end", "demo"), "demo ended");
  await guest.page.getByRole("heading", { name: "The call has ended" }).waitFor();
  await waitUntilPasses(() =>
    assert.deepEqual(listEvents(), [
      "call.started",
      "participant.joined guest-1",
      `participant.joined ${identity}`,
      "call.recovered",
      `participant.left ${identity} removed`,
      "participant.left guest-1 call_ended",
      "call.ended  call_ended",
    ]),
  );

  await cluster.interrupt();
  await cluster.runUp();
  run("call", "create", "demo");
  await guest.page.goto(`${cluster.getNodeUrl(2)}/#token=${cluster.createToken(identity)}`);
  await guest.page.getByRole("heading", { name: /removed/ }).waitFor();
  assert.ok(await guest.page.locator("#join").isHidden());
});
