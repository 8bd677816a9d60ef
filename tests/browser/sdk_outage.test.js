import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const OUTAGE_RULES = `table inet outage {
  chain output { type filter hook output priority 0; tcp dport 20000-20009 reject with tcp reset; }
}`;

// Runs in the page.
function countAttempts() {
  Object.assign(window, { socketCount: 0, probeCount: 0 });
  const { fetch } = window;
  window.fetch = (...fetchArguments) => (++window.probeCount, fetch(...fetchArguments));
  window.WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      ++window.socketCount;
      window.firstSocket ??= this;
    }
  };
}

/** Returns the counts of `countAttempts` from an outage of 40 attempts, after which the client has resumed. */
async function runOutage(context, contentSecurityPolicy) {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const client = await SdkClient.open(cluster, cluster.getNodeUrl(0));
  if (contentSecurityPolicy) {
    await client.evaluate((content) => {
      const element = Object.assign(document.createElement("meta"), { content });
      element.httpEquiv = "Content-Security-Policy";
      document.head.append(element);
    }, contentSecurityPolicy);
  }
  await client.evaluate(countAttempts);
  await client.join([cluster.createToken("alice")], { cameraHeight: 0, hasMicrophone: false });
  execFileSync("nft", ["--file=-"], { input: OUTAGE_RULES });
  let counts;
  try {
    await client.evaluate(() => window.firstSocket.onclose());
    counts = await waitUntilPasses(async () => {
      const [socketCount, probeCount] = await client.evaluate(() => [window.socketCount, window.probeCount]);
      assert.ok(socketCount + probeCount >= (contentSecurityPolicy ? 20 : 40));
      return { socketCount, probeCount };
    });
  } finally {
    execFileSync("nft", ["delete table inet outage"]);
  }
  await client.waitForEvent("reconnected");
  return counts;
}

test("an outage of the network costs too few WebSockets for Chromium to delay the next", async (context) => {
  const { socketCount } = await runOutage(context);
  // With 16 failures after one success, Chromium's delay is at most 20 ms.
  assert.ok(socketCount <= 17, `socketCount=${socketCount}`);
});

test("a page whose policy allows only WebSockets keeps retrying with them", async (context) => {
  const { probeCount } = await runOutage(context, "connect-src ws:");
  assert.ok(probeCount >= 1 && probeCount <= 3, `probeCount=${probeCount}`);
});

test("a moderator's request that the node cannot parse is rejected", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=1"]);
  const client = await SdkClient.join(cluster, 0, "host", {
    cameraHeight: 0,
    hasMicrophone: false,
    tokenOptions: ["--role=moderator"],
  });
  const outcomes = await client.evaluate(() => {
    const { moderation } = app.room;
    const deepValue = JSON.parse("[".repeat(100) + "]".repeat(100));
    // Only the timeout ends the last request, and it fires once the valid request has been answered.
    const { setTimeout } = window;
    const timeouts = [];
    window.setTimeout = (callback, delayMs, ...rest) =>
      delayMs === 60_000 ? void timeouts.push(callback) : setTimeout(callback, delayMs, ...rest);
    const requests = [
      moderation.updateParticipant("host", { metadata: "a😀".slice(0, 2) }),
      moderation.removeParticipant(42),
      moderation.updateCall({ maxParticipants: 5n }),
      moderation.updateParticipant("host", { metadata: "x".repeat(300_000) }),
      moderation.updateCall({ isLocked: deepValue }),
      moderation.updateCall({ isLocked: true }).finally(() => timeouts.forEach((callback) => callback())),
    ];
    return Promise.all(
      requests.map((request) =>
        request.then(
          () => "done",
          (error) => error.code,
        ),
      ),
    );
  });
  assert.deepEqual(outcomes, [...Array(4).fill("invalid_argument"), "timeout", "done"]);
  assert.deepEqual(await client.listEvents("reconnecting"), []);
});
