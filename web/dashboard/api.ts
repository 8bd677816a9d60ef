// The fields of docs/integrate/openapi.json that the dashboard shows.

import { simplifyErrorMessage } from "./format";

export interface Page {
  /** Only in a deployment of cells. */
  unreachable_cells?: string[];
  next_start_after: string | null;
}

export interface RecordingPage extends Page {
  recordings: Recording[];
  is_complete: boolean;
}

export interface Load {
  slots_used: number;
  participant_count: number;
  call_count: number;
  recorded_call_count: number;
  refused_rendition_count: number;
  recording_writer_count: number;
  degraded_recording_count: number;
  unsaved_recording_count: number;
}

export interface ControlPlaneHealth {
  metadata_write_error: string | null;
  are_monitors_reachable: boolean;
  is_metadata_store_reachable: boolean;
  is_recording_catalog_complete: boolean;
}

export interface Cell {
  name: string;
  state: string;
  protection: string;
  partner: string | null;
}

export interface CellList {
  cells: Cell[];
  is_directory_reachable: boolean | null;
}

export interface Cluster extends ControlPlaneHealth {
  /** Only in a deployment of cells: those that have answered. */
  cells?: (ControlPlaneHealth & { name: string })[];
  answering_node: number;
  node_count: number;
  node_counts_by_state: Record<string, number>;
  failed_nodes: number[];
  slots_total: number;
  load: Load;
  /** The first IDs of those that `load.degraded_recording_count` counts. */
  degraded_recordings: string[];
  unreachable_nodes: number[];
  unreachable_cells?: string[];
}

export interface ClusterNode {
  cell?: string;
  node_id: number;
  zone: string;
  public_url: string;
  state: string;
  slots_total: number;
  load: Load | null;
}

export interface Call {
  cell?: string;
  call_id: string;
  state: string;
  controller_node: number | null;
  participant_count: number;
  edge_count: number;
  rendition_count: number;
  refused_rendition_count: number;
  recording_id: string | null;
}

export interface SourceReference {
  source: string | null;
  source_identity: string | null;
}

export interface Slot extends SourceReference {
  requested_height: number;
  mode: string;
  reason: string;
  stream: {
    source: string;
    origin_node: number;
    layer_index: number | null;
    rendition: string | null;
    height: number;
    measured_frame_rate: number;
    measured_rate_kbps: number;
  } | null;
}

export interface Quality {
  duration_ms: number;
  downlink_loss: number | null;
  uplink_loss: number | null;
  max_round_trip_ms: number | null;
  sent_video_kbps: number;
  received_kbps: number;
  freeze_count: number;
  freeze_ms: number;
}

export interface Connection {
  identity: string;
  node_id: number;
  ended_at_us?: number;
  quality: Quality | null;
}

export interface Subscriber extends Connection {
  name: string;
  state: string;
  is_waiting: boolean;
  can_subscribe: boolean;
  downlink_estimate_kbps: number | null;
  slots: Slot[];
}

export interface TimelineEvent extends SourceReference {
  time_us: number;
  type: string;
  node_id: number;
  identity: string | null;
  detail: string;
}

export interface Explanation extends Page {
  call: Call;
  renditions: { rendition: string; node_id: number | null; epoch: number | null; refusal: string | null }[];
  subscribers: Subscriber[];
  ended_connections: Connection[];
  timeline: TimelineEvent[];
  unreachable_nodes: number[];
}

export interface Recording {
  recording_id: string;
  call_id: string;
  state: string;
  health: string;
  not_saving_reason: string | null;
  stop_reason: string | null;
  started_at_us: number;
  writer_node: number | null;
  replicas: number[];
}

export interface Gap {
  start_us: number;
  end_us: number;
  reason: string;
}

export interface RecordingTimeline extends Recording {
  segments: { start_us: number; end_us: number }[];
  gaps: Gap[];
  speech_gaps: (Gap & { edge_node: number | null })[];
}

/** A paused node accepts connections, so only a timeout detects it. */
const REQUEST_TIMEOUT_MS = 5000;

export class ApiError extends Error {
  /** `status` is the HTTP status, or null without a response. */
  constructor(
    message: string,
    readonly status: number | null,
  ) {
    super(simplifyErrorMessage(message));
  }

  /** Whether the API has denied having what the request names. */
  get isAbsence(): boolean {
    return this.status === 400 || this.status === 404 || this.status === 409;
  }
}

/** Holds the key in memory only, and sends it only in a header, to the page's own node. */
export class ApiClient {
  readonly #headers: Headers;

  /** Throws if `apiKey` is not a valid header value. */
  constructor(apiKey: string) {
    this.#headers = new Headers({ Authorization: `Bearer ${apiKey}` });
  }

  async fetchJson<T>(path: string, parameters: Record<string, string> = {}, method = "GET"): Promise<T> {
    let response, body;
    try {
      response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
        method,
        headers: this.#headers,
        cache: "no-store",
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      body = (await response.json()) as T & { error?: { message: string } };
    } catch {
      throw new ApiError(
        response?.ok === false ? `HTTP status ${response.status}` : "no answer",
        response?.status ?? null,
      );
    }
    if (!response.ok)
      throw new ApiError(body.error?.message ?? `HTTP status ${response.status}`, response.status);
    return body;
  }

  /** Returns every page of the listing at `path`. */
  async fetchAllPages<T extends Page>(path: string, parameters: Record<string, string>): Promise<T[]> {
    const pages = [await this.fetchJson<T>(path, parameters)];
    for (let cursor; (cursor = pages.at(-1)!.next_start_after) !== null;)
      pages.push(await this.fetchJson<T>(path, { ...parameters, start_after: cursor }));
    return pages;
  }
}
