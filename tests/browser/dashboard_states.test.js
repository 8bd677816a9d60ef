import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "./cluster.js";
import { MockApi } from "./mock_api.js";
import { SdkClient } from "./sdk_client.js";
import { StaticPage } from "./static_page.js";

test("the dashboard names the faults of cells, and keeps errors and the focus", async (context) => {
  const mock = await MockApi.start(context);
  const dashboard = await StaticPage.open(context, `${mock.url}/dashboard`);
  const { page } = dashboard;
  await dashboard.submitText("#key", mock.apiKey);

  await context.test("a node changes its state, and cannot be forgotten", async () => {
    await page.focus('.node[data-id="3"][data-state="ready"]');
    mock.failedIds = [3];
    await page.waitForSelector('.node[data-id="3"][data-state="failed"]');
    assert.equal(await page.evaluate(() => document.activeElement.dataset.id), "3");
    await page.click('.node[data-id="3"]');
    await page.click("#forget-node");
    await dashboard.waitForText("#nodes-panel .alert", /Cannot forget node 3: no response in time$/);
    mock.failedIds = [3, 6];
    await page.waitForSelector('.node[data-id="6"][data-state="failed"]');
    assert.match(await dashboard.getText("#nodes-panel .alert"), /Cannot forget node 3/);
  });

  await context.test(
    "one cell lacks etcd, one is draining, one is lost, and the directory is down",
    async () => {
      const health = {
        are_monitors_reachable: true,
        is_metadata_store_reachable: true,
        metadata_write_error: null,
      };
      mock.clusterFields = {
        unreachable_cells: ["eu-1"],
        cells: [
          { ...health, name: "eu-0" },
          { ...health, name: "us-0", is_metadata_store_reachable: false },
        ],
      };
      mock.cellList = {
        is_directory_reachable: false,
        cells: [
          { name: "eu-0", state: "draining", protection: "none", partner: null },
          { name: "eu-1", state: "active", protection: "moved", partner: "eu-0" },
          { name: "us-0", state: "active", protection: "none", partner: null },
        ],
      };
      await dashboard.waitForText(
        "#alerts",
        /^The directory does not answer.* cell eu-1\. Its calls have moved to cell eu-0\..* Cell us-0: etcd does not answer\. Cell eu-0 is draining\.$/,
      );
    },
  );
});

test("the dashboard finds calls and recordings, and says why somebody gets no video", async (context) => {
  const cluster = await Cluster.start(context, ["--nodes=3"]);
  const longIds = ["a", "b"].map((suffix) => `${"weekly-meeting-".repeat(6)}${suffix}`);
  for (const callId of longIds) cluster.runCommand("call", "create", callId);
  const recordingId = cluster.runCommand("recording", "start", longIds[0]);
  cluster.runCommand("call", "create", "demo", "--has-waiting-room", "true");
  await SdkClient.join(cluster, 0, "gus", {
    cameraHeight: 0,
    hasMicrophone: false,
    tokenOptions: ["--role=guest"],
  });
  const dashboard = await StaticPage.open(context, `${cluster.getNodeUrl(0)}/dashboard`);
  await dashboard.submitText("#key", cluster.readApiKey());

  await dashboard.waitForText("#recordings", /ok waiting for a meeting/);
  await dashboard.waitForText("#calls", /meeting-a created .* no meeting/);
  const countClippedCells = (cells) => cells.filter((cell) => cell.scrollWidth > cell.clientWidth).length;
  assert.equal(await dashboard.page.$$eval("#calls td, #recordings td", countClippedCells), 0);
  await dashboard.saveScreenshot("dashboard-long-ids");

  await dashboard.submitText("#lookup", "weekly");
  await dashboard.waitForText("#lookup-error", /Several calls match/);
  await dashboard.submitText("#lookup", recordingId);
  await dashboard.waitForText("#call-recording", new RegExp(`^Recording ${recordingId}`));
  await dashboard.submitText("#lookup", "emo");
  await dashboard.waitForText("#call", /^1 participant on 1 node,.* gus .* in the waiting room/);
  cluster.runCommand("participant", "update", "demo", "gus", "--can-subscribe=false");
  cluster.runCommand("participant", "admit", "demo", "gus");
  await dashboard.waitForText("#call", / gus .* may not subscribe/);
});
