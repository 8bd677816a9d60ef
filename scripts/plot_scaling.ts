// Usage: esbuild scripts/plot_scaling.ts --outfile=build/plot.mjs && node build/plot.mjs [--measure SCALE]...
// Draws docs/scaling.svg from docs/scaling.json. Each --measure first runs peak_spread at that scale with
// build/release/bin/ronde, and replaces the row of its node count.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import readline from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

type Figure = { mean: number; max?: number };
type Row = { nodes: number; figures: Record<string, Figure> };

const root = fileURLToPath(new URL("..", import.meta.url));
const dataPath = path.join(root, "docs/scaling.json");
// Every call has started by then, and none has got media for the fault yet.
const MEMORY_SAMPLE_TIME_S = 130;
const PANELS = Object.entries({
  "node_load.control_messages_per_s": "Control messages per node and second",
  "node_load.main_thread_cores": "Main thread of a node, cores",
  "node_load.media_thread_cores": "Media threads of a node, cores",
  "node_load.sent_mbps": "Output of a node, Mbps",
  resident_mib_per_node: "Simulator's memory per node, MiB",
  "etcd_load.busy_share": "etcd's load, share of its capacity",
});
const PANEL = { width: 300, height: 200, plotHeight: 120, barWidth: 36, columnCount: 3 };
const COLORS = { mean: "#1f5fa8", max: "#a9c6e8" };

function readResidentMib(processId: number | undefined): number {
  const status = fs.readFileSync(`/proc/${processId}/status`, "utf8");
  return Number(/VmRSS:\s*(\d+)/.exec(status)?.[1]) / 1024;
}

async function measureRow(scale: string): Promise<Row> {
  const directory = fs.mkdtempSync(path.join(os.tmpdir(), "ronde-scaling-"));
  const reportPath = path.join(directory, "report.json");
  const options = ["--scale", scale, "--report", reportPath];
  const child = spawn("build/release/bin/ronde", ["simulate", "workloads/peak_spread.toml", ...options], {
    cwd: root,
    stdio: ["ignore", "inherit", "pipe"],
  });
  const exit = once(child, "close");
  let residentMib = NaN;
  for await (const line of readline.createInterface(child.stderr)) {
    console.error(line);
    if (line.trimStart().startsWith(`${MEMORY_SAMPLE_TIME_S} s:`)) residentMib = readResidentMib(child.pid);
  }
  const [exitCode] = await exit;
  if (exitCode !== 0) throw new Error(`ronde simulate --scale ${scale} exited with code=${exitCode}`);
  const report = JSON.parse(fs.readFileSync(reportPath, "utf8"));
  fs.rmSync(directory, { recursive: true });
  const figures = PANELS.map(([key]) => {
    const [section = "", name] = key.split(".");
    return [key, name ? report[section][name] : { mean: residentMib / report.nodes }];
  });
  return { nodes: report.nodes, figures: Object.fromEntries(figures) };
}

function drawText(x: number, y: number, text: string | number): string {
  return `<text x="${x}" y="${y.toFixed(1)}">${text}</text>`;
}

function drawPanel(rows: Row[], key: string, title: string): string[] {
  const limit = Math.max(...rows.flatMap((row) => Object.values(row.figures[key] ?? {})));
  const baseline = PANEL.plotHeight + 45;
  const elements = [drawText(PANEL.width / 2, 20, title)];
  for (const [rowIndex, row] of rows.entries()) {
    const center = (PANEL.width * (rowIndex + 0.5)) / rows.length;
    const bars = Object.entries(row.figures[key] ?? {});
    elements.push(drawText(center, baseline + 16, `${row.nodes} nodes`));
    for (const [barIndex, [statistic, value]] of bars.entries()) {
      const x = center + (barIndex - bars.length / 2) * PANEL.barWidth;
      const height = (PANEL.plotHeight * value) / limit;
      const color = statistic === "max" ? COLORS.max : COLORS.mean;
      const size = `width="${PANEL.barWidth}" height="${height.toFixed(1)}"`;
      elements.push(`<rect x="${x}" y="${(baseline - height).toFixed(1)}" ${size} fill="${color}"/>`);
      elements.push(drawText(x + PANEL.barWidth / 2, baseline - height - 4, Number(value.toPrecision(2))));
    }
  }
  return elements;
}

function drawFigure(rows: Row[]): string {
  const width = PANEL.width * PANEL.columnCount;
  const height = PANEL.height * Math.ceil(PANELS.length / PANEL.columnCount) + 20;
  const panels = PANELS.flatMap(([key, title], index) => {
    const x = PANEL.width * (index % PANEL.columnCount);
    const y = PANEL.height * Math.floor(index / PANEL.columnCount);
    return [`<g transform="translate(${x} ${y})">`, ...drawPanel(rows, key, title), "</g>"];
  });
  const font = 'font-family="sans-serif" font-size="12" text-anchor="middle"';
  return [
    `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 ${width} ${height}" ${font}>`,
    '<rect width="100%" height="100%" fill="white"/>',
    ...panels,
    drawText(
      width / 2,
      height - 8,
      "Simulated. Dark: mean at the peak. Light: the highest second of any node.",
    ),
    "</svg>\n",
  ].join("\n");
}

const { values } = parseArgs({ options: { measure: { type: "string", multiple: true } } });
for (const scale of values.measure ?? []) {
  const row = await measureRow(scale);
  const rows: Row[] = JSON.parse(fs.readFileSync(dataPath, "utf8"));
  const updatedRows = [...rows.filter((other) => other.nodes !== row.nodes), row];
  updatedRows.sort((first, second) => first.nodes - second.nodes);
  fs.writeFileSync(dataPath, `${JSON.stringify(updatedRows, null, 2)}\n`);
}
fs.writeFileSync(
  path.join(root, "docs/scaling.svg"),
  drawFigure(JSON.parse(fs.readFileSync(dataPath, "utf8"))),
);
