import { CallClient, type CallListener } from "./call_client";
import { type LocalSource, SCREEN_LAYER, selectCameraLayers } from "./local_source";
import type { CallState, SourceKind, View } from "./protocol";
import { Tile, TileGrid } from "./tile_grid";

function getElement<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

function showText(id: string, text: string): void {
  getElement(id).textContent = text;
}

/** Returns null, and tells the user why, if the device is missing or the user refuses it. */
async function openDevice(kind: SourceKind): Promise<MediaStreamTrack | null> {
  try {
    if (!isSecureContext) throw new Error("the page must be served over HTTPS or from this machine");
    const { width, height, frame_rate } = SCREEN_LAYER;
    const stream = await (kind === "screen"
      ? navigator.mediaDevices.getDisplayMedia({
          video: { width: { max: width }, height: { max: height }, frameRate: frame_rate },
        })
      : navigator.mediaDevices.getUserMedia(
          kind === "camera" ? { video: { width: 1280, height: 720, frameRate: 30 } } : { audio: true },
        ));
    return stream.getTracks()[0] ?? null;
  } catch (error) {
    showText("error", `Cannot use the ${kind}: ${(error as Error).message}`);
    return null;
  }
}

function createListener(onFailed: () => void): CallListener {
  const grid = new TileGrid(getElement("tiles"));
  let slots: Parameters<CallListener["onSlots"]>[0] = [];
  let call: CallState | undefined;
  return {
    onConnected(nodeId, audioTracks) {
      showText("status", `Connected to node ${nodeId}`);
      const players = audioTracks.map((track) =>
        Object.assign(new Audio(), { autoplay: true, srcObject: new MediaStream([track]) }),
      );
      getElement("audio").replaceChildren(...players);
    },
    onReconnecting: () => showText("status", "Reconnecting"),
    onCallState(state) {
      showText("call", `${state.participant_count} in the call${state.recording ? ", recording" : ""}`);
      grid.update(slots, (call = state));
    },
    onSlots: (newSlots) => grid.update((slots = newSlots), call),
    onFailed(error) {
      showText("status", "Disconnected");
      showText("call", "");
      showText("error", error.message);
      grid.update([], call);
      onFailed();
    },
  };
}

/** Connects the source's checkbox. Turning a source off releases its device. */
function bindSourceControl(client: CallClient, source: LocalSource, onChange: () => void): void {
  const checkbox = getElement<HTMLInputElement>(source.kind);
  const setTrack = (track: MediaStreamTrack | null) => {
    if (track !== source.track) source.track?.stop();
    if (track) track.onended = () => setTrack(null);
    client.setTrack(source.kind, track);
    checkbox.checked = track !== null;
    checkbox.disabled = false;
    onChange();
  };
  checkbox.onchange = async () => {
    checkbox.disabled = true;
    setTrack(checkbox.checked ? await openDevice(source.kind) : null);
  };
  setTrack(source.track);
}

async function joinCall(token: string): Promise<void> {
  showText("status", "Joining");
  const [microphoneTrack, cameraTrack] = await Promise.all([openDevice("microphone"), openDevice("camera")]);
  const sources: LocalSource[] = [{ kind: "microphone", layers: [], track: microphoneTrack }];
  const camera: LocalSource | null = cameraTrack && {
    kind: "camera",
    layers: selectCameraLayers(cameraTrack),
    track: cameraTrack,
  };
  if (camera) sources.push(camera);
  sources.push({ kind: "screen", layers: [SCREEN_LAYER], track: null });

  const controls = getElement<HTMLFieldSetElement>("controls");
  const listener = createListener(() => {
    controls.disabled = true;
    for (const source of sources) source.track?.stop();
  });
  const client = new CallClient(`${location.origin.replace(/^http/, "ws")}/v1/signal`, sources, listener);
  const preview = new Tile();
  getElement("preview").append(preview.element);
  for (const source of sources) {
    bindSourceControl(client, source, () => preview.update(camera?.track ?? null, "You"));
  }
  const layout = getElement<HTMLSelectElement>("layout");
  layout.onchange = () => client.setView({ layout: layout.value as View["layout"] });
  getElement("leave").onclick = () => location.reload();
  addEventListener("pagehide", () => client.leave());
  controls.disabled = false;
  client.join(token);
}

const token = new URLSearchParams(location.hash.slice(1)).get("token");
const joinButton = getElement<HTMLButtonElement>("join");
addEventListener("hashchange", () => location.reload());
if (token) {
  // The click also allows the page to play audio.
  joinButton.hidden = false;
  joinButton.onclick = () => {
    joinButton.hidden = true;
    void joinCall(token);
  };
} else {
  showText("error", "This URL has no token. Create one: ronde token create --url --call ID --identity NAME");
}
