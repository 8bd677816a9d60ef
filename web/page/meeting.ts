import {
  type CallPreview,
  getBreakoutName,
  type RondeError,
  Room,
  type RoomEvents,
} from "../sdk/src/index.js";
import { Captions } from "./captions.js";
import { DeviceControls } from "./device_controls.js";
import { getElement, reportFailure, setPressed, showText } from "./dom.js";
import { isFinalError, showEndScreen } from "./end_screen.js";
import { MicrophoneMeter } from "./microphone_meter.js";
import { formatCallName } from "./names.js";
import type { NodeList } from "./node_list.js";
import { SidePanel } from "./side_panel.js";
import { TileView } from "./tile_view.js";

const DISPLAYED_EVENTS: (keyof RoomEvents)[] = [
  "participantConnected",
  "participantDisconnected",
  "participantCountChanged",
  "participantUpdated",
  "waitingChanged",
  "moved",
  "moderationChanged",
  "pinnedParticipantsChanged",
  "microphoneChanged",
  "trackPublished",
  "trackUnpublished",
  "localTrackChanged",
  "localTrackErrorChanged",
  "serverMuteChanged",
  "activeSpeakerChanged",
  "audioFeedChanged",
  "recordingChanged",
  "streamingChanged",
  "recordingFaultChanged",
  "deliveryChanged",
  "mediaConnectionChanged",
  "reconnecting",
  "reconnected",
];

// A connection or a failover that works takes less.
const MEDIA_WARNING_DELAY_MS = 4000;

function explainMissingMedia(): string {
  const isLoopback = /^(localhost|127\.|\[::1\])/.test(location.hostname);
  return isLoopback && navigator.userAgent.includes("Firefox/")
    ? "Audio and video cannot connect: Firefox does not use loopback. Start the cluster with ronde up --ip ADDRESS."
    : "Audio and video cannot connect, so nobody sees or hears you. A firewall may block them. Still trying.";
}

/** The page during one participation, from the lobby to the end screen. */
export class Meeting {
  /** From the click on the button until the node has answered, also while it is full. */
  isJoining = false;
  private readonly room = new Room();
  private readonly lifetime = new AbortController();
  private readonly microphoneMeter = new MicrophoneMeter();
  private readonly tileView: TileView;
  private readonly sidePanel: SidePanel;
  private readonly deviceControls: DeviceControls;
  /** Undefined while no node answers. */
  private preview: CallPreview | undefined;
  private isUpdateScheduled = false;
  private mediaWarningTimer: number | undefined;

  constructor(
    private readonly token: string,
    private readonly nodes: NodeList,
    preview: CallPreview,
  ) {
    const { room } = this;
    const { signal } = this.lifetime;
    this.tileView = new TileView(room, preview.name, signal);
    this.sidePanel = new SidePanel(room);
    new Captions(room);
    room.localParticipant.permissions = preview.permissions;
    this.deviceControls = new DeviceControls(room, signal, this.scheduleUpdate);
    void this.deviceControls.startPreview();

    for (const name of DISPLAYED_EVENTS) room.on(name, this.scheduleUpdate);
    room.on("joinDelayed", () =>
      showText("warning", "The service is temporarily unavailable. Trying again."),
    );
    room.on("moved", (callId) => showText("move-notice", `You are now in ${formatCallName(callId)}.`));
    showText("move-notice", "");
    room.on("disconnected", (error) => this.close(error));
    room.on("audioPlaybackBlocked", () => (getElement("sound").hidden = false));

    getElement("join").onclick = () => this.join();
    getElement("record").onclick = () =>
      reportFailure("Cannot change the recording", room.setRecordingEnabled(!room.isRecording));
    getElement("details").onclick = () =>
      setPressed("details", document.body.classList.toggle("show-details"));
    getElement("sound").onclick = () => room.startAudio().then(() => (getElement("sound").hidden = true));
    getElement("leave").onclick = () => room.disconnect();
  }

  /** The room is "connected" before its admission, and returns to the lobby if that fails. */
  get needsPreview(): boolean {
    return !this.lifetime.signal.aborted && (this.isInLobby || this.isJoining);
  }

  private get isInLobby(): boolean {
    return this.room.state === "new" || this.room.state === "connecting";
  }

  showPreview(preview: CallPreview | undefined): void {
    this.preview = preview;
    this.update();
  }

  close(error: RondeError | undefined): void {
    if (this.lifetime.signal.aborted) return;
    this.lifetime.abort();
    this.nodes.setStandbyUrls(this.room.standbyUrls);
    this.room.disconnect();
    this.microphoneMeter.setTrack(null);
    clearTimeout(this.mediaWarningTimer);
    showEndScreen(error, this.room.isWaiting);
  }

