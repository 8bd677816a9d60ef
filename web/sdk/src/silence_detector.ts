const POLL_INTERVAL_MS = 50;
const SILENCE_BEFORE_PING_MS = 300;
const PING_TIMEOUT_MS = 500;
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
  private ping: { time: number; pollCount: number } | undefined;

  constructor(
    private readonly getProgress: () => string,
    private readonly sendPing: () => void,
    private readonly onSilence: () => void,
  ) {}

  recordMessage(): void {
    this.messageTime = performance.now();
    this.ping = undefined;
  }

  stop(): void {
    clearInterval(this.timer);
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
      if (++this.ping.pollCount >= MIN_POLLS_AFTER_PING && hasTimedOut) this.onSilence();
    } else if (
      now - Math.max(this.mediaTime, this.messageTime) >= SILENCE_BEFORE_PING_MS ||
      now - this.messageTime >= KEEPALIVE_INTERVAL_MS
    ) {
      this.ping = { time: now, pollCount: 0 };
      this.sendPing();
    }
  }
}
