// Browsers that reach different nodes of a cluster that keeps calls together.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { SdkClient } from "./sdk_client.js";

const NODE_IDS = [0, 1, 2];

test("browsers are redirected to the node that a lookup names, and stay in the call when it fails", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3", "--placement=together"]);
  const getStatus = async (nodeId) => (await cluster.fetchApi("/v1/node", cluster.getNodeUrl(nodeId))).json();
  const lookup = await cluster.fetchApi("/v1/calls/demo/placement", cluster.getNodeUrl(0), "POST");
  const { node_id: homeId, url } = await lookup.json();
  assert.equal(url, new URL(cluster.getNodeUrl(homeId)).origin);

  const entryIds = NODE_IDS.filter((nodeId) => nodeId !== homeId);
  const [alice, bob] = await Promise.all(
    ["alice", "bob"].map((name, index) =>
      SdkClient.join(cluster, entryIds[index], name, { cameraHeight: 360 }),
    ),
  );
  await Promise.all([alice.waitForPictures("bob"), bob.waitForPictures("alice")]);
  assert.equal((await getStatus(homeId)).participant_count, 2);
  for (const nodeId of entryIds) assert.equal((await getStatus(nodeId)).counters.edge_redirects, 1);

  cluster.signalNode(homeId, "SIGKILL");
  await Promise.all([alice.waitForEvent("reconnected"), bob.waitForEvent("reconnected")]);
  await Promise.all([alice.waitForPictures("bob"), bob.waitForPictures("alice")]);
});
