import { convertToDial, type Dial, type DialOptions } from "./dial.js";
import { RondeError } from "./error.js";
import type { Permissions } from "./permissions.js";
import type { ModerationState, Request, SourceKind } from "./protocol.js";
import { convertToParticipantInfo, type ParticipantInfo } from "./remote_participant.js";

const BREAKOUT_SEPARATOR = ".breakout-";
const MAX_MOVES_PER_REQUEST = 500;

export interface CallChange {
  /** Turning it off admits everybody who waits. */
  hasWaitingRoom?: boolean;
  isLocked?: boolean;
  /** 0 for no limit. */
  maxParticipants?: number;
}

export interface ParticipantChange extends Partial<Permissions> {
  /** Sets the three sources, except those that this change names. */
  canPublish?: boolean;
  isWaiting?: boolean;
  /** Up to 1,024 bytes. */
  metadata?: string;
}

export interface LayoutChange {
  /** Of the composite. With null, the token of the earliest participant decides. */
  layout?: "grid" | "speaker" | null;
  /** Up to nine, the most important first. They replace the earlier ones. */
  pinnedIdentities?: string[];
}

/** Returns `callId`, or for a breakout the ID of the call that it belongs to. */
export function getMainCallId(callId: string): string {
  return callId.split(BREAKOUT_SEPARATOR)[0]!;
}

/** `name` has letters, digits, "_" and "-". */
export function getBreakoutId(callId: string, name: string | number): string {
  return `${getMainCallId(callId)}${BREAKOUT_SEPARATOR}${name}`;
}

/** Returns undefined for a main call. */
export function getBreakoutName(callId: string): string | undefined {
  return callId.split(BREAKOUT_SEPARATOR)[1];
}

// The node refuses a misspelled field.
function convertToBody(change: object): object {
  const convertName = (name: string) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return Object.fromEntries(Object.entries(change).map(([name, value]) => [convertName(name), value]));
}

/**
 * What a moderator sees and does. Each method resolves once its change is committed and holds on every node, and
 * may be repeated after the code "unavailable".
 */
export class Moderation {
  /** These fields are current while the local participant is a moderator. */
  hasWaitingRoom = false;
  isLocked = false;
  maxParticipants = 0;
  waitingCount = 0;
  /** The first 100. */
  waitingParticipants: ParticipantInfo[] = [];
  hiddenParticipants: ParticipantInfo[] = [];
  /** By identity, the calls to which participants of this one were moved. */
  destinations: ReadonlyMap<string, string> = new Map();
  /** Unlike `Room.pinnedParticipants`, it includes those without video. */
  pinnedIdentities: string[] = [];

  /** @internal */
  constructor(
    private readonly sendRequest: (request: Request, callId?: string) => Promise<unknown>,
    private readonly getSelf: () => { callId: string; identity: string },
  ) {}

  /** @internal */
  applyState(state: ModerationState | undefined): void {
    const listParticipants = (isWaiting: boolean) =>
      (state?.participants ?? [])
        .filter((entry) => (entry.is_waiting ?? false) === isWaiting)
        .map(convertToParticipantInfo);
    this.hasWaitingRoom = state?.has_waiting_room ?? false;
    this.isLocked = state?.is_locked ?? false;
    this.maxParticipants = state?.max_participants ?? 0;
    this.waitingCount = state?.waiting_count ?? 0;
    this.waitingParticipants = listParticipants(true);
    this.hiddenParticipants = listParticipants(false);
    this.pinnedIdentities = state?.pinned_identities ?? [];
    this.destinations = new Map(state?.moves.map(({ identity, call_id }) => [identity, call_id]));
  }

  updateCall(change: CallChange): Promise<void> {
    return this.runAction("update_call", convertToBody(change));
  }

  /** `{ canPublish: true }` promotes a viewer to the stage. */
  updateParticipant(identity: string, change: ParticipantChange): Promise<void> {
    return this.runAction("update_participant", convertToBody(change), identity);
  }

  admitParticipant(identity: string): Promise<void> {
    return this.runAction("admit", {}, identity);
  }

  admitAll(): Promise<void> {
    return this.runAction("admit_all", {});
  }

  setMuted(identity: string, kind: SourceKind, isMuted: boolean): Promise<void> {
    return this.runAction("mute", { kind, muted: isMuted }, identity);
  }

  removeParticipant(identity: string): Promise<void> {
    return this.runAction("remove", {}, identity);
  }

  readmitParticipant(identity: string): Promise<void> {
    return this.runAction("readmit", {}, identity);
  }

  setLayout(change: LayoutChange): Promise<void> {
    return this.runAction("layout", convertToBody(change));
  }

  /** Calls a SIP room or a telephone. It resolves before that rings. Repeat it only with an `idempotencyKey`. */
  dial(uri: string, options: DialOptions = {}): Promise<Dial> {
    return this.runDialAction("dial", convertToBody({ ...options, uri }));
  }

  getDial(id: number): Promise<Dial> {
    return this.runDialAction("get_dial", { dial_id: id });
  }

  /** Rejects with the code "conflict" if the room has answered. */
  cancelDial(id: number): Promise<Dial> {
    return this.runDialAction("cancel_dial", { dial_id: id });
  }

  /** In a main call, it also disconnects those in the breakouts. */
  async endCall(): Promise<void> {
    try {
      await this.runAction("end", {});
    } catch (error) {
      if (!(error instanceof RondeError) || error.reason !== "call_ended") throw error;
    }
  }

  /** Each destination is the main call or one of its breakouts. See `getBreakoutId`. */
  async moveParticipants(destinations: Iterable<readonly [identity: string, callId: string]>): Promise<void> {
    const moves = [...destinations].map(([identity, call_id]) => ({ identity, call_id }));
    const isOwn = ({ identity }: { identity: string }) => identity === this.getSelf().identity;
    const { callId } = this.getSelf();
    // The moderator's own move ends the session that authorizes the others.
    for (const group of [moves.filter((move) => !isOwn(move)), moves.filter(isOwn)])
      if (group.length > 0)
        await this.sendRequest({ type: "moderate", action: "move", body: { moves: group } }, callId);
  }

  /** For a moderator in the main call: moves everybody in `destinations` back. */
  async closeBreakouts(): Promise<void> {
    const { callId } = this.getSelf();
    const entries = [...this.destinations].filter(([, destination]) => getMainCallId(destination) === callId);
    for (let index = 0; index < entries.length; index += MAX_MOVES_PER_REQUEST) {
      const moves = entries
        .slice(index, index + MAX_MOVES_PER_REQUEST)
        .map(([identity]) => ({ identity, call_id: callId }));
      await this.sendRequest({ type: "moderate", action: "move", body: { moves } }, callId);
    }
  }

  private async runDialAction(action: string, body: object): Promise<Dial> {
    return convertToDial(await this.sendRequest({ type: "moderate", action, body }));
  }

  private async runAction(action: string, body: object, identity?: string): Promise<void> {
    await this.sendRequest({ type: "moderate", action, body, ...(identity !== undefined && { identity }) });
  }
}