  private async join(): Promise<void> {
    this.isJoining = true;
    this.scheduleUpdate();
    try {
      await this.nodes.runOnAnyNode((url) => this.room.connect(url, this.token));
      showText("warning", "");
    } catch (error) {
      if (isFinalError(error as RondeError)) return this.close(error as RondeError);
      const { retryAfterMs } = error as RondeError;
      if (retryAfterMs !== undefined) {
        const condition = (error as RondeError).cause ? "temporarily unavailable" : "full";
        showText(
          "warning",
          `The service is ${condition}. Trying again in ${Math.ceil(retryAfterMs / 1000)} s.`,
        );
        setTimeout(() => this.lifetime.signal.aborted || void this.join(), retryAfterMs);
        return;
      }
      showText("error", `Cannot join: ${(error as Error).message}`);
    }
    this.isJoining = false;
    this.scheduleUpdate();
  }

  // One message of the node can cause hundreds of events.
  private readonly scheduleUpdate = (): void => {
    if (!this.isUpdateScheduled) queueMicrotask(() => this.update());
    this.isUpdateScheduled = true;
  };

  private update(): void {
    this.isUpdateScheduled = false;
    if (this.lifetime.signal.aborted) return;
    const { room, isInLobby } = this;
    const participantCount = (isInLobby ? this.preview : room)?.participantCount ?? 0;
    const completePreview = this.preview?.isComplete ? this.preview : undefined;
    const isRecording = (isInLobby ? completePreview : room)?.isRecording;
    document.body.dataset.state = room.state;
    this.updateConnectionStatus();
    document.body.classList.toggle("watch-only", !room.localParticipant.canPublish);
    const breakoutName = getBreakoutName(room.callId);
    const callName = breakoutName === undefined ? "the call" : `breakout ${breakoutName}`;
    showText("call", participantCount > 0 ? `${participantCount} in ${callName}` : "");
    showText("host-notice", this.describeRestrictions());
    getElement("lobby-waiting").hidden = !this.preview?.isWaiting;
    getElement("recording").hidden = getElement("lobby-recording").hidden = !isRecording;
    const isStreaming = (isInLobby ? this.preview : room)?.isStreaming;
    getElement("streaming").hidden = getElement("lobby-streaming").hidden = !isStreaming;
    getElement("lobby-unknown").hidden = isRecording !== undefined;
    getElement("audio-feed").hidden = !(isInLobby ? this.preview : room)?.hasAudioFeed;
    getElement("recording-fault").hidden = !room.recordingFault;
    getElement<HTMLButtonElement>("join").disabled = this.isJoining;
    this.updateButtons();
    this.microphoneMeter.setTrack(isInLobby ? room.localParticipant.microphoneTrack : null);
    const deviceParent = getElement(isInLobby ? "lobby-devices" : "device-settings");
    if (!deviceParent.contains(getElement("devices"))) deviceParent.append(getElement("devices"));
    this.tileView.update();
    this.sidePanel.update();
  }

  private describeRestrictions(): string {
    const { isHidden, canSubscribe } = this.room.localParticipant.permissions;
    if (this.room.isWaiting) {
      return [
        "You are in the waiting room. Nobody sees or hears you until the host lets you in.",
        this.room.isRecording && "This call is being recorded.",
        this.room.isStreaming && "This call is streamed live.",
      ]
        .filter(Boolean)
        .join(" ");
    }
    return [
      isHidden && "You are hidden from the others.",
      !canSubscribe && "You cannot see or hear the others.",
    ]
      .filter(Boolean)
      .join(" ");
  }

  private updateConnectionStatus(): void {
    const { state, isMediaConnected, nodeId } = this.room;
    const connected = isMediaConnected ? `Connected to node ${nodeId}` : "Connecting audio and video";
    const texts = {
      new: "",
      connecting: "Joining",
      connected,
      reconnecting: "Reconnecting",
      disconnected: "",
    };
    showText("status", texts[state]);
    document.body.classList.toggle("has-media", state === "connected" && isMediaConnected);
    if (this.isInLobby) return;
    if (state === "connected" && isMediaConnected) {
      clearTimeout(this.mediaWarningTimer);
      this.mediaWarningTimer = undefined;
      showText("warning", "");
    } else if (state === "connected") {
      this.mediaWarningTimer ??= setTimeout(
        () => showText("warning", explainMissingMedia()),
        MEDIA_WARNING_DELAY_MS,
      );
    }
  }

  private updateButtons(): void {
    this.deviceControls.update();
    getElement("record").hidden = !this.room.localParticipant.canRecord;
    setPressed("record", this.room.isRecording);
  }
}
