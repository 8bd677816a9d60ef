import { createAlert, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import { ApiClient, ApiError, type Cluster } from "./api";
import { startCallPanel } from "./call_panel";
import { ClusterPanel } from "./cluster_panel";
import { startCallListing, startRecordingListing } from "./listings";
import { bindLookupForm } from "./lookup";
import { startRecordingPanel } from "./recording_panel";

/** Discards the key and all data, which exist only in the page's memory. */
function signOut(): void {
  location.reload();
}

function startDashboard(api: ApiClient, cluster: Cluster): void {
  getElement("sign-in").remove();
  getElement("dashboard").hidden = false;
  getElement("sign-out").onclick = signOut;
  new ClusterPanel(api, cluster, signOut);
  startCallListing(api);
  startRecordingListing(api);
  const openCall = startCallPanel(api);
  const openRecording = startRecordingPanel(api);
  // Closing the call returns to the position in the listings.
  let listingScrollY = 0;
  const selectCall = () => {
    const parameters = new URLSearchParams(location.hash.slice(1));
    const callId = parameters.get("call") || null;
    if (getElement("call-panel").hidden) listingScrollY = scrollY;
    openCall(callId);
    openRecording(callId, parameters.get("recording"));
    if (callId === null) scrollTo(0, listingScrollY);
    else getElement("call-panel").scrollIntoView();
  };
  addEventListener("hashchange", selectCall);
  selectCall();
  bindLookupForm(api);
}

async function signIn(form: HTMLElement): Promise<void> {
  form.inert = true;
  try {
    const api = new ApiClient(getElement<HTMLInputElement>("key").value.trim());
    startDashboard(api, await api.fetchJson<Cluster>("/v1/cluster"));
  } catch (error) {
    const text =
      error instanceof ApiError && error.status !== 401
        ? `Cannot sign in: ${error.message}`
        : "This is not the cluster's api_key, nor one of its scoped keys.";
    showContent("key-error", createAlert("error", text));
    form.inert = false;
    getElement("key").focus();
  }
}

getElement("key-form").onsubmit = (event) => {
  event.preventDefault();
  void signIn(getElement("key-form"));
};
