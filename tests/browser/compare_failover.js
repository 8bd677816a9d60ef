// Measures the picture gap when a node is paused, and the traffic of an idle standby.
// Usage: DESIGNS=none,restart,standby IDLE_S=20 BROWSER=chromium tests/browser/run tests/browser/compare_failover.js

import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { runShell } from "../network/test_network.js";
import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";

const { DESIGNS = "none,restart,standby", BROWSER = "chromium" } = process.env;
const NAMES = ["alice", "bob"];

// Runs in the page.
function countSignallingBytes(usesIceRestart) {
  Object.assign(window, { usesIceRestart, joinBytes: 0 });
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (text) {
    if (text.includes('"type":"join"')) {
      window.joinBytes = text.length;
      this.addEventListener("message", ({ data }) => (window.joinBytes += data.length), { once: true });
    }
    send.call(this, text);
  };
}

for (const design of DESIGNS.split(",")) {
  test(design, async (context) => {
    runShell("nft flush ruleset");
    const cluster = await Cluster.start(context, ["--nodes=2", "--ip=10.0.0.2"]);
    const ports = [0, 1]
      .map((nodeId) => new URL(cluster.getNodeUrl(nodeId)).port)
      .concat(process.env.MEDIA_PORTS?.split(",") ?? [20002, 20003]);
    const clients = await Promise.all(
      NAMES.map(async (name) => {
        const client = await SdkClient.open(cluster, cluster.getNodeUrl(0), BROWSER);
        await client.evaluate(countSignallingBytes, design === "restart");
        await client.join([cluster.createToken(name)], {
          cameraHeight: Number(process.env.CAMERA_HEIGHT ?? 360),
          standby: design !== "none",
        });
        return client;
      }),
    );
    const forEachViewer = (action) =>
      Promise.all(clients.map((client, index) => action(client, NAMES[1 - index], index)));
    await forEachViewer((client, sender) => client.waitForPictures(sender, undefined, 30));
    if (design !== "none") await forEachViewer((client) => client.waitForStandby());
    if (process.env.IDLE_S) {
      await setTimeout(15_000);
      runShell(`nft 'table ip count { chain input { type filter hook input priority 0;
        th dport { ${ports[1]}, ${ports[3]} } counter; th sport { ${ports[1]}, ${ports[3]} } counter; }; }'`);
      await setTimeout(process.env.IDLE_S * 1000);
      runShell("nft list table ip count >&2; ss -lnup >&2");
    }
    const startIndexes = await forEachViewer(
      async (client, sender) => (await client.listPictures(sender)).length - 1,
    );
    cluster.signalNode(0, "SIGSTOP");
    await setTimeout(4000);
    cluster.signalNode(0, "SIGCONT");
    const gapsMs = await forEachViewer(async (client, sender, index) => {
      const pictures = await client.listPictures(sender, startIndexes[index]);
      const times = [...pictures.map(({ time }) => time), await client.evaluate(() => performance.now())];
      return Math.round(Math.max(...times.slice(1).map((time, index) => time - times[index])));
    });
    const [joinBytes, events, roundTrip] = await clients[0].evaluate(async () => [
      joinBytes,
      app.events.filter((event) => event.includes("connect")).join(),
      [...((await app.room.getStats())?.values() ?? [])].find((entry) => entry.nominated)
        ?.currentRoundTripTime,
    ]);
    console.log(
      `RESULT ${BROWSER} ${design} gaps_ms=${gapsMs} join_bytes=${joinBytes} round_trip_s=${roundTrip} ${events}`,
    );
  });
}
