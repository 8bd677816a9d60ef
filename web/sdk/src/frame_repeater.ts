import { IntervalTimer } from "./timers.js";

// Chromium's interfaces, which TypeScript's DOM library lacks.
declare const MediaStreamTrackProcessor: new (init: { track: MediaStreamTrack }) => {
  readable: ReadableStream<VideoFrame>;
};
declare const MediaStreamTrackGenerator: new (init: { kind: "video" }) => MediaStreamTrack & {
  writable: WritableStream<VideoFrame>;
};

// The longest wait for a requested keyframe, which is part of the time to resume after a failover.
const REPEAT_INTERVAL_MS = 500;

/**
 * Copies a video track, and repeats its last frame while it delivers none. Chromium keeps no frame for a
 * keyframe request, a reactivated layer or a new connection, so it could not send a static canvas again.
 */
export class FrameRepeater {
  private readonly generator = new MediaStreamTrackGenerator({ kind: "video" });
  private readonly writer = this.generator.writable.getWriter();
  private readonly reader: ReadableStreamDefaultReader<VideoFrame>;
  private lastFrame: VideoFrame | undefined;
  private timer: IntervalTimer | undefined;

  readonly track: MediaStreamTrack = this.generator;

  /** Returns undefined for a display capture or a camera, which keep delivering frames, and outside Chromium. */
  static createIfNeeded(input: MediaStreamTrack): FrameRepeater | undefined {
    const { displaySurface, groupId } = input.getSettings();
    if (displaySurface || groupId || input.readyState === "ended") return undefined;
    return "MediaStreamTrackGenerator" in globalThis ? new FrameRepeater(input) : undefined;
  }

  private constructor(private readonly input: MediaStreamTrack) {
    this.track.contentHint = input.contentHint;
    this.reader = new MediaStreamTrackProcessor({ track: input }).readable.getReader();
    this.copyFrames().catch((error: Error) => console.warn(`cannot read the screen: ${error.message}`));
  }

  /** Leaves the input track running. */
  stop(): void {
    this.reader.cancel().catch(() => {});
    this.track.stop();
  }

  private async copyFrames(): Promise<void> {
    try {
      for (;;) {
        const { value: frame } = await this.reader.read();
        if (!frame) return;
        this.releaseLastFrame();
        this.lastFrame = frame;
        this.writeFrame(frame.clone());
        const arrivalTime = performance.now();
        this.timer = new IntervalTimer(() => {
          const timestamp = frame.timestamp + Math.round(1000 * (performance.now() - arrivalTime));
          this.writeFrame(new VideoFrame(frame, { timestamp }));
        }, REPEAT_INTERVAL_MS);
      }
    } finally {
      this.releaseLastFrame();
    }
  }

  private writeFrame(frame: VideoFrame): void {
    this.track.enabled = this.input.enabled;
    this.track.contentHint = this.input.contentHint;
    this.writer.write(frame).catch(() => frame.close());
  }

  private releaseLastFrame(): void {
    this.timer?.stop();
    this.lastFrame?.close();
  }
}
