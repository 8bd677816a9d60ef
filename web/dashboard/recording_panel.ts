import { createBadge, createElement, createTable, formatNumber, showContent } from "../common/elements";
import type { ApiClient, RecordingPage, RecordingTimeline } from "./api";
import { formatCount, formatDateTime } from "./format";
import { startPanel } from "./poller";
import { createHealthBadge, createListingAlerts, createRecordingTable } from "./recording_table";

const MAX_GAP_COUNT = 100;

function formatSeconds(intervals: { start_us: number; end_us: number }[]): string {
  return `${formatNumber(intervals.reduce((sum, { start_us, end_us }) => sum + end_us - start_us, 0) / 1e6)} s`;
}

function createTimeline(recording: RecordingTimeline): HTMLElement[] {
  const { recording_id: id, segments, gaps, speech_gaps: speechGaps } = recording;
  const allGaps = [
    ...gaps.map((gap) => ({ ...gap, content: "video" })),
    ...speechGaps.map((gap) => ({
      ...gap,
      content: gap.edge_node === null ? "speech" : `speech on node ${gap.edge_node}`,
    })),
  ];
  const gapRows = allGaps
    .sort((first, second) => second.start_us - first.start_us)
    .slice(0, MAX_GAP_COUNT)
    .map((gap) => [
      formatDateTime(gap.start_us),
      formatSeconds([gap]),
      createBadge(gap.reason, "warning"),
      gap.content,
    ]);
  const speechText = speechGaps.length > 0 ? `, speech gaps: ${formatNumber(speechGaps.length)}` : "";
  return [
    createElement(
      "h3",
      {},
      `Recording ${id}: ${formatSeconds(segments)} saved in ${formatCount(segments.length, "segment")}, ${formatSeconds(gaps)} of video missing${speechText} `,
      createHealthBadge(recording),
    ),
    createTable(
      ["Gap (UTC), latest first", "Length", "Reason", "Missing"],
      gapRows,
      segments.length === 0 ? "Nothing is saved." : "No gaps in what is saved.",
    ),
  ];
}

/** Returns a function that shows a call's recordings, and the gaps of one: by default, of the latest. */
export function startRecordingPanel(
  api: ApiClient,
): (callId: string | null, recordingId: string | null) => void {
  let selection: { callId: string; recordingId: string | null } | null = null;
  // The response lists every segment, so it is read less often than the explanation.
  const poller = startPanel("call-recording", {
    intervalMs: 5000,
    async load() {
      if (selection === null) return [];
      const { callId, recordingId } = selection;
      const pages = await api.fetchAllPages<RecordingPage>("/v1/recordings", { call_id: callId });
      const alerts = createListingAlerts(pages);
      const recordings = pages.flatMap((page) => page.recordings);
      recordings.sort((first, second) => second.started_at_us - first.started_at_us);
      const id = recordingId ?? recordings[0]?.recording_id;
      if (id === undefined) return alerts;
      const timeline = await api.fetchJson<RecordingTimeline>(`/v1/recordings/${encodeURIComponent(id)}`, {
        allow_partial: "true",
      });
      return [
        ...alerts,
        ...createTimeline(timeline),
        ...(recordings.length > 1 ? [createRecordingTable(recordings, "")] : []),
      ];
    },
    onResult: (content) => showContent("call-recording", ...content),
  });
  return (callId, recordingId) => {
    selection = callId === null ? null : { callId, recordingId };
    for (const id of ["call-recording", "call-recording-error"]) showContent(id);
    poller.requestReload();
  };
}
