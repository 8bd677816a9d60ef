// The messages of docs/protocol.md that this client uses.

export const PROTOCOL_VERSION = 1;

export type SourceKind = "microphone" | "camera" | "screen";

export interface Layer {
  rid?: string;
  width: number;
  height: number;
  frame_rate: number;
  temporal_layers: number;
  bitrate_kbps: number;
}

export interface SourceDeclaration {
  kind: SourceKind;
  mid: string;
  enabled: boolean;
  layers: Layer[];
}

export interface View {
  layout: "grid" | "speaker" | "main";
}

export interface Position {
  source: string;
  generation: number;
  capture_time_us: number;
}

export interface Slot {
  mid: string;
  source: string;
  is_main: boolean;
  mode: "forward" | "transcode" | "pending" | "downgrade" | "refuse" | "pause";
  reason: string;
}

export interface SlotTiming extends Position {
  mid: string;
  rtp_timestamp: number;
}

export interface CallState {
  participant_count: number;
  active_speaker: number | null;
  recording: boolean;
  sources: { source: string; identity: string; name: string }[];
}

export interface ResumeInfo {
  resume_token: string;
  standbys: string[];
}

export interface Joined extends ResumeInfo {
  node_id: number;
  sdp: string;
  ice_servers: RTCIceServer[];
}

export type Credentials =
  { token: string } | { resume: { token: string; generation: number; positions: Position[] } };

export type ClientMessage =
  | ({ type: "join"; version: number; sdp: string; sources: SourceDeclaration[]; view: View } & Credentials)
  | { type: "view"; view: View }
  | { type: "source"; kind: SourceKind; enabled: boolean }
  | { type: "positions"; positions: Position[] }
  | { type: "ping" | "leave" };

export type NodeMessage =
  | ({ type: "joined" } & Joined)
  | ({ type: "resume_token" } & ResumeInfo)
  | ({ type: "call" } & CallState)
  | ({ type: "slot_timing" } & SlotTiming)
  | { type: "slots"; slots: Slot[] }
  | { type: "layers"; kind: SourceKind; active: boolean[] }
  | { type: "reconnect"; reason: string }
  | { type: "error"; code: string; message: string }
  | { type: "pong" };

/** An `error` message, or with the code "unavailable" a connection failure. */
export class SignallingError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}
