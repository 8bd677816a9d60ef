const POLL_INTERVAL_MS = 100;
const SILENCE_BEFORE_PING_MS = 300;
const PING_TIMEOUT_MS = 500;

/** Detects a node that sends no media and does not answer a ping. */
export class SilenceDetector {
  private readonly timer = setInterval(() => this.poll(), POLL_INTERVAL_MS);
  private progress = "";
  private activityTime = performance.now();
  private pingTime: number | undefined;

  constructor(
    private readonly getProgress: () => string,
    private readonly sendPing: () => void,
    private readonly onSilence: () => void,
  ) {}

  recordActivity(): void {
    this.activityTime = performance.now();
    this.pingTime = undefined;
  }

  stop(): void {
    clearInterval(this.timer);
  }

  private poll(): void {
    const progress = this.getProgress();
    if (progress !== this.progress) this.recordActivity();
    this.progress = progress;
    const now = performance.now();
    if (this.pingTime !== undefined) {
      if (now - this.pingTime >= PING_TIMEOUT_MS) this.onSilence();
    } else if (now - this.activityTime >= SILENCE_BEFORE_PING_MS) {
      this.pingTime = now;
      this.sendPing();
    }
  }
}
