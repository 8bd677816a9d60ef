import type { MediaConnection } from "./media_connection.js";
import type { NodeMessage, Position, Slot } from "./protocol.js";
import type { SignallingConnection } from "./signalling_connection.js";
import { waitForDuration } from "./timers.js";

const POLL_INTERVAL_MS = 20;
// The browser's uplink estimate needs this long to allow the larger layers on a new connection.
const MIN_OVERLAP_MS = 1500;
// Covers a keyframe from each rate-limited sender.
const MAX_OVERLAP_MS = 4000;
// An element shows the next frame of its new track, so that track may be one frame behind.
const MAX_LAG_US = 34_000;
const CALL_MESSAGE_TYPES: ReadonlySet<string> = new Set(["call", "participants", "moderation", "data"]);

function hasCaughtUp(position: Position | undefined, shownPosition: Position | undefined): boolean {
  if (!shownPosition) return true;
  if (position?.generation !== shownPosition.generation)
    return (position?.generation ?? -1) > shownPosition.generation;
  return position.capture_time_us + MAX_LAG_US >= shownPosition.capture_time_us;
}

/** A second connection, which sends and decodes in the background until it can replace the current one. */
export class Handover {
  /** What the new node has sent so far, for the session that follows. */
  heldMessages: NodeMessage[] = [];
  private slots: Slot[] = [];
  private hasFailed = false;

  constructor(
    signalling: SignallingConnection,
    private readonly media: MediaConnection,
  ) {
    signalling.setHandlers(
      (message) => {
        if (message.type === "slot_timing") return media.addSlotTiming(message);
        if (message.type === "slots") this.slots = message.slots;
        // A participant who is sent to the waiting room must not get the call's state from before.
        if (message.type === "access" && message.access.is_waiting)
          this.heldMessages = this.heldMessages.filter(({ type }) => !CALL_MESSAGE_TYPES.has(type));
        // A message replaces the previous one of its type. No layer is paused before the commit.
        this.heldMessages = this.heldMessages.filter(({ type }) => type !== message.type);
        this.heldMessages.push(message);
      },
      () => (this.hasFailed = true),
    );
  }

  /** Returns false if the new connection has failed. `isUrgent` ends the wait. */
  async waitUntilReady(currentMedia: MediaConnection, isUrgent: () => boolean): Promise<boolean> {
    const startTime = performance.now();
    while (!this.hasFailed) {
      const elapsedMs = performance.now() - startTime;
      if (isUrgent() || elapsedMs >= MAX_OVERLAP_MS) return this.media.isConnected();
      if (elapsedMs >= MIN_OVERLAP_MS && this.media.isConnected() && this.hasAllVideo(currentMedia))
        return true;
      await waitForDuration(POLL_INTERVAL_MS);
    }
    return false;
  }

  private hasAllVideo(currentMedia: MediaConnection): boolean {
    const [positions, shownPositions] = [this.media.getPositions(), currentMedia.getPositions()];
    return this.slots.every((slot) => {
      const isOfSlot = ({ source }: Position) => source === (slot.substitute ?? slot.source);
      return hasCaughtUp(positions.find(isOfSlot), shownPositions.find(isOfSlot));
    });
  }
}
