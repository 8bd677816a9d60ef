import { Room, type RoomEvents } from "../sdk/src/index.js";
import { DeviceControls } from "./device_controls.js";
import { getElement, reportFailure, setPressed, showText } from "./dom.js";
import { MicrophoneMeter } from "./microphone_meter.js";
import { SidePanel } from "./side_panel.js";
import { TileView } from "./tile_view.js";

const DISPLAYED_EVENTS: (keyof RoomEvents)[] = [
  "participantConnected",
  "participantDisconnected",
  "participantCountChanged",
  "microphoneChanged",
  "trackPublished",
  "trackUnpublished",
  "localTrackChanged",
  "serverMuteChanged",
  "activeSpeakerChanged",
  "recordingChanged",
  "deliveryChanged",
  "reconnecting",
  "reconnected",
  "disconnected",
];

const EVICTION_TEXTS = {
  removed: "The host has removed you from the call.",
  call_ended: "The call has ended.",
};

const room = new Room();
const tileView = new TileView(room);
const sidePanel = new SidePanel(room);
const microphoneMeter = new MicrophoneMeter();
const token = new URLSearchParams(location.hash.slice(1)).get("token");
let isUpdateScheduled = false;

function updatePage(): void {
  isUpdateScheduled = false;
  const { state, localParticipant: local } = room;
  document.body.dataset.state = state;
  const connected = `Connected to node ${room.nodeId}`;
  showText(
    "status",
    { new: "", connecting: "Joining", connected, reconnecting: "Reconnecting", disconnected: "Disconnected" }[
      state
    ],
  );
  showText("call", room.participantCount > 0 ? `${room.participantCount} in the call` : "");
  getElement("recording").hidden = !room.isRecording;
  getElement("record").hidden = !local.canRecord;
  getElement<HTMLButtonElement>("join").disabled = !token || state !== "new";
  setPressed("microphone", local.isMicrophoneEnabled);
  setPressed("camera", local.isCameraEnabled);
  setPressed("screen", local.isScreenShareEnabled);
  for (const kind of ["microphone", "camera", "screen"] as const)
    getElement<HTMLButtonElement>(kind).disabled = local.mutedKinds.has(kind);
  setPressed("record", room.isRecording);
  const isInLobby = state === "new" || state === "connecting";
  microphoneMeter.setTrack(isInLobby ? local.microphoneTrack : null);
  if (!isInLobby && getElement("lobby").contains(getElement("devices")))
    getElement("device-settings").append(getElement("devices"));
  tileView.update();
  sidePanel.update();
}

// One message of the node can cause hundreds of events.
function scheduleUpdate(): void {
  if (!isUpdateScheduled) queueMicrotask(updatePage);
  isUpdateScheduled = true;
}

for (const name of DISPLAYED_EVENTS) room.on(name, scheduleUpdate);
room.on("disconnected", (error) =>
  showText("error", error?.reason ? EVICTION_TEXTS[error.reason] : (error?.message ?? "")),
);
room.on("serverMuteChanged", (kind, isMuted) =>
  showText("error", isMuted ? `The host has muted your ${kind}.` : `You can turn on your ${kind} again.`),
);
room.on("audioPlaybackBlocked", () => (getElement("sound").hidden = false));

getElement("join").onclick = () => {
  void reportFailure("Cannot join", room.connect(location.origin, token ?? "")).then(scheduleUpdate);
  scheduleUpdate();
};
getElement("record").onclick = () =>
  reportFailure("Cannot change the recording", room.setRecordingEnabled(!room.isRecording));
getElement("details").onclick = () => setPressed("details", document.body.classList.toggle("show-details"));
getElement("sound").onclick = () => room.startAudio().then(() => (getElement("sound").hidden = true));
getElement("leave").onclick = () => room.disconnect();
getElement("rejoin").onclick = () => location.reload();
addEventListener("hashchange", () => location.reload());

updatePage();
if (token) {
  addEventListener("click", () => showText("error", ""), { capture: true });
  void new DeviceControls(room.localParticipant).startPreview();
} else {
  showText("error", "This URL has no token. Create one: ronde token create --url --call ID --identity NAME");
}
