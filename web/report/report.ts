import {
  createAlert,
  createBadge,
  createFigure,
  createTable,
  formatNumber,
  showContent,
} from "../common/elements";
import { createChart, type Marker, type Series } from "./chart";

type Percentiles = Record<"p50" | "p99" | "p999" | "max" | "count", number>;
type Second = Record<string, number | null> & { time_s: number };

/** `figures` is the report of docs/develop/workloads.md; tools/checker/plot_data.cc writes `plot`. */
interface Run {
  summary: string;
  is_successful: boolean;
  figures: Record<`${string}_ms`, Percentiles> & {
    workload: string;
    mode: string;
    seed: number;
    nodes: number;
    calls: number;
    participants: number;
    served_share: number | null;
    demanded_seconds: number;
    quality_gate: boolean;
    quality_gate_failures: string[];
    run_errors: string[];
    unmet_expectations: string[];
    encoder: { slots_peak: number; slots_total: number; slots_naive_peak: number };
    checked: Record<string, number>;
    violations: Record<string, number>;
    timeline: Second[];
  };
  plot: {
    warmup_s: number;
    events: { action: string; start_s: number; end_s: number | null; target: string }[];
    violations: { promise: string; time_s: number; description: string }[];
    latencies: Record<`${string}_ms`, { interval_s: number; intervals: Percentiles[] }>;
  };
}

const run = JSON.parse(document.getElementById("run")!.textContent) as Run;
const { figures, plot } = run;
const durationS = Math.max(figures.timeline.length, 1);

function listMarkers(): Marker[] {
  const violationTimes = new Set(plot.violations.map(({ time_s }) => time_s));
  return [
    { kind: "warmup", label: "", description: "Warm-up", startS: 0, endS: plot.warmup_s },
    ...plot.events.map(({ action, target, start_s, end_s }, index): Marker => {
      const label = plot.events.length <= 3 ? `${index + 1} ${action}` : `${index + 1}`;
      return {
        kind: "event",
        label,
        description: `${action}: ${target}`,
        startS: start_s,
        endS: end_s ?? start_s,
      };
    }),
    ...[...violationTimes].map((timeS): Marker => ({
      kind: "violation",
      label: "",
      description: `Violation at ${timeS} s`,
      startS: timeS,
      endS: timeS,
    })),
  ];
}

function getTimelineSeries(key: string, name: string, factor = 1): Series {
  const getValue = (value: number | null) => (value === null ? null : value * factor);
  return {
    name,
    stepS: 1,
    points: figures.timeline.map((second) => [second.time_s, getValue(second[key] ?? null)]),
  };
}

function getLatencySeries(key: `${string}_ms`): Series[] {
  const { interval_s: stepS, intervals } = plot.latencies[key]!;
  return (["p50", "p99", "max"] as const).map((name) => ({
    name,
    stepS,
    points: intervals.map((interval, index) => [index * stepS, interval.count > 0 ? interval[name] : null]),
  }));
}

function showCharts(): void {
  const seriesByTitle = {
    "Served video (%)": [
      getTimelineSeries("served_share", "all", 100),
      getTimelineSeries("admitted_served_share", "admitted", 100),
    ],
    Participants: [getTimelineSeries("participants", "")],
    "Forward delay (ms)": getLatencySeries("forward_delay_ms"),
    "Composite delay (ms)": getLatencySeries("composite_delay_ms"),
    "Encoder slots in use": [getTimelineSeries("slots_used", "")],
    "Keyframe requests and late sources": [
      getTimelineSeries("keyframe_requests", "requests"),
      getTimelineSeries("late_sources", "late sources"),
    ],
  };
  const markers = listMarkers();
  showContent(
    "charts",
    ...Object.entries(seriesByTitle).map(([title, series]) => createChart(title, series, markers, durationS)),
  );
}

function showOutcome(): void {
  const sumValues = (counts: Record<string, number>) =>
    Object.values(counts).reduce((sum, count) => sum + count, 0);
  const violationCount = sumValues(figures.violations);
  const { encoder, served_share: servedShare, quality_gate: passesGate } = figures;
  document.title = `${figures.workload}: Ronde run`;
  showContent("title", figures.workload);
  showContent(
    "subtitle",
    `${figures.mode}, seed ${figures.seed}: ${formatNumber(figures.nodes)} nodes, ${formatNumber(figures.calls)} calls, ${formatNumber(figures.participants)} participants`,
  );
  showContent(
    "figures",
    createFigure(
      "Result",
      run.is_successful ? "OK" : "Failed",
      `exit code ${Number(!run.is_successful)}`,
      run.is_successful ? "ok" : "error",
    ),
    createFigure(
      "Quality gate",
      passesGate ? "Passed" : "Not passed",
      `${figures.quality_gate_failures.length} conditions failed`,
      passesGate ? "ok" : "warning",
    ),
    createFigure(
      "Violations",
      formatNumber(violationCount),
      `of ${formatNumber(sumValues(figures.checked))} facts`,
      violationCount === 0 ? "ok" : "error",
    ),
    // Rounded down, so that a share below the gate's bound never looks like the bound.
    createFigure(
      "Served video",
      servedShare === null ? "–" : `${Math.floor(servedShare * 1e5) / 1e3}%`,
      `of ${formatNumber(figures.demanded_seconds)} subscription-seconds`,
      "neutral",
    ),
    createFigure(
      "Peak slots",
      `${formatNumber(encoder.slots_peak)} of ${formatNumber(encoder.slots_total)}`,
      `${formatNumber(encoder.slots_naive_peak)} without sharing`,
      "neutral",
    ),
  );
  showContent(
    "alerts",
    ...figures.run_errors.map((text) => createAlert("error", `Run error: ${text}`)),
    ...figures.unmet_expectations.map((text) => createAlert("error", `Unmet expectation: ${text}`)),
    ...(passesGate
      ? []
      : [createAlert("warning", `Quality gate: ${figures.quality_gate_failures.join("; ")}`)]),
  );
}

function showTables(): void {
  const latencyRows = (Object.keys(plot.latencies) as `${string}_ms`[]).map((key) => {
    const { p50, p99, p999, max, count } = figures[key]!;
    return [
      key,
      ...[p50, p99, p999, max].map((value) => formatNumber(count > 0 ? value : null)),
      formatNumber(count),
    ];
  });
  const eventRows = plot.events.map(({ action, target, start_s, end_s }, index) => [
    `${index + 1}`,
    action,
    formatNumber(start_s),
    formatNumber(end_s),
    target,
  ]);
  const promiseRows = Object.entries(figures.violations).map(([promise, count]) => [
    promise,
    formatNumber(figures.checked[promise]!),
    createBadge(formatNumber(count), count > 0 ? "error" : "ok"),
  ]);
  const violationRows = plot.violations.map(({ promise, description }) => [promise, description]);
  showContent(
    "latencies",
    createTable(["Figure", "p50", "p99", "p99.9", "Maximum", "Samples"], latencyRows, ""),
  );
  showContent(
    "events",
    createTable(["Marker", "Action", "From (s)", "To (s)", "Target"], eventRows, "No events."),
  );
  showContent("promises", createTable(["Promise", "Facts checked", "Violations"], promiseRows, ""));
  showContent("violations", createTable(["Promise", "Case"], violationRows, "No violations."));
  showContent("summary", run.summary);
}

showOutcome();
showCharts();
showTables();
