import { createAlert, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import { type ApiClient, ApiError, type Call, type Page, type RecordingPage } from "./api";

type Selection = { call: string; recording?: string };

/** Returns null if several calls match. For any other failure, the call's panel shows the API's message. */
async function resolveSearch(api: ApiClient, text: string): Promise<Selection | null> {
  const isAbsent = (error: unknown) => error instanceof ApiError && error.isAbsence;
  const hasNoHistory = await api
    .fetchJson(`/v1/calls/${encodeURIComponent(text)}/explain`, { limit: "1" })
    .then(() => false, isAbsent);
  if (!hasNoHistory) return { call: text };
  const callId = /^(.+)-[0-9a-f]{16}$/.exec(text)?.[1];
  if (callId !== undefined) {
    const pages = await api.fetchAllPages<RecordingPage>("/v1/recordings", { call_id: callId });
    if (pages.some((page) => page.recordings.some(({ recording_id: id }) => id === text)))
      return { call: callId, recording: text };
  }
  const { calls } = await api.fetchJson<Page & { calls: Call[] }>("/v1/calls", { search: text, limit: "2" });
  return calls.length > 1 ? null : { call: calls[0]?.call_id ?? text };
}

/** Makes the search form open the call with that ID, the recording with that ID, or the only matching call. */
export function bindLookupForm(api: ApiClient): void {
  const input = getElement<HTMLInputElement>("lookup");
  input.addEventListener("input", () => showContent("lookup-error"));
  getElement("lookup-form").onsubmit = async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const selection = await resolveSearch(api, text).catch(() => ({ call: text }));
    if (input.value.trim() !== text) return;
    if (selection) location.hash = `${new URLSearchParams(selection)}`;
    else showContent("lookup-error", createAlert("warning", "Several calls match. Select one below."));
  };
}
