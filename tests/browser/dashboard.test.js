import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";

import { Cluster, RONDE } from "./cluster.js";
import { MARKUP, MockApi } from "./mock_api.js";
import { StaticPage } from "./static_page.js";
import { waitUntilPasses } from "./wait.js";

async function openMockDashboard(context) {
  const mock = await MockApi.start(context);
  const dashboard = await StaticPage.open(context, `${mock.url}/dashboard`);
  await dashboard.submitText("#key", mock.apiKey);
  await dashboard.waitForText("#calls", /call-00049/);
  await dashboard.waitForText("#nodes", /zone-a: 200 of 200 ready/);
  return { mock, dashboard };
}

test("the dashboard follows a recorded call through the loss of its encoder's node, then of its own", async (context) => {
  const cluster = await Cluster.start(context);
  const demoArguments = ["call", "join", "--publish-demo", "--count=2", "--save-composite=demo.h264"];
  const demo = spawn(RONDE, demoArguments, { cwd: cluster.directory, stdio: "ignore" });
  context.after(() => demo.kill("SIGKILL"));
  await waitUntilPasses(() => cluster.runCommand("recording", "start", "--call", "demo"));
  const encoderId = await waitUntilPasses(async () => {
    const { composite_node: nodeId } = await (await cluster.fetchApi("/v1/calls/demo")).json();
    assert.notEqual(nodeId, null);
    return nodeId;
  });
  const ownId = (encoderId + 1) % 5;

  const dashboard = await StaticPage.open(context, `${cluster.getNodeUrl(ownId)}/dashboard`);
  for (const wrongKey of ["wrong", "ключ"]) {
    await dashboard.submitText("#key", wrongKey);
    await dashboard.waitForText("#key-error", /not the cluster's api_key/);
  }
  assert.doesNotMatch(await dashboard.page.content(), /demo|zone/);
  await dashboard.submitText("#key", ` ${cluster.readApiKey()} `);
  await dashboard.waitForText(
    "#figures",
    /Nodes 5 of 5 .*slots 1 of .*Calls 1 3 participants.*Recorded calls 1 0 not being saved/,
  );
  await waitUntilPasses(async () => {
    const [{ health }] = (await (await cluster.fetchApi("/v1/recordings")).json()).recordings;
    // On a busy machine the composite falls below its frame rate, which makes the recording incomplete.
    assert.match(health, /^(ok|incomplete)$/);
    assert.match(
      await dashboard.getText("#recordings"),
      new RegExp(`demo\\S+ ${health} recording \\S+ \\S+ ${encoderId} \\d, \\d, \\d`),
    );
  });
  await dashboard.page.click("#calls a");
  await dashboard.waitForText(
    "#call",
    new RegExp(`transcode composite composite/h264/720p from node ${encoderId}`),
  );
  await dashboard.waitForText("#call-recording", /saved in [1-9]\d* segments/);

  cluster.signalNode(encoderId, "SIGKILL");
  await dashboard.waitForText("#alerts", new RegExp(`Failed: node ${encoderId}\\.`));
  await dashboard.waitForText("#figures", /Nodes 4 of 5/);
  await dashboard.waitForText(
    "#call",
    new RegExp(`composite/h264/720p from node [^${encoderId}].*(node_failed|720p from node) ${encoderId}\\b`),
  );
  await dashboard.waitForText("#call-recording", /writer_failed/);
  await dashboard.saveScreenshot("dashboard");
  await dashboard.page.setViewportSize({ width: 390, height: 844 });
  await dashboard.saveScreenshot("dashboard-phone");
  assert.ok(await dashboard.page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  await dashboard.page.setViewportSize({ width: 1400, height: 900 });

  // The gaps of a stopped recording open while the call has a newer one, and the call's history outlives it.
  const ownUrl = cluster.getNodeUrl(ownId);
  const { recording_id: firstId } = await (await cluster.fetchApi("/v1/calls/demo", ownUrl)).json();
  const serverArguments = ["--server", ownUrl, "--key-file", "ronde-data/keys.toml"];
  cluster.runCommand("recording", "stop", firstId, ...serverArguments);
  cluster.runCommand("recording", "start", "--call", "demo", ...serverArguments);
  await dashboard.waitForText("#recordings", /stopped: requested/);
  cluster.runCommand("call", "end", "demo", ...serverArguments);
  await dashboard.page.click(`#recordings a >> text=${firstId}`);
  await dashboard.waitForText("#call-recording", new RegExp(`^Recording ${firstId}: .*writer_failed`));
  await dashboard.waitForText("#call", /^No participants now.*Loss down.*node_failed/);
  await dashboard.saveScreenshot("dashboard-ended");
  cluster.runCommand("call", "create", "demo", ...serverArguments);
  await dashboard.waitForText("#calls", /demo created/);
  await dashboard.submitText("#lookup", "absent");
  await dashboard.waitForText("#call-error", /absent/);
  await dashboard.page.fill("#lookup", "EM");
  await dashboard.waitForText("#calls", /demo/);

  cluster.signalNode(ownId, "SIGKILL");
  await dashboard.waitForText("#alerts", new RegExp(`Lost node ${ownId}, which serves this page`));
  await dashboard.waitForText("#calls.stale", /demo/);
  await dashboard.saveScreenshot("dashboard-lost");
  const storedText = await dashboard.page.evaluate(() =>
    JSON.stringify([localStorage, sessionStorage, document.cookie, location.href]),
  );
  assert.ok(![storedText, ...dashboard.requestUrls].join().includes(cluster.readApiKey()));
  await dashboard.page.locator("#alerts a").first().click();
  await dashboard.submitText("#key", cluster.readApiKey());
  await dashboard.waitForText("#figures", /Nodes 3 of 5 ready; 2 failed/);
});

test("the dashboard pages through 40,000 calls on 600 nodes, and keeps names as text", async (context) => {
  const { mock, dashboard } = await openMockDashboard(context);
  assert.equal(await dashboard.countElements(".node"), 600);
  await dashboard.page.click("#calls-pager >> text=Next");
  await dashboard.waitForText("#calls tbody", /^call-00050 .* call-00099 /);
  assert.equal(await dashboard.page.evaluate(() => document.activeElement.textContent), "Next");
  await dashboard.page.click("#recordings-pager >> text=Next");
  const link = dashboard.page.locator("#recordings a >> text=call-00396.1");
  await link.scrollIntoViewIfNeeded();
  const linkPosition = await link.boundingBox();
  await link.click();
  await dashboard.waitForText("#call-recording", /^Recording call-00396.1.* empty Nothing is saved/);
  await dashboard.page.click("#call-panel >> text=Close");
  await dashboard.waitForText("#recordings tbody", /^call-00200.1 /);
  await waitUntilPasses(async () => assert.deepEqual(await link.boundingBox(), linkPosition));
  await dashboard.page.click("#calls-pager >> text=Previous");
  await dashboard.waitForText("#calls tbody", /^call-00000 /);

  await dashboard.page.focus('.node[data-id="599"]');
  mock.unreachableIds = Array.from({ length: 20 }, (_, index) => 4 + 3 * index);
  await dashboard.waitForText("#alerts", /No answer from nodes 4, 7, .* and 8 more/);
  await dashboard.waitForText("#nodes", /zone-b: 180 of 200 ready/);
  await dashboard.waitForText("#calls-error", /Calls may be missing/);
  await dashboard.waitForText("#figures", /580 of 600 .* Degraded recordings 20 /);
  assert.equal(await dashboard.page.evaluate(() => document.activeElement.dataset.id), "599");
  await dashboard.saveScreenshot("dashboard-600-nodes");

  await dashboard.page.selectOption("#health", "not_saving");
  await dashboard.waitForText("#recordings tbody", /^call-00004.1 not_saving: disk_full .* call-00604.1 /);
  await dashboard.page.fill("#lookup", "3999");
  await dashboard.waitForText("#calls tbody", /^call-03999 .* call-39999 /);
  await dashboard.submitText("#lookup", " call-39996 ");
  await dashboard.waitForText("#call", /^7 participants/);
  await dashboard.waitForText("#call", /user-6 20.0% 0.0% 80 ms 2, 1.5 s/);
  await dashboard.submitText("#lookup", "call-00000");
  await dashboard.waitForText("#call", /^8,000 participants/);
  await dashboard.page.click("#call-pager >> text=Next");
  await dashboard.waitForText(
    "#call",
    new RegExp(`user-20 \\(${MARKUP}\\) 20 900 kbps ${MARKUP} camera 360p downgrade encoder_budget`),
  );
  assert.ok((await dashboard.countElements("*")) < 15_000);
  assert.equal(await dashboard.countElements("img"), 0);
  await dashboard.submitText("#lookup", MARKUP);
  await dashboard.waitForText("#call-panel", new RegExp(`Call ${MARKUP}.* no ${MARKUP}$`));
});

test("the dashboard bounds its requests, detects a paused node, and drops its data with its key", async (context) => {
  const { mock, dashboard } = await openMockDashboard(context);
  const measureRequestRate = async (action) => {
    const [startCount, startTimeMs] = [mock.requestUrls.length, performance.now()];
    await action();
    return (mock.requestUrls.length - startCount) / ((performance.now() - startTimeMs) / 1000);
  };
  const idleRate = await measureRequestRate(() => dashboard.page.waitForTimeout(6000));
  const busyRate = await measureRequestRate(() =>
    dashboard.page.evaluate(async () => {
      for (let index = 1; index <= 300; ++index) {
        location.hash = `call=call-${`${index}`.padStart(5, "0")}`;
        await new Promise((resolve) => setTimeout(resolve, 10));
      }
    }),
  );
  context.diagnostic(
    `requests per second: ${idleRate.toFixed(1)} idle, ${busyRate.toFixed(1)} while navigating`,
  );
  assert.ok(idleRate < 3 && busyRate < 16);

  mock.isPaused = true;
  await dashboard.waitForText("#alerts", /Lost node 0, which serves this page \(no answer\)/);
  assert.equal(await dashboard.getText("#alerts a"), "Open node 598 Open node 597");
  mock.isPaused = false;
  await dashboard.waitForText("#alerts", /^$/);

  mock.apiKey = "replaced-key";
  await dashboard.waitForText("#sign-in", /api_key/);
  assert.doesNotMatch(await dashboard.page.content(), /call-0|zone-a/);
});

test("the dashboard omits nothing silently, and forgets the node that was clicked", async (context) => {
  const { mock, dashboard } = await openMockDashboard(context);
  const { page } = dashboard;

  await context.test("a call with 250 recordings", async () => {
    mock.addRecordings(1, 250);
    await dashboard.submitText("#lookup", "call-00001");
    await dashboard.waitForText("#call-recording", /^Recording /);
    assert.match(await dashboard.getText("#call-recording h3"), /^Recording call-00001\.250:/);
    assert.equal(await dashboard.countElements("#call-recording tbody tr"), 250);
  });

  await context.test("a recording that lacks only speech", async () => {
    mock.speechGaps = [{ start_us: 1.8e15, end_us: 1.8e15 + 4e6, reason: "writer_failed", edge_node: 3 }];
    await dashboard.submitText("#lookup", "call-00008");
    await dashboard.waitForText("#call-recording", /speech gaps: 1 .* 4 s writer_failed speech on node 3/);
  });

  await context.test("a damaged recording", async () => {
    const id = mock.addDamagedRecording(2);
    await dashboard.waitForText("#alerts", new RegExp(`Damaged recordings.*: ${id}`));
    await page.selectOption("#health", { label: "Lacks a copy" });
    await dashboard.waitForText("#recordings tbody", new RegExp(`^${id} damaged`));
  });

  await context.test("the pointer and the focus cross another failed node", async () => {
    mock.failedIds = [3, 6];
    await page.click('.node[data-id="3"][data-state="failed"]');
    await page.hover('.node[data-id="6"]');
    await page.focus('.node[data-id="6"]');
    await page.click("#forget-node");
    const path = await waitUntilPasses(
      () => mock.requestUrls.find((url) => url.startsWith("/v1/nodes/")) ?? assert.fail("no request"),
    );
    assert.match(path, /^\/v1\/nodes\/3\b/);
  });

  await context.test("etcd does not list the failed nodes", async () => {
    mock.isMetadataStoreReachable = false;
    await dashboard.waitForText("#nodes", /zone-a: 198 of 198/);
    assert.match(await dashboard.getText("#nodes-panel"), /nodes may be missing.* 198 of 198 or more ready/);
    await dashboard.waitForText("#figures .warning", /^Nodes 600 of 600 or more/);
  });
});
