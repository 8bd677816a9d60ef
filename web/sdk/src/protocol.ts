// The messages of docs/integrate/protocol.md that this client uses.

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

export interface Subscription {
  source: string;
  height: number;
  frame_rate: number;
}

export interface View {
  layout: "manual";
  subscriptions: Subscription[];
}

export interface Position {
  source: string;
  generation: number;
  capture_time_us: number;
}

export type DeliveryMode = "forward" | "transcode" | "pending" | "downgrade" | "refuse" | "pause";

export type DeliveryReason =
  | "layer_fits"
  | "bandwidth_limited"
  | "composite"
  | "no_layer_fits"
  | "codec_unsupported"
  | "rendition_starting"
  | "estimating_bandwidth"
  | "encoder_budget_exhausted"
  | "tenant_encoder_limit"
  | "node_overloaded"
  | "control_plane_unavailable";

export interface Slot {
  mid: string;
  source: string;
  substitute?: string;
  mode: DeliveryMode;
  reason: DeliveryReason;
  requested_height: number;
  height: number;
  frame_rate: number;
}

export interface SlotTiming extends Position {
  mid: string;
  rtp_timestamp: number;
}

export interface RosterEntry {
  participant_id: number;
  identity: string;
  name: string;
}

/** A node omits each field that has its default. */
export interface Access {
  can_publish_microphone?: boolean;
  can_publish_camera?: boolean;
  can_publish_screen?: boolean;
  can_subscribe?: boolean;
  can_publish_data?: boolean;
  is_hidden?: boolean;
  is_moderator?: boolean;
  is_waiting?: boolean;
  metadata?: string;
}

export interface ListedParticipant extends RosterEntry, Access {
  sources: SourceKind[];
}

export interface ModerationState {
  has_waiting_room: boolean;
  is_locked: boolean;
  max_participants: number;
  waiting_count: number;
  participants: ListedParticipant[];
  moves: { identity: string; call_id: string }[];
  pinned_identities?: string[];
}

export type RefusalReason =
  "removed" | "call_ended" | "call_locked" | "call_full" | "tenant_participant_limit";

export type RecordingFault = "no_writer" | "no_encoder" | "storage_unavailable" | "metadata_unavailable";

export interface Notices {
  recording: boolean;
  streaming?: boolean;
  audio_feed?: boolean;
}

export interface CallState extends Notices {
  participant_count: number;
  active_speaker: number | null;
  recording_fault?: RecordingFault | null;
  camera_codec?: "h264" | null;
  pinned?: number[];
  sources: { source: string }[];
}

export interface ResumeInfo {
  resume_token: string;
  standbys: string[];
}

export interface Joined extends ResumeInfo, RosterEntry {
  node_id: number;
  can_record: boolean;
  call_id: string;
  /** Absent for a resume, which an `access` message follows. */
  access?: Access;
  sdp: string;
  ice_servers: RTCIceServer[];
}

export interface Preview {
  join_url?: string;
  identity: string;
  name: string;
  can_publish: boolean;
  access: Access;
  can_record: boolean;
  participant_count: number;
  recording: boolean;
  streaming?: boolean;
  audio_feed?: boolean;
  /** These two are absent from a node of release 0.2.0. */
  is_complete?: boolean;
  standbys?: string[];
}

export interface DataSequence {
  sequencer: string;
  number: number;
}

export type Credentials =
  | { token: string; allow_redirect?: boolean; select_region?: boolean }
  | {
      resume: {
        token: string;
        generation: number;
        positions: Position[];
        standby?: boolean;
        last_data?: DataSequence;
      };
    };

export type Request =
  | { type: "data"; payload: string; topic: string; recipients?: { identity: string }[] }
  | { type: "recording"; enabled: boolean }
  | { type: "moderate"; action: string; identity?: string; call_id?: string; body?: object }
  | { type: "roster"; offset: number; start_after?: number };

export type Response = { request_id: number } & (
  | { type: "done"; result?: object }
  | { type: "roster"; participant_count: number; participants: RosterEntry[] }
  | { type: "error"; code: string; message: string; cause?: RefusalReason | "control_plane_unavailable" }
);

export type ClientMessage =
  | (Request & { request_id: number; expected_call_id: string })
  | ({
      type: "join";
      version: number;
      sdp: string;
      sources: SourceDeclaration[];
      view: View;
      list_participants: true;
      list_changes: true;
      use_standby: true;
      client_id?: number;
      join_number?: number;
    } & Credentials)
  | { type: "preview"; token: string }
  | { type: "view"; view: View }
  | { type: "source"; kind: SourceKind; enabled: boolean }
  | {
      type: "switch";
      resume_token: string;
      positions: Position[];
      view: View;
      sources: SourceDeclaration[];
      silence_ms: number;
      state: object;
      handover: boolean;
      last_data?: DataSequence;
    }
  | { type: "commit"; state: object }
  | { type: "positions"; positions: Position[] }
  | { type: "ping" | "ready" | "leave" };

/** Turns the last `participants` of its connection into the next. */
export interface ParticipantChanges {
  type: "participant_changes";
  removed: number[];
  changed: ListedParticipant[];
}

/** The messages that describe the call rather than the connection. */
export type CallMessage =
  | ({ type: "call" } & CallState)
  | { type: "participants"; participants: ListedParticipant[] }
  | {
      type: "data";
      sender: RosterEntry;
      from_server?: boolean;
      message_id?: string;
      topic: string;
      payload: string;
      sequence?: DataSequence;
    }
  | { type: "access"; access: Access }
  | ({ type: "notices" } & Notices)
  | ({ type: "moderation" } & ModerationState)
  | { type: "moved"; call_id: string; participant_id: number }
  | { type: "muted"; kinds: SourceKind[] }
  | { type: "source_error"; kind: SourceKind; cause?: string }
  | { type: "late_tiles"; sources: string[] };

export type NodeMessage =
  | CallMessage
  | Response
  | ({ type: "joined" } & Joined)
  | ({ type: "preview" } & Preview)
  | ({ type: "resume_token" } & ResumeInfo)
  | ({ type: "slot_timing" } & SlotTiming)
  | { type: "slots"; slots: Slot[] }
  | { type: "layers"; kind: SourceKind; active: boolean[] }
  | { type: "redirect"; url: string }
  | { type: "regions"; regions: { name: string; urls: string[] }[] }
  | { type: "interrupted"; reason: string }
  | { type: "restored" }
  | { type: "reconnect"; reason: string; handover_url?: string }
  | {
      type: "error";
      code: string;
      message: string;
      reason?: RefusalReason;
      retry_after_ms?: number;
      cause?: "control_plane_unavailable";
    }
  | { type: "switch_state"; state: object; overloaded: boolean; defer_standby?: boolean }
  | { type: "switch"; handover: boolean }
  | { type: "pong" };
