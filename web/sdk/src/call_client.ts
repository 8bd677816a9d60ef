import { getDefaultRouteConnectionClass } from "./default_route.js";
import { RondeError } from "./error.js";
import { canSendAs, type LocalSource, type VideoCodec } from "./local_source.js";
import { Handover } from "./handover.js";
import { MediaConnection } from "./media_connection.js";
import {
  type CallMessage,
  type Credentials,
  type DataSequence,
  type Joined,
  type NodeMessage,
  PROTOCOL_VERSION,
  type ResumeInfo,
  type Slot,
  type SourceKind,
  type View,
} from "./protocol.js";
import { takePreparedConnection } from "./prepared_connection.js";
import { AUDIO_OVERLAP_MS, ReconnectBackoff, STANDBY_TIMEOUT_MS, waitForRetry } from "./reconnect_policy.js";
import { RegionSelector, selectFastestUrl } from "./region_selector.js";
import { RequestQueue } from "./request_queue.js";
import {
  Redirect,
  RegionChoice,
  SignallingConnection,
  type SpareStandbys,
  UnansweredJoin,
} from "./signalling_connection.js";
import { SilenceDetector } from "./silence_detector.js";
import { type Connection, StandbyKeeper } from "./standby.js";
import { SwitchTrigger } from "./switch_trigger.js";
import { TransportFallback } from "./transport_fallback.js";

const FIRST_JOIN_TIMEOUT_MS = 10_000;
// In units of the node's retry time. It spreads the joins that have waited through an outage.
const MAX_JOIN_RETRY_SPREAD = 2;
const MAX_SERVER_MESSAGE_IDS = 1000;
const REDIRECT_TIMEOUT_MS = 2000;
// Two rounds of the standbys. A client whose region is down then resumes in the nearest one that answers.
const ATTEMPTS_PER_REGION_SELECTION = 4;
const STANDBY_PROBE_TIMEOUT_MS = 1000;
// For the standby connection of `renewConnection`, which an overloaded node refuses.
const RENEWAL_TIMEOUT_MS = 4000;
// A slow node may carry out a join this long after the client has given it up.
const ABANDONED_JOIN_LIFETIME_MS = 10_000;

// These order the joins of this page, so that one that a slow node carries out late does not replace the next.
const CLIENT_ID = 1 + Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
let joinCount = 0;

// Settles once the joins that `leave` found in flight are answered. Each would replace a join that overtook it.
let cancelledJoins: Promise<unknown> | undefined;

/** A join token, or a function that fetches a fresh one whenever the SDK needs it. */
export type TokenSource = string | (() => string | Promise<string>);

export interface ConnectOptions {
  /** Of the camera. Default: "vp8", which is also used if the browser cannot send the given codec. */
  videoCodec?: VideoCodec;
  /** What the camera gives up first when CPU or uplink is short. Default: "maintain-framerate". */
  degradationPreference?: RTCDegradationPreference;
  /** The most remote tracks that play at once, up to 25. Default: 9. */
  maxVideoTracks?: number;
  /** How long to try to reconnect, or to join while the control plane is unavailable. Default: 120,000. */
  reconnectTimeoutMs?: number;
  /** Whether to keep an idle connection to a second node, which shortens a failover. Default: true. */
  standby?: boolean;
}

export interface CallListener {
  /** Called after the first join and after each failover or move, which replaces all remote tracks. */
  onConnected(joined: Joined, media: MediaConnection): void;
  /** The first join was refused with `error`, and will be repeated. */
  onJoinDelayed(error: RondeError): void;
  onReconnecting(): void;
  /** The connection is about to close, and `onConnected` follows for the standby. */
  onSwitching(): void;
  /** The node was only slow, and the connection from before `onReconnecting` continues. */
  onRecovered(): void;
  onMessage(message: CallMessage): void;
  onSlots(slots: Slot[], media: MediaConnection): void;
  /** The client has left the call because of `error`. */
  onFailed(error: RondeError): void;
}

