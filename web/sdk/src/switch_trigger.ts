import {
  MIN_SILENCE_BEFORE_SWITCH_MS,
  SILENCE_BEFORE_SWITCH_PING_MS,
  STANDBY_PING_DELAY_MS,
} from "./reconnect_policy.js";
import { IntervalTimer } from "./timers.js";

const POLL_INTERVAL_MS = 20;

export interface SwitchTriggerCallbacks {
  /** Returns a value that changes whenever the node delivers media. */
  getProgress(): string;
  /** Whether the client sends or receives anything that a failure would interrupt. */
  hasVideo(): boolean;
  getRoundTripMs(): number;
  /** Costly. Resolves with the time since the node's last UDP packet of any kind. */
  fetchPacketAgeMs(): Promise<number>;
  pingNode(): void;
  pingStandby(): void;
  onSwitch(): void;
}

interface Suspicion {
  pingTime: number;
  /** May lie in the future. */
  standbyPingTime: number;
  pongCount: number;
  state: "waiting" | "pinged" | "confirmed" | "checking";
}

/**
 * Decides when a silent node is left for the standby: when the standby has answered a ping that followed an
 * unanswered one to the node. Both cross the client's link, so a slow or failed link causes no switch.
 */
export class SwitchTrigger {
  private readonly timer = new IntervalTimer(() => this.poll(), POLL_INTERVAL_MS);
  private progress = "";
  private mediaTime = performance.now();
  private messageTime = performance.now();
  private suspicion: Suspicion | undefined;
  /** Of the standby. */
  private pendingPongCount = 0;

  constructor(private readonly callbacks: SwitchTriggerCallbacks) {}

  recordMessage(): void {
    this.messageTime = performance.now();
    this.suspicion = undefined;
  }

  recordStandbyPong(): void {
    const { suspicion } = this;
    if (this.pendingPongCount === 0 || --this.pendingPongCount > 0 || suspicion?.state !== "pinged") return;
    // After an outage of the link, the two connections recover in either order. So a late pong needs a second one.
    const now = performance.now();
    const isLate =
      now - suspicion.standbyPingTime > this.callbacks.getRoundTripMs() + SILENCE_BEFORE_SWITCH_PING_MS;
    suspicion.state = ++suspicion.pongCount > 1 || !isLate ? "confirmed" : "waiting";
    suspicion.standbyPingTime = now;
    this.poll();
  }

  /** Returns a lower bound of the time since the node delivered media. */
  getSilenceMs(): number {
    this.updateMediaTime();
    return performance.now() - this.mediaTime;
  }

  stop(): void {
    this.timer.stop();
    this.suspicion = undefined;
  }

  private updateMediaTime(): void {
    const progress = this.callbacks.getProgress();
    if (progress === this.progress) return;
    this.progress = progress;
    this.mediaTime = performance.now();
    this.suspicion = undefined;
  }

  private poll(): void {
    this.updateMediaTime();
    const now = performance.now();
    const silenceMs = now - Math.max(this.mediaTime, this.messageTime);
    const roundTripMs = this.callbacks.getRoundTripMs();
    if (!this.suspicion) {
      const hasMediaStopped = now - this.mediaTime < 2 * SILENCE_BEFORE_SWITCH_PING_MS;
      if (silenceMs < SILENCE_BEFORE_SWITCH_PING_MS || (!hasMediaStopped && !this.callbacks.hasVideo()))
        return;
      // A client that receives no media pings all the time, and spares its standby that.
      const standbyPingTime = now + STANDBY_PING_DELAY_MS + (hasMediaStopped ? 0 : roundTripMs);
      this.suspicion = { pingTime: now, standbyPingTime, pongCount: 0, state: "waiting" };
      return this.callbacks.pingNode();
    }
    const { suspicion } = this;
    if (suspicion.state === "waiting" && now >= suspicion.standbyPingTime) {
      suspicion.state = "pinged";
      ++this.pendingPongCount;
      this.callbacks.pingStandby();
    }
    const isOverdue = now - suspicion.pingTime >= roundTripMs + STANDBY_PING_DELAY_MS;
    if (suspicion.state === "confirmed" && isOverdue && silenceMs >= MIN_SILENCE_BEFORE_SWITCH_MS)
      void this.checkPackets(suspicion);
  }

  /** A large frame delivers no media for a while, and a lost segment stalls only the WebSocket. */
  private async checkPackets(suspicion: Suspicion): Promise<void> {
    suspicion.state = "checking";
    const packetAgeMs = await this.callbacks.fetchPacketAgeMs();
    if (this.suspicion !== suspicion) return;
    this.suspicion = undefined;
    if (packetAgeMs >= MIN_SILENCE_BEFORE_SWITCH_MS) this.callbacks.onSwitch();
  }
}
