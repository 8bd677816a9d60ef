import type { LocalSource } from "./local_source";
import { MediaConnection } from "./media_connection";
import {
  type CallState,
  type Credentials,
  type Joined,
  type NodeMessage,
  PROTOCOL_VERSION,
  type ResumeInfo,
  SignallingError,
  type Slot,
  type SourceKind,
  type View,
} from "./protocol";
import { SignallingConnection } from "./signalling_connection";
import { SilenceDetector } from "./silence_detector";
import { TransportFallback } from "./transport_fallback";

const FIRST_JOIN_TIMEOUT_MS = 10_000;
const RESUME_ATTEMPT_TIMEOUT_MS = 1000;
const RESUME_RETRY_DELAY_MS = 100;
const RESUME_TIMEOUT_MS = 60_000;

export interface CallListener {
  /** Called after the first join and after each failover, which replaces all remote tracks. */
  onConnected(nodeId: number, audioTracks: MediaStreamTrack[]): void;
  onReconnecting(): void;
  onCallState(state: CallState): void;
  onSlots(slots: (Slot & { track: MediaStreamTrack })[]): void;
  /** The client has left the call because of `error`. */
  onFailed(error: Error): void;
}

interface Session {
  signalling: SignallingConnection;
  media: MediaConnection;
  silenceDetector: SilenceDetector;
}

/** One participant. It joins through any node, and moves to a standby when that node fails. */
export class CallClient {
  private session: Session | undefined;
  private resumeInfo: ResumeInfo = { resume_token: "", standbys: [] };
  private readonly transportFallback = new TransportFallback();
  private generation = 1;
  private view: View = { layout: "grid" };
  private isReconnecting = false;
  private hasLeft = false;

  /** `url` is the WebSocket URL of a node's /v1/signal. */
  constructor(
    private readonly url: string,
    private readonly sources: LocalSource[],
    private readonly listener: CallListener,
  ) {}

  join(token: string): void {
    this.runOrFail(this.connect([this.url], () => ({ token }), FIRST_JOIN_TIMEOUT_MS));
  }

  leave(): void {
    this.hasLeft = true;
    this.session?.signalling.send({ type: "leave" });
    this.closeSession();
  }

  setView(view: View): void {
    this.view = view;
    this.session?.signalling.send({ type: "view", view });
  }

  /** Turns a declared source on, or with a null `track` off. */
  setTrack(kind: SourceKind, track: MediaStreamTrack | null): void {
    const source = this.sources.find((candidate) => candidate.kind === kind);
    if (!source) throw new Error(`no source with kind=${kind} was declared`);
    source.track = track;
    if (!this.session) return;
    this.session.signalling.send({ type: "source", kind, enabled: track !== null });
    this.runOrFail(this.session.media.replaceTrack(kind, track));
  }

  private async connect(urls: string[], createCredentials: () => Credentials, timeoutMs: number) {
    const media = new MediaConnection(this.sources, () => {
      if (!this.isReconnecting) this.transportFallback.selectNextTransport();
      this.reconnect();
    });
    try {
      const sdp = await media.createOffer();
      const signalling = await SignallingConnection.connect(urls, timeoutMs);
      const sources = media.describeSources();
      const joined = await signalling.join(
        { type: "join", version: PROTOCOL_VERSION, sdp, sources, view: this.view, ...createCredentials() },
        timeoutMs,
      );
      this.startSession(signalling, media, joined);
    } catch (error) {
      media.close();
      throw error;
    }
  }

  private startSession(signalling: SignallingConnection, media: MediaConnection, joined: Joined): void {
    if (this.session) signalling.send({ type: "positions", positions: this.session.media.getPositions() });
    this.closeSession();
    const silenceDetector = new SilenceDetector(
      () => media.getReceiveProgress(),
      () => signalling.send({ type: "ping" }),
      () => this.reconnect(),
    );
    const session = (this.session = { signalling, media, silenceDetector });
    if (this.hasLeft) return this.leave();
    this.resumeInfo = joined;
    signalling.setHandlers(
      (message) => this.handleMessage(session, message),
      () => this.reconnect(),
    );
    const { sdp, configuration } = this.transportFallback.restrict(joined.sdp, joined.ice_servers);
    this.runOrFail(media.acceptAnswer(sdp, configuration));
    // The user may have changed these while the join was in flight.
    this.setView(this.view);
    for (const { kind, track } of this.sources) this.setTrack(kind, track);
    this.listener.onConnected(joined.node_id, media.getAudioTracks());
  }

  private handleMessage({ media, silenceDetector }: Session, message: NodeMessage): void {
    silenceDetector.recordActivity();
    switch (message.type) {
      case "resume_token":
        this.resumeInfo = message;
        return;
      case "call":
        return this.listener.onCallState(message);
      case "slots":
        return this.listener.onSlots(
          message.slots.flatMap((slot) => {
            const track = media.getSlotTrack(slot.mid);
            return track ? [{ ...slot, track }] : [];
          }),
        );
      case "slot_timing":
        return media.addSlotTiming(message);
      case "layers":
        return this.runOrFail(media.setActiveLayers(message.kind, message.active));
      case "reconnect":
        return this.reconnect();
      case "error":
        // A newer connection has replaced this one. During a failover, that is this client's own.
        if (message.code === "conflict" && !this.isReconnecting) return this.fail(new Error(message.message));
        return console.warn(`the node reported ${message.code}: ${message.message}`);
    }
  }

  private reconnect(): void {
    if (this.isReconnecting || this.hasLeft) return;
    this.isReconnecting = true;
    this.listener.onReconnecting();
    this.runOrFail(this.resumeOnStandby().finally(() => (this.isReconnecting = false)));
  }

  private async resumeOnStandby(): Promise<void> {
    const createCredentials = () => ({
      resume: {
        token: this.resumeInfo.resume_token,
        generation: ++this.generation,
        positions: this.session?.media.getPositions() ?? [],
      },
    });
    // A client that uses TLS does not fall back to an unencrypted WebSocket.
    const isAllowed = (url: string) => url.startsWith("wss:") || !this.url.startsWith("wss:");
    const urls = [...new Set([...this.resumeInfo.standbys.filter(isAllowed), this.url])];
    const deadline = performance.now() + RESUME_TIMEOUT_MS;
    while (!this.hasLeft) {
      const attemptUrls = urls.splice(0, 2);
      urls.push(...attemptUrls.reverse());
      try {
        return await this.connect(attemptUrls, createCredentials, RESUME_ATTEMPT_TIMEOUT_MS);
      } catch (error) {
        const isTransient = error instanceof SignallingError && error.code === "unavailable";
        if (!isTransient || performance.now() > deadline) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, RESUME_RETRY_DELAY_MS));
    }
  }

  private closeSession(): void {
    this.session?.silenceDetector.stop();
    this.session?.signalling.close();
    this.session?.media.close();
    this.session = undefined;
  }

  private runOrFail(operation: Promise<void>): void {
    operation.catch((error: Error) => this.fail(error));
  }

  private fail(error: Error): void {
    if (this.hasLeft) return;
    this.leave();
    this.listener.onFailed(error);
  }
}