interface Session {
  signalling: SignallingConnection;
  media: MediaConnection;
  silenceDetector: SilenceDetector;
  /** Set while the client has a standby. */
  switchTrigger?: SwitchTrigger | undefined;
  switchState: { state: object; overloaded: boolean };
  /** Its audio outlasts it by AUDIO_OVERLAP_MS. */
  hasAudioOverlap?: boolean;
  /** Set while a connection with the current layers is being opened to replace this one. */
  renewalTimer?: number | undefined;
}

/** Accepts the HTTP or WebSocket URL of a node or a load balancer, with or without the signalling path. */
export function convertToSignallingUrl(text: string): string {
  const url = new URL(text);
  url.protocol = url.protocol.replace("http", "ws");
  url.pathname = url.pathname.replace(/(\/v1\/signal)?\/*$/, "/v1/signal");
  url.hash = "";
  return url.href;
}

/** Returns the one of `urls`, such as one for each region, that has the shortest round trip. */
export async function selectNearestUrl(urls: string[]): Promise<string> {
  const signallingUrls = urls.map(convertToSignallingUrl);
  return urls[signallingUrls.indexOf(await selectFastestUrl(signallingUrls))]!;
}

/** A client that uses TLS does not fall back to an unencrypted WebSocket. */
export function isStandbyAllowed(standbyUrl: string, originalUrl: string): boolean {
  return standbyUrl.startsWith("wss:") || !originalUrl.startsWith("wss:");
}

function createCancellationError(): RondeError {
  return new RondeError("cancelled", "disconnect was called before the join completed");
}

/** One participant's connection. It joins through any node, and moves to a standby when that node fails. */
export class CallClient {
  readonly requests = new RequestQueue();
  private url: string;
  /** Set once a node has named several regions. */
  private regions: RegionSelector | undefined;
  /** The standby's target is in a nearer region, and not from a node's offer. */
  private isReturning = false;
  private readonly transportFallback = new TransportFallback();
  private session: Session | undefined;
  private resumeInfo: ResumeInfo = { resume_token: "", standbys: [] };
  private generation = 1;
  private view: View = { layout: "manual", subscriptions: [] };
  private isReconnecting = false;
  private readonly backoff = new ReconnectBackoff();
  /** Set while the node's silence is the only cause of a reconnect. */
  private silenceTime: number | undefined;
  /** Set during a reconnect that began because neither the node nor the standby answered. */
  private mayHaveNewAddress = false;
  private abandonedJoinTime = -Infinity;
  private pendingJoin: Promise<Joined> | undefined;
  private isResumable = true;
  /** A node reports the absence of mutes only to a resume. */
  private hasStaleMutes = false;
  private readonly lastNumbersBySequencer = new Map<string, number>();
  private lastData: DataSequence | undefined;
  /** Of the current call, the newest last. */
  private serverMessageIds: string[] = [];
  /** Set from the first `joined` until the call has admitted the participant. */
  private admission: { resolve(): void; reject(error: Error): void } | undefined;
  private deferredMessages: [Session, NodeMessage][] | undefined;
  private hasLeft = false;
  private readonly standby: StandbyKeeper;
  private handover: Promise<void> | undefined;
  /** The new connection of `handover`, until its commit. */
  private handoverConnection: Connection | undefined;
  /** Set while a reconnect ends with the standby's next pong. */
  private isAwaitingStandby = false;

  constructor(
    url: string,
    private readonly token: TokenSource,
    private readonly options: Required<ConnectOptions>,
    private readonly sources: LocalSource[],
    private readonly listener: CallListener,
  ) {
    this.url = convertToSignallingUrl(url);
    this.standby = new StandbyKeeper(options.standby, {
      connect: (url, isCancelled) => this.connectStandby(url, isCancelled),
      startMedia: (media, joined) => this.startMedia(media, joined),
      onReadinessChanged: () => this.updateSwitchTrigger(),
      onTargetReady: () => {
        if (this.session?.renewalTimer !== undefined) this.switchToStandby(true);
        else if (!this.isReturning) this.session?.signalling.send({ type: "ready" });
        else if (this.session && !this.isReconnecting) this.startHandover(this.session);
      },
      onPong: () => {
        if (this.isAwaitingStandby && !this.hasSilenceEnded()) this.switchToStandby();
        else this.session?.switchTrigger?.recordStandbyPong();
      },
    });
  }

  async join(): Promise<void> {
    const connection = await this.connectWhenAvailable();
    this.startSession(...connection);
    if (this.hasLeft) throw createCancellationError();
    await new Promise<void>((resolve, reject) => {
      this.admission = { resolve, reject };
      if (connection[2].access?.is_waiting) return this.completeAdmission();
      const message = `the call did not admit the participant within ${FIRST_JOIN_TIMEOUT_MS} ms`;
      setTimeout(() => reject(new RondeError("unavailable", message)), FIRST_JOIN_TIMEOUT_MS);
    });
  }

  leave(): void {
    this.hasLeft = true;
    if (this.pendingJoin) cancelledJoins = Promise.allSettled([cancelledJoins, this.pendingJoin]);
    this.admission?.reject(createCancellationError());
    this.session?.signalling.send({ type: "leave" });
    this.standby.stop();
    this.regions?.stop();
    this.closeSession();
    this.requests.close();
  }

  setView(view: View): void {
    this.view = view;
    this.session?.signalling.send({ type: "view", view });
  }

  /** Call after the track or the layers of `source` have changed. */
  updateSource({ kind, layers, track }: LocalSource): void {
    if (!track) this.disableHandoverSource(kind);
    const session = this.session;
    const declared = session?.media.sources.find((source) => source.kind === kind);
    if (!session || !declared) return;
    // Layers are declared once per connection, so a camera with another format needs a new one.
    if (track && !canSendAs(layers, declared.layers)) return this.renewConnection(session);
    // The node replays a screen's last picture to new viewers until the source is turned off.
    const isRestarted = kind === "screen" && track !== declared.track;
    if (declared.track && (!track || isRestarted))
      session.signalling.send({ type: "source", kind, enabled: false });
    if (track && (!declared.track || isRestarted))
      session.signalling.send({ type: "source", kind, enabled: true });
    if (track !== declared.track) this.runOrFail(session, session.media.replaceTrack(kind, track));
    declared.track = track;
  }

  getStandbyUrls(): string[] {
    return this.resumeInfo.standbys.filter((url) => this.isUrlAllowed(url));
  }

  hasStandby(): boolean {
    return this.standby.isReady;
  }

  getStats(): Promise<RTCStatsReport> | undefined {
    return this.session?.media.getStats();
  }

  /** Repeats a join that the cluster cannot commit, for as long as it would try to reconnect. */
  private async connectWhenAvailable() {
    const deadline = performance.now() + this.options.reconnectTimeoutMs;
    for (let retryCount = 0; ; retryCount++) {
      const token = await this.fetchToken();
      await cancelledJoins;
      try {
        return await this.connectToNearestRegion(token);
      } catch (error) {
        if (!(error instanceof RondeError) || error.cause !== "control_plane_unavailable") throw error;
        const delayMs =
          (error.retryAfterMs ?? 0) * (1 + Math.random() * Math.min(retryCount, MAX_JOIN_RETRY_SPREAD));
        if (performance.now() + delayMs > deadline) throw error;
        this.listener.onJoinDelayed(error);
        await waitForRetry(delayMs);
        if (this.hasLeft) throw createCancellationError();
      }
    }
  }

  private async connectToNearestRegion(token: string) {
    try {
      if (!this.regions) return await this.connectFirst(token, true);
    } catch (error) {
      if (!(error instanceof RegionChoice)) throw error;
      const regions = error.regions.map((urls) => urls.filter((url) => this.isUrlAllowed(url)));
      if (regions.flat().length === 0) return this.connectFirst(token, false);
      this.regions = new RegionSelector(
        regions.filter((urls) => urls.length > 0),
        (url) => {
          if (this.isReconnecting || this.handover || this.session?.renewalTimer !== undefined) return;
          this.isReturning = true;
          this.standby.moveTo(url);
        },
      );
    }
    return this.regions.joinNearestRegion((url) => {
      this.url = url;
      return this.connectFirst(token, false);
    });
  }

  /** Follows one redirect, and returns to the original URL if that node is unavailable. */
  private async connectFirst(token: string, maySelectRegion: boolean) {
    const createCredentials = () => ({ token, allow_redirect: true, select_region: maySelectRegion });
    const connectAnew = () => this.connect([this.url], createCredentials, FIRST_JOIN_TIMEOUT_MS);
    const prepared = takePreparedConnection(this.url);
    try {
      if (!prepared) return await connectAnew();
      // Its node may have failed since the preview.
      return await this.connect(prepared, createCredentials, REDIRECT_TIMEOUT_MS).catch((error: unknown) => {
        if (!(error instanceof UnansweredJoin)) throw error;
        return connectAnew();
      });
    } catch (error) {
      if (!(error instanceof Redirect)) throw error;
      const connectOriginal = () => this.connect([this.url], () => ({ token }), FIRST_JOIN_TIMEOUT_MS);
      if (!this.isUrlAllowed(error.url)) return connectOriginal();
      return this.connect([error.url], () => ({ token }), REDIRECT_TIMEOUT_MS).catch(connectOriginal);
    }
  }

  private isUrlAllowed(url: string): boolean {
    return isStandbyAllowed(url, this.url);
  }

  /** `target` is an open connection, or the URLs for a new one. */
  private async connect(
    target: string[] | SignallingConnection,
    createCredentials: (url: string) => Credentials,
    timeoutMs: number,
    spares?: SpareStandbys,
    isStandby = false,
  ) {
    const handleUnusableMedia = (): void => {
      if (media !== this.session?.media) return this.standby.handleUnusableMedia(media);
      if (!this.isReconnecting) {
        this.transportFallback.selectNextTransport();
        // It uses the same transport.
        this.standby.stop();
      }
      this.reconnect();
    };
    const media = new MediaConnection(
      this.sources,
      this.options.maxVideoTracks,
      isStandby,
      handleUnusableMedia,
      this.mayHaveNewAddress ? getDefaultRouteConnectionClass() : RTCPeerConnection,
    );
    const connecting = Array.isArray(target)
      ? SignallingConnection.connect(target, timeoutMs, spares)
      : Promise.resolve(target);
    try {
      const [signalling, sdp] = await Promise.all([connecting, media.createOffer()]);
      const sources = media.describeSources();
      if (this.hasLeft) throw createCancellationError();
      const credentials = createCredentials(signalling.url);
      const answer = signalling.sendRequest(
        {
          type: "join",
          version: PROTOCOL_VERSION,
          sdp,
          sources,
          view: this.view,
          list_participants: true,
          list_changes: true,
          use_standby: true,
          ...credentials,
          ...("token" in credentials && { client_id: CLIENT_ID, join_number: ++joinCount }),
        },
        "joined",
        timeoutMs,
      );
      if (!isStandby) this.pendingJoin = answer;
      return [signalling, media, await answer] as const;
    } catch (error) {
      media.close();
      connecting.then((signalling) => signalling.close()).catch(() => {});
      throw error;
    } finally {
      if (!isStandby) this.pendingJoin = undefined;
    }
  }

  private startSession(
    signalling: SignallingConnection,
    media: MediaConnection,
    joined: Joined,
    wasStandby = false,
  ): void {
    const isResumed = this.session !== undefined;
    if (this.session && !wasStandby)
      signalling.send({ type: "positions", positions: this.session.media.getPositions() });
    this.closeSession();
    const silenceDetector = new SilenceDetector(
      () => media.getReceiveProgress(),
      () => media.fetchPacketAgeMs(),
      () => signalling.send({ type: "ping" }),
      () => this.probeStandby(),
      () => {
        if (this.isReconnecting) return;
        this.mayHaveNewAddress = this.standby.isReady;
        this.reconnect();
        this.silenceTime = performance.now();
      },
      signalling.initialRoundTripMs,
    );
    const session = (this.session = {
      signalling,
      media,
      silenceDetector,
      switchState: { state: {}, overloaded: false },
    });
    if (this.hasLeft) return this.leave();
    this.isReconnecting = this.isAwaitingStandby = this.mayHaveNewAddress = false;
    this.silenceTime = undefined;
    this.backoff.recordJoin();
    this.regions?.handleSession(signalling.url);
    // A node answers a switch with `resume_token`.
    if (!wasStandby) this.setResumeInfo(joined);
    this.standby.start(isResumed);
    this.hasStaleMutes = !this.isResumable;
    this.isResumable = true;
    signalling.setHandlers(
      (message) => this.handleMessage(session, message),
      () => this.switchToStandby() || this.reconnect(),
    );
    if (!wasStandby) this.runOrFail(session, this.startMedia(media, joined));
    this.requests.resume((message) => signalling.send(message));
    this.listener.onConnected(joined, media);
    // The application may have changed these while the join was in flight.
    this.setView(this.view);
    for (const source of this.sources) this.updateSource(source);
  }

  private async startMedia(media: MediaConnection, joined: Joined): Promise<void> {
    const { sdp, configuration } = this.transportFallback.restrict(joined.sdp, joined.ice_servers);
    await Promise.all([
      media.acceptAnswer(sdp, configuration),
      media.setDegradationPreference(this.options.degradationPreference),
    ]);
  }

  private setResumeInfo(resumeInfo: ResumeInfo): void {
    this.resumeInfo = resumeInfo;
    this.standby.setUrls(this.getStandbyUrls());
  }

  private connectStandby(url: string, isCancelled: () => boolean) {
    const createCredentials = (): Credentials => {
      if (isCancelled()) throw createCancellationError();
      const token = this.resumeInfo.resume_token;
      return { resume: { token, generation: ++this.generation, positions: [], standby: true } };
    };
    return this.connect([url], createCredentials, STANDBY_TIMEOUT_MS, undefined, true);
  }

  /** Opens a standby connection to the session's own node, so that speech continues during its handshakes. */
  private renewConnection(session: Session): void {
    if (session.renewalTimer !== undefined || this.isReconnecting) return;
    const { url } = session.signalling;
    session.renewalTimer = setTimeout(() => {
      session.renewalTimer = undefined;
      this.reconnect(url);
    }, RENEWAL_TIMEOUT_MS);
    if (this.handover) return;
    this.standby.start(true);
    this.standby.moveTo(url);
  }

  private updateSwitchTrigger(): void {
    const { session } = this;
    if (!session) return;
    session.switchTrigger?.stop();
    session.switchTrigger = undefined;
    if (!this.standby.isReady) return;
    const { signalling, media, silenceDetector } = session;
    session.switchTrigger = new SwitchTrigger({
      getProgress: () => media.getReceiveProgress(),
      hasVideo: () =>
        this.view.subscriptions.length > 0 ||
        this.sources.some(({ kind, track }) => track && kind !== "microphone"),
      isNodeOverloaded: () => session.switchState.overloaded,
      getRoundTripMs: () => silenceDetector.getRoundTripMs(),
      fetchPacketAgeMs: () => media.fetchPacketAgeMs(),
      pingNode: () => {
        silenceDetector.recordPing();
        signalling.send({ type: "ping" });
      },
      pingStandby: () => this.standby.sendPing(),
      onSwitch: () => this.switchToStandby(),
    });
  }

  /** Returns false without a standby. The application sees no reconnect if the node has ordered the switch. */
  private switchToStandby(isOrdered = false): boolean {
    const previous = this.session;
    if (!previous || !this.standby.isReady) return false;
    // The last frame left the previous node half a round trip before it arrived, and the message takes the rest.
    const silenceMs =
      (previous.switchTrigger?.getSilenceMs() ?? 0) + previous.silenceDetector.getRoundTripMs();
    if (!isOrdered && !this.isReconnecting) this.startReconnecting();
    // A listener may have disconnected.
    const connection = this.standby.takeConnection();
    if (!connection) return false;
    this.listener.onSwitching();
    const activation = this.activateStandby(connection, previous, silenceMs, false);
    previous.hasAudioOverlap = isOrdered && !this.isReconnecting;
    this.startSession(...connection, true);
    if (this.session) this.runOrFail(this.session, activation);
    return true;
  }

  private activateStandby(
    [signalling, media]: Connection,
    previous: Session,
    silenceMs: number,
    isHandover: boolean,
  ): Promise<void> {
    const activation = media.activate(this.sources, isHandover);
    signalling.send({
      type: "switch",
      resume_token: this.resumeInfo.resume_token,
      positions: previous.media.getPositions(),
      view: this.view,
      sources: media.describeSources(),
      silence_ms: Math.floor(silenceMs),
      state: previous.switchState.state,
      handover: isHandover,
      last_data: this.lastData,
    });
    return activation;
  }

  /** After a failure, the client stays where it is, and the node repeats its offer. */
  private startHandover(session: Session): void {
    const connection = this.standby.takeConnection();
    if (!connection) return;
    this.handover = this.runHandover(session, connection)
      .catch((error: Error) => console.warn(`the handover to ${connection[0].url} failed: ${error.message}`))
      .finally(() => (this.handover = undefined));
  }

  private async runHandover(session: Session, connection: Connection): Promise<void> {
    const [signalling, media] = connection;
    const handover = new Handover(signalling, media);
    this.handoverConnection = connection;
    try {
      await this.activateStandby(connection, session, 0, true);
      const isReady = await handover.waitUntilReady(session.media, () => this.isReconnecting || this.hasLeft);
      if (!isReady || this.hasLeft) return;
      signalling.send({ type: "commit", state: session.switchState.state });
      this.startSession(...connection, true);
      const { session: next } = this;
      if (next) for (const message of handover.heldMessages) this.handleMessage(next, message);
    } finally {
      this.handoverConnection = undefined;
      if (this.session?.media !== media) {
        signalling.close();
        media.close();
        if (!this.hasLeft) this.standby.start(true);
      }
    }
  }

  /** The new node would publish the source at the commit, and take its packets for unrecorded speech. */
  private disableHandoverSource(kind: SourceKind): void {
    if (!this.handoverConnection) return;
    const [signalling, media] = this.handoverConnection;
    const declared = media.sources.find((source) => source.kind === kind);
    if (!declared?.track) return;
    declared.track = null;
    signalling.send({ type: "source", kind, enabled: false });
    media.replaceTrack(kind, null).catch((error: Error) => console.warn(error.message));
  }

  /** Defers messages to a later task, so that the caller of `join` has added its listeners. */
  private completeAdmission(): void {
    if (!this.admission) return;
    this.admission.resolve();
    this.admission = undefined;
    const messages: [Session, NodeMessage][] = (this.deferredMessages = []);
    setTimeout(() => {
      this.deferredMessages = undefined;
      for (const [session, message] of messages)
        if (session === this.session) this.handleMessage(session, message);
    });
  }

  private handleMessage(session: Session, message: NodeMessage): void {
    const { media, silenceDetector } = session;
    silenceDetector.recordMessage(message.type === "pong");
    session.switchTrigger?.recordMessage();
    if (
      message.type === "call" ||
      message.type === "participants" ||
      (message.type === "access" && message.access.is_waiting)
    )
      this.completeAdmission();
    if (this.deferredMessages) return void this.deferredMessages.push([session, message]);
    if ("request_id" in message) return this.requests.handleResponse(message);
    switch (message.type) {
      case "resume_token":
        return this.setResumeInfo(message);
      case "switch_state":
        session.switchState = message;
        return this.standby.setDeferred(message.defer_standby ?? false);
      case "switch":
        return message.handover && !this.isReconnecting
          ? this.startHandover(session)
          : void this.switchToStandby(true);
      case "call":
        media.setH264Requested(message.camera_codec === "h264");
        if (this.hasStaleMutes) this.handleMessage(session, { type: "muted", kinds: [] });
        return this.listener.onMessage(message);
      case "data":
        if (message.sequence) {
          // The node of a new connection may lag behind that of the previous one.
          const { sequencer, number } = message.sequence;
          if (number <= (this.lastNumbersBySequencer.get(sequencer) ?? 0)) return;
          this.lastNumbersBySequencer.set(sequencer, number);
          this.lastData = message.sequence;
        }
        if (message.message_id !== undefined) {
          // After a failover, no node may remember the request that the server repeats.
          if (this.serverMessageIds.includes(message.message_id)) return;
          if (this.serverMessageIds.push(message.message_id) > MAX_SERVER_MESSAGE_IDS)
            this.serverMessageIds.shift();
        }
        return this.listener.onMessage(message);
      case "muted":
        this.hasStaleMutes = false;
        return this.listener.onMessage(message);
      case "moved":
        this.serverMessageIds = [];
        this.hasStaleMutes = true;
        // The standby belongs to the previous call. A new resume token follows at once.
        this.standby.start(false);
        return this.listener.onMessage(message);
      case "access":
      case "notices":
      case "moderation":
      case "participants":
      case "late_tiles":
      case "source_error":
        return this.listener.onMessage(message);
      case "slots":
        return this.listener.onSlots(message.slots, media);
      case "interrupted":
        return this.admission ? undefined : this.listener.onReconnecting();
      case "restored":
        return this.admission || this.isReconnecting ? undefined : this.listener.onRecovered();
      case "slot_timing":
        return media.addSlotTiming(message);
      case "layers":
        return this.runOrFail(session, media.setActiveLayers(message.kind, message.active));
      case "reconnect":
        if (!message.handover_url || !this.isUrlAllowed(message.handover_url)) return this.reconnect();
        // After a failure or during a renewal, the client stays where it is, and the node repeats its offer.
        if (session.renewalTimer !== undefined) return;
        this.isReturning = false;
        return this.standby.moveTo(message.handover_url);
      case "error":
        if (message.reason) return this.fail(new RondeError(message.code, message.message, message.reason));
        if (message.code !== "conflict")
          return console.warn(`the node reported ${message.code}: ${message.message}`);
        // A newer connection has replaced this one. During a failover, that is this client's own.
        if (this.isReconnecting || performance.now() - this.abandonedJoinTime < ABANDONED_JOIN_LIFETIME_MS)
          return this.reconnect();
        this.fail(new RondeError(message.code, message.message));
    }
  }

  private async probeStandby(): Promise<boolean> {
    const urls = this.resumeInfo.standbys.filter((url) => this.isUrlAllowed(url)).slice(0, 1);
    const probe = await SignallingConnection.connect(urls, STANDBY_PROBE_TIMEOUT_MS).catch(() => undefined);
    probe?.close();
    return probe !== undefined;
  }

  private hasSilenceEnded(): boolean {
    return (
      this.silenceTime !== undefined && !!this.session?.silenceDetector.hasMessageSince(this.silenceTime)
    );
  }

  private stayOnNode({ signalling }: Session): void {
    this.isReconnecting = this.isAwaitingStandby = this.mayHaveNewAddress = false;
    this.silenceTime = undefined;
    if (!this.standby.isReady) this.standby.start(true);
    this.requests.unpause((message) => signalling.send(message));
    this.listener.onRecovered();
    // A camera's layers may have changed meanwhile.
    for (const source of this.sources) this.updateSource(source);
  }

  private startReconnecting(): void {
    this.isReconnecting = true;
    this.requests.pause();
    this.listener.onReconnecting();
  }

  private reconnect(preferredUrl?: string): void {
    this.silenceTime = undefined;
    if (this.isReconnecting || this.hasLeft) return;
    this.startReconnecting();
    // The old connection may still carry media, so the standby must show that it can take over.
    this.isAwaitingStandby = preferredUrl === undefined;
    this.standby.sendPing();
    this.resumeOnStandby(preferredUrl).catch((error: Error) => this.fail(error));
  }

  private async resumeOnStandby(preferredUrl?: string): Promise<void> {
    const failedSession = this.session;
    if (this.handover) await this.handover;
    let joinToken: string | undefined;
    let joinUrl: string | undefined;
    const createCredentials = (url: string): Credentials => {
      joinUrl = url;
      if (this.hasSilenceEnded()) throw new RondeError("unavailable", "the previous node has answered");
      if (this.session !== failedSession) throw new RondeError("unavailable", "the standby has taken over");
      // The new generation supersedes the standby's.
      this.standby.stop();
      if (joinToken !== undefined) return { token: joinToken };
      const positions = this.session?.media.getPositions() ?? [];
      const token = this.resumeInfo.resume_token;
      return { resume: { token, generation: ++this.generation, positions, last_data: this.lastData } };
    };
    const urls = [
      ...new Set([...this.resumeInfo.standbys.filter((url) => this.isUrlAllowed(url)), this.url]),
    ];
    const deadline = performance.now() + this.options.reconnectTimeoutMs;
    let delayMs = preferredUrl ? 0 : this.backoff.recordLostSession();
    for (let attemptIndex = 0; ; ++attemptIndex) {
      if (delayMs > 0 && !this.hasSilenceEnded()) await waitForRetry(delayMs);
      if (this.hasLeft || this.session !== failedSession) return;
      if (failedSession && this.hasSilenceEnded()) return this.stayOnNode(failedSession);
      if (attemptIndex > 0 && attemptIndex % ATTEMPTS_PER_REGION_SELECTION === 0) {
        const nearestUrl = await this.regions?.findNearestUrl();
        if (nearestUrl) urls.splice(0, urls.length, ...new Set([nearestUrl, ...urls]));
      }
      const startTime = performance.now();
      const attemptUrls = attemptIndex === 0 && preferredUrl ? [preferredUrl] : urls.slice(0, 2);
      joinUrl = undefined;
      const spares = {
        spareUrls: [...urls.slice(attemptUrls.length), ...urls.slice(0, attemptUrls.length)],
        maxPendingCount: attemptUrls.length < 2 ? 1 : 2 * attemptUrls.length,
      };
      try {
        if (!this.isResumable) joinToken = await this.fetchToken();
        const timeoutMs = this.backoff.getJoinTimeout();
        return this.startSession(...(await this.connect(attemptUrls, createCredentials, timeoutMs, spares)));
      } catch (error) {
        if (this.session !== failedSession) return;
        const code = error instanceof RondeError && error.code;
        // The resume token has expired, as after a laptop's suspend, or the cluster's keys have changed.
        if (code === "unauthenticated" && this.isResumable) this.isResumable = false;
        else if (code !== "unavailable" || performance.now() > deadline) throw error;
        if (error instanceof UnansweredJoin) this.abandonedJoinTime = performance.now();
        // The nodes after `joinUrl` have received no join, so they come next.
        const joinIndex = urls.findIndex((url) => new URL(url).href === joinUrl);
        urls.push(...urls.splice(0, joinIndex >= 0 ? joinIndex + 1 : attemptUrls.length).reverse());
        delayMs =
          error instanceof UnansweredJoin
            ? this.backoff.recordUnansweredJoin()
            : this.backoff.recordRefusal(performance.now() - startTime, (error as RondeError).retryAfterMs);
      }
    }
  }

  private async fetchToken(): Promise<string> {
    try {
      return typeof this.token === "string" ? this.token : await this.token();
    } catch (error) {
      throw new RondeError("unavailable", `cannot fetch a join token: ${(error as Error).message}`);
    }
  }

  private closeSession(): void {
    const { session } = this;
    if (!session) return;
    this.session = undefined;
    clearTimeout(session.renewalTimer);
    session.silenceDetector.stop();
    session.switchTrigger?.stop();
    session.signalling.close();
    if (!session.hasAudioOverlap) return session.media.close();
    session.media.observeConnection(() => {});
    session.media.keepOnlyAudio();
    setTimeout(() => session.media.close(), AUDIO_OVERLAP_MS);
  }

  // An operation on a connection that was replaced meanwhile may fail.
  private runOrFail(session: Session, operation: Promise<void>): void {
    operation.catch((error: Error) => session === this.session && this.fail(error));
  }

  private fail(error: Error): void {
    if (this.hasLeft) return;
    const failure = error instanceof RondeError ? error : new RondeError("internal", error.message);
    this.admission?.reject(failure);
    this.requests.close(failure.reason);
    this.leave();
    if (!this.admission) this.listener.onFailed(failure);
  }
}
