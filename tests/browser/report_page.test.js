import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";

import { RONDE } from "./cluster.js";
import { StaticPage } from "./static_page.js";

const NAME = "</script><!--<img src=x>";
const WORKLOAD = `
name = "${NAME}"
duration_s = 20
warmup_s = 4
expect = [{ figure = "calls", min = 2 }]
cluster = { nodes = 5, burn_ns_per_pixel = 1.0 }
calls = [{ name = "hybrid", count = 1, members = { browser = 2, phone = 1, room = 1 }, recorded_share = 1.0, join_spread_s = 1 }]
events = [
  { at_s = 6, for_s = 2, action = "limit_link", kind = "phone", downlink_kbps = 200 },
  { at_s = 10, for_s = 5, action = "kill_node", calls = "hybrid", target = "encoder" },
]`;

test("--html writes one file that plots the report's figures, the events and the violations", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "ronde-report-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const runCommand = (command) => spawnSync(RONDE, command.split(" "), { cwd: directory, encoding: "utf8" });
  const readOutput = (name) => readFileSync(join(directory, name), "utf8");
  writeFileSync(join(directory, "workload.toml"), WORKLOAD);
  assert.match(runCommand("simulate workload.toml --html .").stderr, /^[^\n]*cannot write "\."/);
  const { stdout, stderr } = runCommand(
    "simulate workload.toml --html new/run.html --report run.json --history .",
  );
  assert.match(stdout, /Result: FAILED, 0 violation/, stderr);
  const expected = JSON.parse(readOutput("run.json"));
  runCommand("check . --html check.html");
  assert.equal(readOutput("check.html"), readOutput("new/run.html"));

  const url = pathToFileURL(join(directory, "new/run.html")).href;
  const report = await StaticPage.open(context, url);
  await report.saveScreenshot("report");
  assert.deepEqual(report.requestUrls, [url]);
  assert.equal(await report.getText("h1"), NAME);
  assert.match(await report.getText("#figures"), /Result Failed .* gate Not passed .* Violations 0 /);
  const alerts = await report.getText("#alerts");
  for (const text of [expected.unmet_expectations[0], ...expected.quality_gate_failures])
    assert.ok(alerts.includes(text), text);
  assert.match(await report.getText("#events"), /1 limit_link 6 8 1 client\(s\) 2 kill_node 10 15 node \d/);
  assert.ok(await report.page.$eval("#promises .table", (table) => table.scrollHeight <= table.clientHeight));
  const latencies = (await report.getText("#latencies")).replaceAll(",", "");
  assert.ok(Math.abs(latencies.match(/resume_ms \S+ (\S+)/)[1] - expected.resume_ms.p99) < 0.01);

  // The lowest step of the served share is in the right second, as measured with the event markers.
  const { markerXs, path } = await report.page
    .locator('[data-title="Served video (%)"]')
    .evaluate((chart) => ({
      markerXs: [...chart.querySelectorAll(".event line")].map((line) => Number(line.getAttribute("x1"))),
      path: chart.querySelector("path.series-0").getAttribute("d"),
    }));
  const steps = [...path.matchAll(/([\d.]+),([\d.]+)/g)].map(([, x, y]) => ({ x: Number(x), y: Number(y) }));
  const lowestStep = steps.reduce((lowest, step) => (step.y > lowest.y ? step : lowest));
  const lowestSecond = expected.timeline
    .filter((second) => second.served_share !== null)
    .reduce((lowest, second) => (second.served_share < lowest.served_share ? second : lowest));
  assert.ok(lowestSecond.served_share < 1);
  assert.equal(
    Math.round(6 + (4 * (lowestStep.x - markerXs[0])) / (markerXs[1] - markerXs[0])),
    lowestSecond.time_s,
  );
  assert.equal(await report.countElements('[data-title="Composite delay (ms)"] path[d^="M"]'), 3);

  // No workload makes a correct cluster violate a promise, so the test edits the page's data.
  const violation = '{"promise":"resume","time_s":13,"description":"no frame"}';
  writeFileSync(
    join(directory, "new/run.html"),
    readOutput("check.html").replace('"violations":[]', `"violations":[${violation}]`),
  );
  assert.equal(await report.countElements(".violation"), 0);
  await report.page.reload();
  assert.equal(await report.getText("#violations tbody"), "resume no frame");
  assert.equal(await report.countElements(".violation"), 6);
});
