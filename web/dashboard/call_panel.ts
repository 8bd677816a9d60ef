import {
  type Content,
  createAlert,
  createBadge,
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
  type Connection,
  type Explanation,
  type Slot,
  type SourceReference,
  type Subscriber,
} from "./api";
import { formatCount, formatDateTime, formatNodeIds } from "./format";
import { Pager } from "./pager";
import { startPanel } from "./poller";

const SUBSCRIBER_PAGE_SIZE = 20;
const WARNING_LOSS = 0.02;
/** Of delivery modes and timeline events; the others are neutral. */
const SEVERITIES: Record<string, Severity> = {
  forward: "ok",
  transcode: "ok",
  restored: "ok",
  tile_recovered: "ok",
  downgrade: "warning",
  downgraded: "warning",
  tile_late: "warning",
  link_recovered: "ok",
  link_degraded: "warning",
  video_froze: "warning",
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
  return `${name} from node ${stream.origin_node}, ${stream.height}p ${formatNumber(stream.measured_frame_rate)} fps ${formatNumber(stream.measured_rate_kbps)} kbps`;
}

function explainAbsentVideo(subscriber: Subscriber): string {
  if (subscriber.is_waiting) return "in the waiting room";
  if (subscriber.can_subscribe === false) return "may not subscribe";
  return subscriber.state === "connected" ? "requests no video" : "not connected";
}

function createSubscriberRows(subscriber: Subscriber): Content[][] {
  const { identity, name, state, downlink_estimate_kbps: estimate } = subscriber;
  const cells = [
    name === "" || name === identity ? identity : `${identity} (${name})`,
    `${subscriber.node_id}`,
    state === "connected" ? `${formatNumber(estimate)} kbps` : createBadge(state, "warning"),
  ];
  if (subscriber.slots.length === 0) return [[...cells, "–", "–", "–", explainAbsentVideo(subscriber), "–"]];
  return subscriber.slots.map((slot, index) => [
    ...(index === 0 ? cells : ["", "", ""]),
    formatSource(slot),
    `${slot.requested_height}p`,
    createTypeBadge(slot.mode),
    slot.reason,
    formatStream(slot),
  ]);
}

function formatLoss(share: number | null): Content {
  if (share === null) return "–";
  const text = `${(100 * share).toFixed(1)}%`;
  return share >= WARNING_LOSS ? createBadge(text, "warning") : text;
}

function createQualityRows({ identity, node_id, ended_at_us: endUs, quality }: Connection): Content[][] {
  if (!quality) return [];
  const { freeze_count: freezeCount, freeze_ms: freezeMs } = quality;
  return [
    [
      identity,
      formatLoss(quality.downlink_loss),
      formatLoss(quality.uplink_loss),
      quality.max_round_trip_ms === null ? "–" : `${formatNumber(quality.max_round_trip_ms)} ms`,
      freezeCount === 0 ? "0" : createBadge(`${freezeCount}, ${formatNumber(freezeMs / 1000)} s`, "warning"),
      `${formatNumber(quality.sent_video_kbps)} / ${formatNumber(quality.received_kbps)}`,
      `${node_id}`,
      `${formatNumber(Math.round(quality.duration_ms / 1000))} s`,
      endUs === undefined ? "–" : formatDateTime(endUs).slice(0, 19),
    ],
  ];
}

function showExplanation({
  call,
  renditions,
  subscribers,
  ended_connections: endedConnections,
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
  const history = [
    createTable(
      [
        "Connection",
        "Loss down",
        "Loss up",
        "Max. round trip",
        "Freezes",
        "kbps down / up",
        "Node",
        "Length",
        "Ended (UTC)",
      ],
      [...subscribers, ...endedConnections.reverse()].flatMap(createQualityRows),
      "No connections.",
    ),
    createTable(
      ["Time (UTC), latest first", "Event", "Node", "Participant", "Source", "Detail"],
      eventRows.reverse(),
      "No events.",
    ),
  ];
  if (call.participant_count === 0)
    return showContent("call", createNote("No participants now."), ...history);
  showContent(
    "call",
    createNote(
      `${formatCount(call.participant_count, "participant")} on ${formatCount(call.edge_count, "node")}, controller on node ${call.controller_node}`,
    ),
    createTable(
      ["Subscriber", "Node", "Downlink", "Source", "Request", "Mode", "Reason", "Stream, as sent"],
      subscribers.flatMap(createSubscriberRows),
      "No subscribers on this page.",
    ),
    createTable(["Shared encode", "Node", "Epoch", "Refusal"], renditionRows, "No shared encodes."),
    ...history,
  );
}

/** Returns a function that opens the panel for one call, or with null closes it. */
export function startCallPanel(api: ApiClient): (callId: string | null) => void {
  let callId: string | null = null;
  const pager: Pager = new Pager("call-pager", SUBSCRIBER_PAGE_SIZE, () => poller.requestReload());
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
      showExplanation(explanation);
    },
  });
  return (id) => {
    if (id === callId) return;
    callId = id;
    for (const elementId of ["call", "call-error"]) showContent(elementId);
    showContent("call-title", `Call ${id}`);
    getElement("call-panel").hidden = id === null;
    pager.resetPage();
  };
}
