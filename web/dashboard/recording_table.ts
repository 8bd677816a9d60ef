import { createAlert, createBadge, createElement, createTable, type Severity } from "../common/elements";
import type { Recording, RecordingPage } from "./api";
import { formatDateTime } from "./format";

/** Any other health is a warning. */
const HEALTH_SEVERITIES: Record<string, Severity> = {
  ok: "ok",
  damaged: "error",
  not_saving: "error",
  empty: "error",
};

export function createHealthBadge({ health, not_saving_reason: reason }: Recording): HTMLElement {
  return createBadge(reason ? `${health}: ${reason}` : health, HEALTH_SEVERITIES[health] ?? "warning");
}

function formatState({ state, stop_reason: stopReason, health, writer_node, replicas }: Recording): string {
  if (state === "recording" && health === "ok" && writer_node === null && replicas.length === 0)
    return "waiting for a meeting";
  return stopReason ? `${state}: ${stopReason}` : state;
}

export function createListingAlerts(pages: RecordingPage[]): HTMLElement[] {
  if (pages.every((page) => page.is_complete)) return [];
  const cell = pages.flatMap((page) => page.unreachable_cells ?? []).at(0);
  const cause = cell === undefined ? "a record in etcd cannot be read" : `cell ${cell} did not answer`;
  return [createAlert("warning", `Recordings may be missing: ${cause}.`)];
}

/** Each row links to the gaps of its recording. */
export function createRecordingTable(recordings: Recording[], emptyText: string): HTMLElement {
  const rows = recordings.map((recording) => [
    createElement(
      "a",
      { href: `#${new URLSearchParams({ call: recording.call_id, recording: recording.recording_id })}` },
      recording.recording_id,
    ),
    createHealthBadge(recording),
    formatState(recording),
    formatDateTime(recording.started_at_us).slice(0, 16),
    `${recording.writer_node ?? "–"}`,
    recording.replicas.join(", ") || "–",
  ]);
  return createTable(
    ["Recording", "Health", "State", "Started (UTC)", "Writer", "Replicas"],
    rows,
    emptyText,
  );
}
