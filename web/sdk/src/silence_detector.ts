import { PING_TIMEOUT_MS, SILENCE_BEFORE_PING_MS, STANDBY_PROBE_DELAY_MS } from "./reconnect_policy.js";

const POLL_INTERVAL_MS = 50;
// After a stall of the page, timers run before the messages that arrived meanwhile.
const MIN_POLLS_AFTER_PING = 4;
// Media can outlive the WebSocket, as when ICE moves to another network.
const KEEPALIVE_INTERVAL_MS = 2000;
const KEEPALIVE_TIMEOUT_MS = 5000;

/** Detects a node that does not answer a ping: quickly if it also sends no media. */
export class SilenceDetector {
  private readonly timer = setInterval(() => this.poll(), POLL_INTERVAL_MS);
  private progress = "";
  private mediaTime = performance.now();
  private messageTime = performance.now();
  private ping: { time: number; pollCount: number; hasProbed?: boolean } | undefined;

  constructor(
    private readonly getProgress: () => string,
    private readonly sendPing: () => void,
    private readonly probeStandby: () => Promise<boolean>,
    private readonly onSilence: () => void,
  ) {}

  recordMessage(): void {
    this.messageTime = performance.now();
    this.ping = undefined;
  }

  hasMessageSince(time: number): boolean {
    return this.messageTime > time;
  }

  stop(): void {
    clearInterval(this.timer);
    this.ping = undefined;
  }

  /** A standby that completes a handshake first shows that the silence is the node's, and not the link's. */
  private async compareWithStandby(): Promise<void> {
    const { ping, progress } = this;
    const isReachable = await this.probeStandby();
    if (isReachable && this.ping === ping && this.getProgress() === progress) this.onSilence();
  }

  private poll(): void {
    const now = performance.now();
    const progress = this.getProgress();
    if (progress !== this.progress) this.mediaTime = now;
    this.progress = progress;
    if (this.ping) {
      const hasTimedOut =
        now - this.ping.time >= KEEPALIVE_TIMEOUT_MS ||
        (now - this.ping.time >= PING_TIMEOUT_MS &&
          now - this.mediaTime >= SILENCE_BEFORE_PING_MS + PING_TIMEOUT_MS);
      if (++this.ping.pollCount < MIN_POLLS_AFTER_PING) return;
      if (hasTimedOut) return this.onSilence();
      // An idle client pings all the time, and on a slow link would probe as often.
      const silenceBeforePing = this.ping.time - this.mediaTime;
      const hasMediaStopped =
        silenceBeforePing >= SILENCE_BEFORE_PING_MS && silenceBeforePing < 2 * SILENCE_BEFORE_PING_MS;
      if (this.ping.hasProbed || !hasMediaStopped || now - this.ping.time < STANDBY_PROBE_DELAY_MS) return;
      this.ping.hasProbed = true;
      void this.compareWithStandby();
    } else if (
      now - Math.max(this.mediaTime, this.messageTime) >= SILENCE_BEFORE_PING_MS ||
      now - this.messageTime >= KEEPALIVE_INTERVAL_MS
    ) {
      this.ping = { time: now, pollCount: 0 };
      this.sendPing();
    }
  }
}
