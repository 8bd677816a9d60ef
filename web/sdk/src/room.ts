import { CallClient, type ConnectOptions, type TokenSource } from "./call_client.js";
import { createDataRequest, type DataOptions } from "./data_message.js";
import { RondeError } from "./error.js";
import { EventEmitter } from "./event_emitter.js";
import { LocalParticipant } from "./local_participant.js";
import type { MediaConnection } from "./media_connection.js";
import { Moderation } from "./moderation.js";
import { ParticipantList, ROSTER_PAGE_SIZE } from "./participant_list.js";
import { applyAccess } from "./permissions.js";
import type {
  Access,
  CallMessage,
  CallState,
  Joined,
  Notices,
  RecordingFault,
  RefusalReason,
  Request,
  Response,
  SourceKind,
  View,
} from "./protocol.js";
import {
  convertToParticipantInfo,
  type ParticipantInfo,
  type RemoteParticipant,
} from "./remote_participant.js";
import { AUDIO_OVERLAP_MS } from "./reconnect_policy.js";
import type { RemoteVideoTrack } from "./remote_video_track.js";
import type { RoomEvents } from "./room_events.js";
import { Subscriptions } from "./subscriptions.js";

const MAX_VIDEO_TRACKS = 25;
const VIEW_POLL_INTERVAL_MS = 500;

export type ConnectionState = "new" | "connecting" | "connected" | "reconnecting" | "disconnected";

/** Joins a call. Listeners that are added right after the `await` get events for everybody in it. */
export async function connect(url: string, token: TokenSource, options?: ConnectOptions): Promise<Room> {
  const room = new Room(options);
  await room.connect(url, token);
  return room;
}

/** One participation in a call. It plays the call's sound by itself. */
export class Room extends EventEmitter<RoomEvents> {
  state: ConnectionState = "new";
  /** Set by `connect`. A move changes it. */
  callId = "";
  /** Whoever waits gets no media, participants or data, and sends none. It is told of a recording or a stream. */
  isWaiting = false;
  readonly moderation = new Moderation(
    (request, callId) => this.sendRequest(request, callId),
    () => ({ callId: this.callId, identity: this.localParticipant.identity }),
  );
  /** The node that serves this participant. */
  nodeId: number | undefined;
  /** Includes this participant, and those beyond the limit of `remoteParticipants`. */
  participantCount = 0;
  activeSpeaker: ParticipantInfo | undefined;
  /** Those with video whom a moderator has pinned for everybody, the most important first. */
  pinnedParticipants: ParticipantInfo[] = [];
  isRecording = false;
  /** The call has a live stream. */
  isStreaming = false;
  /** Set while the recording is on but is not being saved. */
  recordingFault: RecordingFault | undefined;
  /** Everybody's speech is passed to an application, as for captions or notes. Show this to the user. */
  hasAudioFeed = false;
  /** Whether audio and video can flow. A firewall can block them while `state` is "connected". */
  isMediaConnected = false;
  readonly localParticipant: LocalParticipant;
  /** One picture of the whole call. Attaching it starts a shared encode. */
  readonly composite: RemoteVideoTrack;
  private readonly options: Required<ConnectOptions>;
  private readonly subscriptions: Subscriptions;
  private readonly participants: ParticipantList;
  private readonly listenerLifetime = new AbortController();
  private readonly errorsByKind = new Map<SourceKind, string>();
  private client: CallClient | undefined;
  private closeReason: RefusalReason | undefined;
  private view: View | undefined;
  private callState: CallState | undefined;
  private audioElements: HTMLAudioElement[] = [];
  /** Set from the start of `connect` until its caller has added its listeners. */
  private deferredActions: (() => void)[] | undefined;

  constructor({
    videoCodec = "vp8",
    degradationPreference = "maintain-framerate",
    maxVideoTracks = 9,
    reconnectTimeoutMs = 120_000,
    standby = true,
  }: ConnectOptions = {}) {
    super();
    if (!(Number.isInteger(maxVideoTracks) && maxVideoTracks >= 0 && maxVideoTracks <= MAX_VIDEO_TRACKS))
      throw new RondeError(
        "invalid_argument",
        `maxVideoTracks=${maxVideoTracks} must be from 0 to ${MAX_VIDEO_TRACKS}`,
      );
    this.options = { videoCodec, degradationPreference, maxVideoTracks, reconnectTimeoutMs, standby };
    this.subscriptions = new Subscriptions(this, maxVideoTracks, (view) => {
      this.view = view;
      this.client?.setView(view);
    });
    this.participants = new ParticipantList(this, this.subscriptions);
    this.composite = this.subscriptions.addTrack("composite");
    this.localParticipant = new LocalParticipant(videoCodec, (source) => {
      this.client?.updateSource(source);
      this.emit("localTrackChanged", source.kind, source.track !== null);
    });
  }

