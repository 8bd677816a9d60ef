import { createAlert, createBadge, createTable, formatNumber, showContent } from "../common/elements";
import type { ApiClient, Call, Page, Recording } from "./api";
import { createCallLink, formatDateTime, formatNodeIds } from "./format";
import type { NodePanel } from "./node_panel";
import { Pager } from "./pager";
import { startPanel } from "./poller";

const PAGE_SIZE = 50;
const REPLICA_COUNT = 3;

export function startCallListing(api: ApiClient): void {
  const pager: Pager = new Pager("calls-pager", PAGE_SIZE, () => poller.requestReload());
  const poller = startPanel("calls", {
    intervalMs: 2000,
    load: () =>
      api.fetchJson<Page & { calls: Call[]; is_complete: boolean }>("/v1/calls", pager.getParameters()),
    onResult(page) {
      pager.setNextCursor(page.next_start_after);
      const rows = page.calls.map((call) => [
        createCallLink(call.call_id),
        call.state,
        formatNumber(call.participant_count),
        `${call.controller_node ?? "–"}`,
        call.refused_rendition_count > 0
          ? createBadge(`${call.refused_rendition_count} refused`, "warning")
          : `${call.rendition_count}`,
        call.recording_id === null ? "–" : "yes",
      ]);
      showContent(
        "calls",
        createTable(
          ["Call", "State", "Participants", "Controller", "Encodes", "Recorded"],
          rows,
          "No calls on this page.",
        ),
      );
      if (!page.is_complete)
        showContent(
          "calls-error",
          createAlert("warning", "Calls may be missing: a node or etcd did not answer."),
        );
    },
  });
}

function createHealthBadge(recording: Recording, nodes: NodePanel): HTMLElement {
  const isDown = (nodeId: number) => nodes.isAnswering(nodeId) === false;
  if (recording.state === "recording" && (recording.writer_node === null || isDown(recording.writer_node))) {
    return createBadge("no writer", "error");
  }
  const downIds = recording.replicas.filter(isDown);
  if (downIds.length > 0) return createBadge(`${formatNodeIds(downIds)} down`, "warning");
  if (recording.state !== "recording") return createBadge(recording.state, "neutral");
  return recording.replicas.length < REPLICA_COUNT
    ? createBadge(`${recording.replicas.length} of ${REPLICA_COUNT} replicas`, "warning")
    : createBadge("recording", "ok");
}

/** Returns a function that restricts the listing to one call, or with null to none. */
export function startRecordingListing(api: ApiClient, nodes: NodePanel): (callId: string | null) => void {
  let filter = {};
  const pager: Pager = new Pager("recordings-pager", PAGE_SIZE, () => poller.requestReload());
  const poller = startPanel("recordings", {
    intervalMs: 4000,
    load: () =>
      api.fetchJson<Page & { recordings: Recording[] }>("/v1/recordings", {
        ...pager.getParameters(),
        ...filter,
      }),
    onResult(page) {
      pager.setNextCursor(page.next_start_after);
      const rows = page.recordings.map((recording) => [
        createCallLink(recording.call_id, recording.recording_id),
        createHealthBadge(recording, nodes),
        formatDateTime(recording.started_at_us).slice(0, 16),
        `${recording.writer_node ?? "–"}`,
        recording.replicas.join(", ") || "–",
      ]);
      showContent(
        "recordings",
        createTable(
          ["Recording", "Health", "Started (UTC)", "Writer", "Replicas"],
          rows,
          "No recordings on this page.",
        ),
      );
    },
  });
  return (callId) => {
    filter = callId === null ? {} : { call_id: callId };
    showContent("recordings-title", callId === null ? "Recordings" : `Recordings of ${callId}`);
    showContent("recordings");
    pager.resetPage();
    poller.requestReload();
  };
}
