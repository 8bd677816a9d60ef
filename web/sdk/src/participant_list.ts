import type { EventEmitter } from "./event_emitter.js";
import { applyAccess, convertToPermissions } from "./permissions.js";
import type { ListedParticipant } from "./protocol.js";
import { convertToParticipantInfo, type RemoteParticipant } from "./remote_participant.js";
import type { RoomEvents } from "./room_events.js";
import type { Subscriptions } from "./subscriptions.js";

// The protocol's grace period, in which the other participants of a failed node resume.
const REMOVAL_DELAY_AFTER_FAILOVER_MS = 5000;
export const ROSTER_PAGE_SIZE = 100;

/** Turns the node's snapshots of the other participants into objects and events. */
export class ParticipantList {
  readonly participantsByIdentity = new Map<string, RemoteParticipant>();
  private snapshot: ListedParticipant[] = [];
  /** Those whom no snapshot has listed since the failover. */
  private awaitedIdentities = new Set<string>();
  private removalTimer: number | undefined;

  constructor(
    private readonly events: EventEmitter<RoomEvents>,
    private readonly subscriptions: Subscriptions,
  ) {}

  /** Keeps those who are missing from the next snapshots for a moment. */
  delayRemovals(): void {
    clearTimeout(this.removalTimer);
    this.awaitedIdentities = new Set(this.participantsByIdentity.keys());
    this.removalTimer = setTimeout(() => {
      this.awaitedIdentities.clear();
      this.applySnapshot(this.snapshot);
    }, REMOVAL_DELAY_AFTER_FAILOVER_MS);
  }

  removeAll(): void {
    clearTimeout(this.removalTimer);
    this.awaitedIdentities.clear();
    this.applySnapshot([]);
  }

  applySnapshot(snapshot: ListedParticipant[]): void {
    this.snapshot = snapshot;
    const entriesByIdentity = new Map(snapshot.map((entry) => [entry.identity, entry]));
    for (const [identity, participant] of this.participantsByIdentity) {
      const entry = entriesByIdentity.get(identity);
      if (entry) this.awaitedIdentities.delete(identity);
      if (entry ? entry.participant_id === participant.id : this.awaitedIdentities.has(identity)) continue;
      this.updateTracks(participant, []);
      this.participantsByIdentity.delete(identity);
      this.events.emit("participantDisconnected", participant);
    }
    // A listener that disconnects replaces the snapshot.
    for (const entry of snapshot) if (this.snapshot === snapshot) this.applyEntry(entry);
  }

  private applyEntry(entry: ListedParticipant): void {
    const isMicrophoneEnabled = entry.sources.includes("microphone");
    let participant = this.participantsByIdentity.get(entry.identity);
    if (!participant) {
      participant = {
        ...convertToParticipantInfo(entry),
        isMicrophoneEnabled,
        permissions: convertToPermissions(entry),
        metadata: entry.metadata ?? "",
      };
      this.participantsByIdentity.set(entry.identity, participant);
      this.events.emit("participantConnected", participant);
    } else if (participant.isMicrophoneEnabled !== isMicrophoneEnabled) {
      participant.isMicrophoneEnabled = isMicrophoneEnabled;
      this.events.emit("microphoneChanged", participant);
    }
    if (applyAccess(participant, entry)) this.events.emit("participantUpdated", participant);
    if (this.participantsByIdentity.has(entry.identity)) this.updateTracks(participant, entry.sources);
  }

  private updateTracks(participant: RemoteParticipant, sources: string[]): void {
    for (const source of ["camera", "screen"] as const) {
      const track = participant[source];
      if (!track && sources.includes(source)) {
        participant[source] = this.subscriptions.addTrack(source, participant);
        this.events.emit("trackPublished", participant[source], participant);
      } else if (track && !sources.includes(source)) {
        delete participant[source];
        // The listener can still get the elements from `detach`.
        this.events.emit("trackUnpublished", track, participant);
        this.subscriptions.removeTrack(track);
      }
    }
  }
}
