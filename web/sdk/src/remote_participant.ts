import type { RosterEntry } from "./protocol.js";
import type { RemoteVideoTrack } from "./remote_video_track.js";

export interface ParticipantInfo {
  /** Stays the same across reconnections, and changes when the identity joins again. */
  readonly id: number;
  readonly identity: string;
  /** The token's name, or else the identity. */
  readonly name: string;
}

export interface RemoteParticipant extends ParticipantInfo {
  isMicrophoneEnabled: boolean;
  /** Undefined while turned off, like `screen`. */
  camera?: RemoteVideoTrack;
  screen?: RemoteVideoTrack;
}

export function convertToParticipantInfo({ participant_id, identity, name }: RosterEntry): ParticipantInfo {
  return { id: participant_id, identity, name: name || identity };
}