  /** By identity, in order of joining: the first 100, up to 32 with video, and the active speaker. */
  get remoteParticipants(): ReadonlyMap<string, RemoteParticipant> {
    return this.participants.participantsByIdentity;
  }

  /** The causes that `localTrackErrorChanged` has reported, while they last. */
  get localTrackErrors(): ReadonlyMap<SourceKind, string> {
    return this.errorsByKind;
  }

  /** Other nodes of the cluster, as of the last connection. `connect` accepts each of them. */
  get standbyUrls(): string[] {
    return this.client?.getStandbyUrls() ?? [];
  }

  /** Whether an idle connection to a second node is ready to take over. */
  get hasStandby(): boolean {
    return this.client?.hasStandby() ?? false;
  }

  /** Resolves once the call has admitted the participant or lets it wait. After a rejection, it may be called again. */
  async connect(url: string, token: TokenSource): Promise<void> {
    if (this.state !== "new")
      throw new RondeError("conflict", `cannot connect a room with state=${this.state}`);
    this.client = new CallClient(url, token, this.options, Object.values(this.localParticipant.sources), {
      onConnected: (joined, media) => this.handleConnected(joined, media),
      onJoinDelayed: (error) => this.emit("joinDelayed", error),
      onReconnecting: () => {
        this.state = "reconnecting";
        this.emit("reconnecting");
      },
      onSwitching: () => this.subscriptions.freezeTracks(),
      onRecovered: () => {
        this.state = "connected";
        this.emit("reconnected");
      },
      onMessage: (message) => this.handleMessage(message),
      onSlots: (slots, media) => this.subscriptions.applySlots(slots, media),
      onFailed: (error) => this.close(error),
    });
    if (this.view) this.client.setView(this.view);
    this.state = "connecting";
    this.deferredActions = [];
    try {
      await this.client.join();
    } catch (error) {
      this.client.leave();
      this.deferredActions = undefined;
      if (!this.listenerLifetime.signal.aborted) this.state = "new";
      this.setMediaConnected(false);
      throw error;
    }
    const { signal } = this.listenerLifetime;
    setTimeout(() => {
      const actions = this.deferredActions ?? [];
      this.deferredActions = undefined;
      for (const action of actions) if (!signal.aborted) action();
    });
    addEventListener("pagehide", () => this.disconnect(), { signal });
    // No observer reports a change of the CSS property "visibility", of the pixel ratio, or of a track's size.
    const timer = setInterval(() => {
      this.subscriptions.scheduleView();
      const local = this.localParticipant;
      if (local.updateCameraLayers()) this.client?.updateSource(local.sources.camera);
    }, VIEW_POLL_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    document.addEventListener("visibilitychange", this.subscriptions.scheduleView, { signal });
  }

  /** Leaves the call and releases the devices. */
  disconnect(): void {
    this.close(undefined);
  }

  /** Resolves once the message is on its way to every node of the call. */
  async publishData(payload: string, options: DataOptions = {}): Promise<void> {
    await this.sendRequest(createDataRequest(payload, options));
  }

  /** Needs a token with `can_record`. */
  async setRecordingEnabled(isEnabled: boolean): Promise<void> {
    await this.sendRequest({ type: "recording", enabled: Boolean(isEnabled) });
  }

  /** Returns everybody in the call. It may lack those who join meanwhile. */
  async fetchRoster(): Promise<ParticipantInfo[]> {
    const participantsByIdentity = new Map<string, ParticipantInfo>();
    for (let offset = 0, lastId: number | undefined; ;) {
      const request = { type: "roster", offset, start_after: lastId } as const;
      const page = (await this.sendRequest(request)) as Response & { type: "roster" };
      for (const entry of page.participants)
        participantsByIdentity.set(entry.identity, convertToParticipantInfo(entry));
      offset += page.participants.length;
      lastId = page.participants.at(-1)?.participant_id;
      if (page.participants.length < ROSTER_PAGE_SIZE) return [...participantsByIdentity.values()];
    }
  }

  /** Returns the remote cameras and screens, those of pinned participants first, and then those of the most recent speakers. */
  listTracksBySpeaker(): RemoteVideoTrack[] {
    return this.subscriptions.listTracksBySpeaker().filter((track) => track.participant);
  }

  /** Call from a click after `audioPlaybackBlocked`. */
  async startAudio(): Promise<void> {
    await Promise.all(this.audioElements.map((element) => element.play()));
  }

  /** Returns the statistics of the current RTCPeerConnection. */
  async getStats(): Promise<RTCStatsReport | undefined> {
    return this.client?.getStats();
  }

  private sendRequest(request: Request, callId = this.callId): Promise<Response> {
    if (!this.client || this.state === "new" || this.state === "disconnected")
      throw new RondeError(
        "unavailable",
        `cannot send a ${request.type} request in a room with state=${this.state}`,
        this.closeReason,
      );
    return this.client.requests.addRequest(request, callId);
  }

  private handleConnected(joined: Joined, media: MediaConnection): void {
    // The node of a new connection reports an error again.
    for (const kind of this.errorsByKind.keys()) this.setLocalTrackError(kind, undefined);
    const isFailover = this.state === "reconnecting";
    const isMove = this.state === "connected";
    this.state = "connected";
    this.nodeId = joined.node_id;
    Object.assign(this.localParticipant, convertToParticipantInfo(joined), {
      canRecord: joined.can_record,
    });
    if (isFailover && joined.call_id !== this.callId) this.handleMove(joined.call_id, joined.participant_id);
    this.callId = joined.call_id;
    if (joined.access) this.applyLocalAccess(joined.access);
    const updateMediaState = () => this.runAfterConnect(() => this.setMediaConnected(media.isConnected()));
    media.observeConnection(updateMediaState);
    updateMediaState();
    this.playAudio(media.getAudioTracks());
    if (!isFailover && !isMove) return;
    // The new node reports only tiles that are late.
    this.emit("lateTilesChanged", []);
    if (isMove) return;
    this.participants.delayRemovals();
    this.subscriptions.clearUnfrozenTracks();
    this.emit("reconnected");
  }

  /** For an event that can precede the admission, which listeners added after `await connect` must get too. */
  private runAfterConnect(action: () => void): void {
    if (this.deferredActions) this.deferredActions.push(action);
    else action();
  }

  private setMediaConnected(isConnected: boolean): void {
    if (isConnected === this.isMediaConnected) return;
    this.isMediaConnected = isConnected;
    this.emit("mediaConnectionChanged", isConnected);
  }

  private playAudio(tracks: MediaStreamTrack[]): void {
    for (const element of this.audioElements) {
      const stopElement = () => (element.srcObject = null);
      if (tracks.length > 0) setTimeout(stopElement, AUDIO_OVERLAP_MS);
      else stopElement();
    }
    this.audioElements = tracks.map((track) =>
      Object.assign(new Audio(), { srcObject: new MediaStream([track]) }),
    );
    this.startAudio().catch((error: Error) => {
      if (error.name === "NotAllowedError") this.runAfterConnect(() => this.emit("audioPlaybackBlocked"));
    });
  }

  private handleMessage(message: CallMessage): void {
    switch (message.type) {
      case "participants":
        this.participants.applySnapshot(
          message.participants.filter(({ identity }) => identity !== this.localParticipant.identity),
        );
        return this.updateSpeakerAndPins();
      case "call":
        return this.applyCallState(message);
      case "data":
        if (message.from_server) return this.emit("serverDataReceived", message.payload, message.topic);
        return this.emit(
          "dataReceived",
          message.payload,
          convertToParticipantInfo(message.sender),
          message.topic,
        );
      case "access":
        return this.applyLocalAccess(message.access);
      case "notices":
        return this.clearCall(message);
      case "moderation":
        this.moderation.applyState(message);
        return this.runAfterConnect(() => this.emit("moderationChanged"));
      case "moved":
        return this.handleMove(message.call_id, message.participant_id);
      case "muted":
        return this.runAfterConnect(() => this.applyMutedKinds(new Set(message.kinds)));
      case "source_error":
        return this.setLocalTrackError(message.kind, message.cause);
      case "late_tiles":
        return this.emit(
          "lateTilesChanged",
          message.sources.flatMap((source) => this.subscriptions.tracksById.get(source) ?? []),
        );
    }
  }

  private applyLocalAccess(access: Access): void {
    const local = this.localParticipant;
    const wasWaiting = this.isWaiting;
    const isWaiting = (this.isWaiting = access.is_waiting ?? false);
    const hasChanged = applyAccess(local, access);
    for (const { kind } of Object.values(local.sources))
      if (!local.canPublishSource(kind)) local.publishTrack(kind, null);
    if (isWaiting && !wasWaiting) this.clearCall(this.callState);
    if (!local.permissions.isModerator) this.moderation.applyState(undefined);
    if (hasChanged) this.runAfterConnect(() => this.emit("participantUpdated", local));
    if (isWaiting !== wasWaiting) this.runAfterConnect(() => this.emit("waitingChanged", isWaiting));
  }

  private handleMove(callId: string, participantId: number): void {
    this.callId = callId;
    this.localParticipant.id = participantId;
    this.client?.requests.handleMove(callId);
    for (const kind of this.errorsByKind.keys()) this.setLocalTrackError(kind, undefined);
    this.clearCall();
    this.runAfterConnect(() => this.emit("moved", callId));
  }

  private clearCall(
    { recording, streaming = false, audio_feed = false }: Notices = { recording: false },
  ): void {
    this.participants.removeAll();
    this.moderation.applyState(undefined);
    this.applyCallState({
      participant_count: 0,
      active_speaker: null,
      recording,
      streaming,
      audio_feed,
      sources: [],
    });
    this.emit("lateTilesChanged", []);
  }

  private applyMutedKinds(mutedKinds: ReadonlySet<SourceKind>): void {
    const local = this.localParticipant;
    const previousKinds = local.mutedKinds;
    local.mutedKinds = mutedKinds;
    for (const { kind } of Object.values(local.sources)) {
      if (mutedKinds.has(kind) === previousKinds.has(kind)) continue;
      if (mutedKinds.has(kind)) local.publishTrack(kind, null);
      this.emit("serverMuteChanged", kind, mutedKinds.has(kind));
    }
  }

  private setLocalTrackError(kind: SourceKind, cause: string | undefined): void {
    if (cause) this.errorsByKind.set(kind, cause);
    else this.errorsByKind.delete(kind);
    this.emit("localTrackErrorChanged", kind, cause);
  }

  private applyCallState(state: CallState): void {
    const { participantCount, isRecording, isStreaming, hasAudioFeed, recordingFault } = this;
    this.callState = state;
    this.subscriptions.setSpeakerOrder(state.sources.map(({ source }) => source));
    this.participantCount = state.participant_count;
    this.isRecording = state.recording;
    this.hasAudioFeed = state.audio_feed ?? false;
    this.isStreaming = state.streaming ?? false;
    this.recordingFault = state.recording_fault ?? undefined;
    if (participantCount !== this.participantCount)
      this.emit("participantCountChanged", this.participantCount);
    if (isRecording !== this.isRecording) this.emit("recordingChanged", this.isRecording);
    if (hasAudioFeed !== this.hasAudioFeed) this.emit("audioFeedChanged", this.hasAudioFeed);
    if (isStreaming !== this.isStreaming) this.emit("streamingChanged", this.isStreaming);
    if (recordingFault !== this.recordingFault) this.emit("recordingFaultChanged", this.recordingFault);
    this.updateSpeakerAndPins();
  }

  private updateSpeakerAndPins(): void {
    const participants = [this.localParticipant, ...this.remoteParticipants.values()];
    const pinned = (this.callState?.pinned ?? []).flatMap(
      (id) => participants.find((participant) => participant.id === id) ?? [],
    );
    const previous = this.pinnedParticipants;
    if (
      pinned.length !== previous.length ||
      pinned.some((participant, index) => participant !== previous[index])
    )
      this.emit("pinnedParticipantsChanged", (this.pinnedParticipants = pinned));
    const speaker = participants.find(({ id }) => id === this.callState?.active_speaker);
    if (speaker === this.activeSpeaker) return;
    this.activeSpeaker = speaker;
    this.emit("activeSpeakerChanged", speaker);
  }

  private close(error: RondeError | undefined): void {
    if (this.state === "disconnected") return;
    this.state = "disconnected";
    this.closeReason = error?.reason;
    this.listenerLifetime.abort();
    this.client?.leave();
    this.localParticipant.close();
    this.playAudio([]);
    this.isMediaConnected = false;
    this.subscriptions.applySlots([]);
    this.participants.removeAll();
    this.emit("disconnected", error);
  }
}
