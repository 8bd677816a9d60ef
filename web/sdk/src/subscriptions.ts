import type { EventEmitter } from "./event_emitter.js";
import type { MediaConnection } from "./media_connection.js";
import type { Slot, View } from "./protocol.js";
import type { RemoteParticipant } from "./remote_participant.js";
import { type Delivery, RemoteVideoTrack } from "./remote_video_track.js";
import type { RoomEvents } from "./room_events.js";

const MIN_VIEW_INTERVAL_MS = 60;
const SLOT_POLL_INTERVAL_MS = 20;

function convertToDelivery(slot: Slot): Delivery {
  const { mode, reason, height } = slot;
  return { mode, reason, requestedHeight: slot.requested_height, height, frameRate: slot.frame_rate };
}

/** Asks the node for what the attached elements show, and connects its receive slots to the tracks. */
export class Subscriptions {
  readonly tracksById = new Map<string, RemoteVideoTrack>();
  private speakerOrder: string[] = [];
  private lastViewText = "";
  private lastViewTime = -Infinity;
  private viewTimer: number | undefined;
  private slotTimer: number | undefined;

  constructor(
    private readonly events: EventEmitter<RoomEvents>,
    private readonly maxTrackCount: number,
    private readonly sendView: (view: View) => void,
  ) {}

  addTrack(source: RemoteVideoTrack["source"], participant?: RemoteParticipant): RemoteVideoTrack {
    const id = participant ? `${participant.id}:${source}` : source;
    const track = new RemoteVideoTrack(id, source, participant, this.scheduleView);
    this.tracksById.set(id, track);
    return track;
  }

  removeTrack(track: RemoteVideoTrack): void {
    this.tracksById.delete(track.id);
    track.detach();
    track.setMediaStreamTrack(null);
    track.delivery = undefined;
  }

  /** `sourceIds` has the most recent speaker's sources first. */
  setSpeakerOrder(sourceIds: string[]): void {
    this.speakerOrder = sourceIds;
    this.scheduleView();
  }

  listTracksBySpeaker(): RemoteVideoTrack[] {
    const orderedTracks = this.speakerOrder.flatMap((id) => this.tracksById.get(id) ?? []);
    return [...new Set([...orderedTracks, ...this.tracksById.values()])];
  }

  readonly scheduleView = (): void => {
    const delayMs = this.lastViewTime + MIN_VIEW_INTERVAL_MS - performance.now();
    this.viewTimer ??= setTimeout(() => this.updateView(), Math.max(delayMs, 0));
  };

  /** Call before the connection closes. The next `applySlots` ends it. */
  freezeTracks(): void {
    clearTimeout(this.slotTimer);
    for (const track of this.tracksById.values()) track.freeze();
  }

  /** For a new connection that has assigned no slot yet. */
  clearUnfrozenTracks(): void {
    if (![...this.tracksById.values()].some((track) => track.isFrozen)) this.applySlots([]);
  }

  /** `media` is undefined once there is no connection. */
  applySlots(slots: Slot[], media?: MediaConnection): void {
    clearTimeout(this.slotTimer);
    let isWaiting = false;
    for (const track of this.tracksById.values()) {
      const slot = slots.find(({ source }) => source === track.id);
      // An element is empty until the first frame of a new track. A static screen may have no second one.
      if (track.isFrozen && track.source !== "screen" && slot?.height && !media?.hasDelivered(slot.mid)) {
        isWaiting = true;
        continue;
      }
      const slotTrack = slot && media?.getSlotTrack(slot.mid, slot.substitute ?? slot.source);
      isWaiting ||= slot !== undefined && !slotTrack;
      track.setMediaStreamTrack(slotTrack ?? null);
    }
    if (isWaiting) this.slotTimer = setTimeout(() => this.applySlots(slots, media), SLOT_POLL_INTERVAL_MS);
    for (const track of this.tracksById.values()) {
      const slot = slots.find(({ source }) => source === track.id);
      this.setDelivery(track, slot && convertToDelivery(slot));
    }
  }

  private setDelivery(track: RemoteVideoTrack, delivery: Delivery | undefined): void {
    const previous = track.delivery;
    if (JSON.stringify(previous) === JSON.stringify(delivery)) return;
    track.delivery = delivery;
    this.events.emit("deliveryChanged", track);
    if (!delivery || (delivery.mode === previous?.mode && delivery.reason === previous.reason)) return;
    const { mode, reason } = delivery;
    if (mode === "refuse" || mode === "pause") this.events.emit("trackRefused", track, delivery);
    else if (mode === "downgrade" || reason === "bandwidth_limited" || reason === "no_layer_fits")
      this.events.emit("trackDowngraded", track, delivery);
  }

  private updateView(): void {
    this.viewTimer = undefined;
    // The node serves subscriptions in order of priority. The sorts are stable: among elements of one size,
    // screens come first, and then the most recent speakers.
    const subscriptions = this.listTracksBySpeaker()
      .sort((first, second) => Number(second.source === "screen") - Number(first.source === "screen"))
      .flatMap((track) => track.getSubscription() ?? [])
      .sort((first, second) => second.height - first.height)
      .slice(0, this.maxTrackCount);
    const viewText = JSON.stringify(subscriptions);
    if (viewText === this.lastViewText) return;
    this.lastViewText = viewText;
    this.lastViewTime = performance.now();
    this.sendView({ layout: "manual", subscriptions });
  }
}
