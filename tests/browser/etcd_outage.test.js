// While etcd is down, a new participant waits, and the call's other participants continue.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./cluster.js";
import { Participant } from "./participant.js";
import { SdkClient } from "./sdk_client.js";

// Exceeds the SDK's timeout of 10 s for one join.
const OUTAGE_DURATION_MS = 12_000;

test("joins during an outage of etcd succeed by themselves after it", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const alice = await SdkClient.join(cluster, 0, "alice", { cameraHeight: 0 });
  const bob = await SdkClient.open(cluster, cluster.getNodeUrl(1));
  const guest = await Participant.open(cluster, cluster.joinUrls[0], "red");
  const bobToken = cluster.createToken("bob");

  let bobOutcome = "pending";
  let warning;
  cluster.signalEtcd("SIGSTOP");
  try {
    bob.join([bobToken], { cameraHeight: 0 }).then(
      () => (bobOutcome = "connected"),
      (error) => (bobOutcome = error.message),
    );
    await guest.clickButton("Join the call");
    await sleep(OUTAGE_DURATION_MS);
    warning = await guest.page.innerText("#warning");
    assert.equal(bobOutcome, "pending");
    await alice.waitForRoster([]);
  } finally {
    cluster.signalEtcd("SIGCONT");
  }
  assert.match(warning, /temporarily unavailable/);

  await alice.waitForRoster(["bob", "guest-1"]);
  await bob.waitForRoster(["alice", "guest-1"]);
  assert.equal(bobOutcome, "connected");
  await guest.waitForNodeId();
  assert.equal(await guest.page.locator("#warning:visible, #error:visible").count(), 0);
  assert.deepEqual(await alice.listEvents("reconnecting"), []);
});
