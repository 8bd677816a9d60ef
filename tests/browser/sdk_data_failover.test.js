// Data messages that are confirmed while their recipient's node is paused.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";
import { waitUntilPasses } from "./wait.js";

const WITHOUT_DEVICES = { cameraHeight: 0, hasMicrophone: false };

// Runs in the page. A refused message gets a new number, because it may have been sent on.
async function publishNumbers() {
  window.confirmedPayloads = [];
  for (let number = 0; !window.isStopped; ++number) {
    const payload = String(number);
    await app.room.publishData(payload).then(
      () => window.confirmedPayloads.push(payload),
      () => {},
    );
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
}

for (const standby of [true, false]) {
  test(`a recipient gets each confirmed message once across a failover, standby=${standby}`, async (context) => {
    const cluster = await Cluster.start(context, ["--nodes=3"]);
    const [sender, recipient] = await Promise.all([
      SdkClient.join(cluster, 0, "sender", WITHOUT_DEVICES),
      SdkClient.join(cluster, 1, "recipient", { ...WITHOUT_DEVICES, standby }),
    ]);
    await sender.waitForRoster(["recipient"]);
    if (standby) await recipient.waitForStandby();
    const listConfirmed = () => sender.evaluate(() => window.confirmedPayloads ?? []);
    const listReceived = async () =>
      (await recipient.listEvents("dataReceived")).map((event) => event.split(" ")[1]);
    const waitForMoreMessages = async () => {
      const expectedCount = (await listReceived()).length + 10;
      await waitUntilPasses(async () => assert.ok((await listReceived()).length >= expectedCount));
    };
    const publishing = sender.evaluate(publishNumbers);
    await waitForMoreMessages();

    const nodeId = await recipient.evaluate(() => app.room.nodeId);
    cluster.signalNode(nodeId, "SIGSTOP");
    await waitUntilPasses(async () =>
      assert.notEqual(await recipient.evaluate(() => app.room.nodeId), nodeId),
    );
    await waitForMoreMessages();
    cluster.signalNode(nodeId, "SIGCONT");
    await sender.evaluate(() => (window.isStopped = true));
    await publishing;

    const confirmed = await listConfirmed();
    await waitUntilPasses(async () =>
      assert.deepEqual(
        (await listReceived()).filter((payload) => confirmed.includes(payload)),
        confirmed,
      ),
    );
  });
}
