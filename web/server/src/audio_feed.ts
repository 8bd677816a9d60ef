import type { Connection } from "./connection.js";
import { RondeError } from "./error.js";

export interface AudioFeedOptions {
  /** Opus packets, or 16-bit little-endian mono samples. Default: "opus". */
  format?: "opus" | "pcm";
  /** Of PCM. Default: 16,000. */
  sampleRate?: 8000 | 12000 | 16000 | 24000 | 48000;
  /** Of the last message that an earlier reader has processed. */
  position?: string;
  /** Ends the iteration without an error. */
  signal?: AbortSignal;
  /** For Node.js 20 without `--experimental-websocket`: the class of the package `ws`. */
  WebSocket?: new (url: string) => unknown;
}

/** 20 ms of one speaker. */
export interface AudioFrame {
  identity: string;
  name: string;
  /** Of the speaker's connection. The frames of one stream are in order. */
  stream_id: string;
  capture_time_us: number;
  /** In -dBov: 0 is the loudest, and 127 is silence. */
  level: number;
  data: Uint8Array;
}

export type AudioGapReason =
  "expired" | "not_captured" | "node_failed" | "node_unreachable" | "feed_restarted";

export type AudioFeedMessage = { position: string } & (
  | { type: "started"; call_id: string; format: "opus" | "pcm"; sample_rate: number; start_time_us: number }
  | { type: "audio"; frames: AudioFrame[] }
  | {
      type: "gap";
      reason: AudioGapReason;
      edge_node: number | null;
      start_time_us: number;
      end_time_us: number;
    }
  | { type: "heartbeat"; participant_count: number | null }
);

type ErrorMessage = { type: "error"; code: string; message: string; retry_after_ms?: number };

// A node sends a heartbeat each second.
const SILENCE_TIMEOUT_MS = 3000;
const RETRY_DELAY_MS = 200;
// A WebSocket cannot pause. Beyond this many queued characters it is closed, and later resumed by position.
const MAX_QUEUED_LENGTH = 4 << 20;

function decodeBase64(text: string): Uint8Array {
  const characters = atob(text);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; ++index) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

function parseMessage(text: string): AudioFeedMessage | ErrorMessage {
  const message = JSON.parse(text) as AudioFeedMessage | ErrorMessage;
  if (message.type === "audio")
    for (const frame of message.frames) frame.data = decodeBase64(frame.data as unknown as string);
  return message;
}

/** Yields the messages of `socket` until it closes or falls silent. */
async function* readSocket(
  socket: WebSocket,
  firstMessage: string,
  signal?: AbortSignal,
): AsyncGenerator<string> {
  const texts: string[] = [];
  let queuedLength = 0;
  let isClosed = false;
  let wakeReader = () => {};
  const closeSocket = () => {
    if (isClosed) return;
    isClosed = true;
    socket.close();
    wakeReader();
  };
  socket.onopen = () => socket.send(firstMessage);
  socket.onclose = socket.onerror = closeSocket;
  socket.onmessage = ({ data }: MessageEvent<string>) => {
    if (isClosed) return;
    texts.push(data);
    if ((queuedLength += data.length) > MAX_QUEUED_LENGTH) closeSocket();
    wakeReader();
  };
  signal?.addEventListener("abort", closeSocket);
  try {
    while (!signal?.aborted) {
      const text = texts.shift();
      if (text !== undefined) {
        queuedLength -= text.length;
        yield text;
      } else if (isClosed) {
        return;
      } else {
        const timer = setTimeout(closeSocket, SILENCE_TIMEOUT_MS);
        await new Promise<void>((resolve) => (wakeReader = resolve));
        clearTimeout(timer);
      }
    }
  } finally {
    signal?.removeEventListener("abort", closeSocket);
    closeSocket();
  }
}

/** @internal */
export async function* readAudioFeed(
  connection: Connection,
  path: string,
  { format, sampleRate, position, signal, WebSocket: Socket = globalThis.WebSocket }: AudioFeedOptions,
): AsyncGenerator<AudioFeedMessage> {
  if (!Socket) {
    throw new RondeError(
      "invalid_argument",
      "readAudio needs Node.js 22, the flag --experimental-websocket, or the option WebSocket",
    );
  }
  const { urls, apiKey: key, timeoutMs } = connection.getSettings();
  let deadlineMs = performance.now() + timeoutMs;
  let hasStarted = false;
  let refusalCount = 0;
  let fullNodeCount = 0;
  // The random start spreads the readers over the nodes.
  for (let urlIndex = Math.floor(Math.random() * urls.length); !signal?.aborted; ++urlIndex) {
    const url = new URL(path.slice(1), urls[urlIndex % urls.length]);
    const start = JSON.stringify({ type: "start", key, format, sample_rate: sampleRate, position });
    let error = new RondeError("unavailable", `${url.origin} did not answer`);
    let delayMs = RETRY_DELAY_MS;
    const socket = new Socket(url.href.replace(/^http/, "ws")) as WebSocket;
    for await (const text of readSocket(socket, start, signal)) {
      const message = parseMessage(text);
      if (message.type === "error") {
        error = new RondeError(message.code, message.message);
        // The limits of readers are those of one node. After a failover, this reader's last connection may count.
        const isFull = message.code === "resource_exhausted";
        if (isFull && !hasStarted && ++fullNodeCount >= urls.length) throw error;
        if (!isFull && message.code !== "unavailable" && message.code !== "timeout") throw error;
        // Another node may have room at once.
        if (++refusalCount % urls.length === 0) delayMs = message.retry_after_ms ?? delayMs;
        break;
      }
      position = message.position;
      if (message.type === "started" && hasStarted) continue;
      hasStarted = true;
      yield message;
      deadlineMs = performance.now() + timeoutMs;
    }
    if (signal?.aborted) return;
    if (performance.now() >= deadlineMs) throw error;
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}
