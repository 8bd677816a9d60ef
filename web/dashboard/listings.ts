import { createAlert, createBadge, createTable, formatNumber, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import type { ApiClient, Call, Page, RecordingPage } from "./api";
import { createCallLink } from "./format";
import { Pager } from "./pager";
import { startPanel } from "./poller";
import { createListingAlerts, createRecordingTable } from "./recording_table";

const PAGE_SIZE = 50;

/** A filtered page can be empty although later ones are not. */
function describeEmptyPage(noun: string, { next_start_after: cursor }: Page): string {
  return cursor === null ? `No ${noun} on this page.` : `No ${noun} so far. Next searches further.`;
}

export function startCallListing(api: ApiClient): void {
  const search = getElement<HTMLInputElement>("lookup");
  search.oninput = () => pager.resetPage();
  const pager: Pager = new Pager("calls-pager", PAGE_SIZE, () => poller.requestReload());
  const poller = startPanel("calls", {
    intervalMs: 2000,
    load: () =>
      api.fetchJson<Page & { calls: Call[]; is_complete: boolean }>("/v1/calls", {
        ...pager.getParameters(),
        search: search.value.trim(),
      }),
    onResult(page) {
      pager.setNextCursor(page.next_start_after);
      const rows = page.calls.map((call) => [
        createCallLink(call.call_id),
        call.state,
        formatNumber(call.participant_count),
        `${call.controller_node ?? "–"}${call.cell === undefined ? "" : ` in ${call.cell}`}`,
        call.refused_rendition_count > 0
          ? createBadge(`${call.refused_rendition_count} refused`, "warning")
          : `${call.rendition_count}`,
        call.recording_id !== null ? "yes" : call.state === "active" ? "no" : "no meeting",
      ]);
      showContent(
        "calls",
        createTable(
          ["Call", "State", "Participants", "Controller", "Encodes", "Recorded"],
          rows,
          describeEmptyPage("calls", page),
        ),
      );
      if (!page.is_complete)
        showContent(
          "calls-error",
          createAlert("warning", "Calls may be missing: a node or etcd did not answer, or they are moving."),
        );
    },
  });
}

export function startRecordingListing(api: ApiClient): void {
  const filter = getElement<HTMLSelectElement>("health");
  const pager: Pager = new Pager("recordings-pager", PAGE_SIZE, () => poller.requestReload());
  const poller = startPanel("recordings", {
    intervalMs: 4000,
    load: () =>
      api.fetchJson<RecordingPage>("/v1/recordings", {
        ...pager.getParameters(),
        ...(filter.value !== "" && { health: filter.value }),
      }),
    onResult(page) {
      pager.setNextCursor(page.next_start_after);
      showContent("recordings", createRecordingTable(page.recordings, describeEmptyPage("recordings", page)));
      showContent("recordings-error", ...createListingAlerts([page]));
    },
  });
  filter.onchange = () => pager.resetPage();
}
