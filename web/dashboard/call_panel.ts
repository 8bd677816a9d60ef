import {
  type Content,
  createAlert,
  createBadge,
  createElement,
  createNote,
  createTable,
  formatNumber,
  type Severity,
  showContent,
} from "../common/elements";
import { getElement } from "../page/dom";
import {
  type ApiClient,
  ApiError,
  type Explanation,
  type RecordingTimeline,
  type Slot,
  type SourceReference,
  type Subscriber,
} from "./api";
import { formatDateTime, formatNodeIds } from "./format";
import { Pager } from "./pager";
import { startPanel } from "./poller";

const SUBSCRIBER_PAGE_SIZE = 20;
/** Of delivery modes and timeline events; the others are neutral. */
const SEVERITIES: Record<string, Severity> = {
  forward: "ok",
  transcode: "ok",
  restored: "ok",
  tile_recovered: "ok",
  downgrade: "warning",
  downgraded: "warning",
  tile_late: "warning",
  refuse: "error",
  rendition_refused: "error",
  node_failed: "error",
};

function createTypeBadge(type: string): HTMLElement {
  return createBadge(type, SEVERITIES[type] ?? "neutral");
}

/** Returns "alice camera" for the source "17:camera" of the identity "alice". */
function formatSource({ source, source_identity: identity }: SourceReference): string {
  return identity === null ? (source ?? "–") : `${identity} ${source?.split(":")[1]}`;
}

function formatStream({ source, stream }: Slot): string {
  if (!stream) return "–";
  const name =
    (stream.rendition ?? `layer ${stream.layer_index}`) +
    (stream.source === source ? "" : ` of ${stream.source}`);
  return `${name} from node ${stream.origin_node}, ${stream.height}p ${formatNumber(stream.frame_rate)} fps ${formatNumber(stream.rate_kbps)} kbps`;
}

function createSubscriberRows(subscriber: Subscriber): Content[][] {
  const { identity, name, state, downlink_estimate_kbps: estimate } = subscriber;
  const cells = [
    name === "" || name === identity ? identity : `${identity} (${name})`,
    `${subscriber.node_id}`,
    state === "connected" ? `${formatNumber(estimate)} kbps` : createBadge(state, "warning"),
  ];
  if (subscriber.slots.length === 0) return [[...cells, "–", "", "", "", ""]];
  return subscriber.slots.map((slot, index) => [
    ...(index === 0 ? cells : ["", "", ""]),
    formatSource(slot),
    `${slot.requested_height}p`,
    createTypeBadge(slot.mode),
    slot.reason,
    formatStream(slot),
  ]);
}

function showExplanation({
  call,
  renditions,
  subscribers,
  timeline,
  unreachable_nodes: nodeIds,
}: Explanation): void {
  if (nodeIds.length > 0)
    showContent(
      "call-error",
      createAlert("warning", `Incomplete: no answer from ${formatNodeIds(nodeIds)}.`),
    );
  const renditionRows = renditions.map(({ rendition, node_id, epoch, refusal }) => [
    rendition,
    `${node_id ?? "–"}`,
    `${epoch ?? "–"}`,
    refusal === null ? "–" : createBadge(refusal, "error"),
  ]);
  const eventRows = timeline.map((event) => [
    formatDateTime(event.time_us),
    createTypeBadge(event.type),
    `${event.node_id}`,
    event.identity ?? "–",
    formatSource(event),
    event.detail,
  ]);
  showContent(
    "call",
    createNote(
      `${formatNumber(call.participant_count)} participants on ${call.edge_count} nodes, controller on node ${call.controller_node}`,
    ),
    createTable(
      ["Subscriber", "Node", "Downlink", "Source", "Request", "Mode", "Reason", "Stream"],
      subscribers.flatMap(createSubscriberRows),
      "No subscribers on this page.",
    ),
    createTable(["Shared encode", "Node", "Epoch", "Refusal"], renditionRows, "No shared encodes."),
    createTable(
      ["Time (UTC), latest first", "Event", "Node", "Participant", "Source", "Detail"],
      eventRows.reverse(),
      "No downgrades, late tiles or failovers.",
    ),
  );
}

function showRecording(recording: RecordingTimeline | null): void {
  if (!recording) return showContent("call-recording");
  const formatSeconds = (intervals: { start_us: number; end_us: number }[]) =>
    `${formatNumber(intervals.reduce((sum, { start_us, end_us }) => sum + end_us - start_us, 0) / 1e6)} s`;
  const { recording_id: id, segments, gaps } = recording;
  const gapRows = gaps
    .slice(-100)
    .map((gap) => [formatDateTime(gap.start_us), formatSeconds([gap]), createBadge(gap.reason, "warning")]);
  showContent(
    "call-recording",
    createElement(
      "h3",
      {},
      `Recording ${id}: ${formatSeconds(segments)} saved in ${formatNumber(segments.length)} segments, ${formatSeconds(gaps)} missing`,
    ),
    createTable(["Gap (UTC), latest first", "Length", "Reason"], gapRows.reverse(), "No gaps."),
  );
}

/** Returns a function that opens the panel for one call, or with null closes it. */
export function startCallPanel(api: ApiClient): (callId: string | null) => void {
  let callId: string | null = null;
  let recordingId: string | null = null;
  const pager: Pager = new Pager("call-pager", SUBSCRIBER_PAGE_SIZE, () => poller.requestReload());
  // The response lists every segment, so it is read less often than the explanation.
  const recordingPoller = startPanel("call-recording", {
    intervalMs: 10_000,
    load: async () =>
      recordingId === null
        ? null
        : api.fetchJson<RecordingTimeline>(`/v1/recordings/${encodeURIComponent(recordingId)}`),
    onResult: showRecording,
  });
  const setRecordingId = (id: string | null) => {
    if (id !== recordingId) recordingPoller.requestReload();
    recordingId = id;
  };
  const poller = startPanel("call", {
    intervalMs: 2000,
    async load() {
      if (callId === null) return null;
      // A URL cannot contain the path segments "." and "..".
      if (callId.startsWith(".")) throw new ApiError("a call ID does not start with a dot", 400);
      return api.fetchJson<Explanation>(
        `/v1/calls/${encodeURIComponent(callId)}/explain`,
        pager.getParameters(),
      );
    },
    onResult(explanation) {
      if (!explanation) return;
      pager.setNextCursor(explanation.next_start_after);
      setRecordingId(explanation.call.recording_id);
      showExplanation(explanation);
    },
  });
  return (id) => {
    callId = id;
    setRecordingId(null);
    for (const elementId of ["call", "call-error", "call-recording"]) showContent(elementId);
    showContent("call-title", `Call ${id}`);
    getElement("call-panel").hidden = id === null;
    getElement("call-panel").scrollIntoView({ block: "center" });
    pager.resetPage();
    poller.requestReload();
  };
}
