// Chromium delays each new WebSocket of a page by 1 to 5 s, times 2^(failures per success - 16). It counts the
// handshakes of the last 2 to 4 minutes, and Firefox has a similar rule. HTTP requests are not counted, so after a
// few failures an HTTP request finds out whether a handshake can succeed.

const FAILURE_WINDOW_MS = 240_000;
const SUCCESS_WINDOW_MS = 120_000;
/** Chromium's delay is then below 2 ms. */
const MAX_FAILURES_PER_SUCCESS = 4;
// Something may block only the HTTP requests, so a handshake without one follows the last failure after this long.
// The interval doubles with each failure per success.
const MIN_DIRECT_INTERVAL_MS = 2000;
const MAX_DIRECT_INTERVAL_MS = 30_000;

let failureTimes: number[] = [];
let successTimes: number[] = [];
let lastDirectTime = -Infinity;
/** Those whose last handshake has failed. */
const failedUrls = new Set<string>();
/** A cross-origin isolated page gets no opaque responses. */
let areProbesBlocked = globalThis.crossOriginIsolated;

function recordOutcome(url: string, isOpen: boolean): void {
  (isOpen ? successTimes : failureTimes).push(performance.now());
  if (isOpen) failedUrls.delete(url);
  else failedUrls.add(url);
}

function shouldProbe(url: string): boolean {
  const now = performance.now();
  failureTimes = failureTimes.filter((time) => now - time < FAILURE_WINDOW_MS);
  successTimes = successTimes.filter((time) => now - time < SUCCESS_WINDOW_MS);
  const excessCount = failureTimes.length / (successTimes.length + 1) - MAX_FAILURES_PER_SUCCESS;
  if (areProbesBlocked || excessCount < 0 || !failedUrls.has(url)) return false;
  const intervalMs = Math.min(MIN_DIRECT_INTERVAL_MS * 2 ** excessCount, MAX_DIRECT_INTERVAL_MS);
  if (now - Math.max(lastDirectTime, failureTimes.at(-1)!) < intervalMs) return true;
  lastDirectTime = now;
  return false;
}

/** Rejects unless the server of the WebSocket URL `url` sends any HTTP response. */
async function probeServer(url: string, signal: AbortSignal): Promise<void> {
  const probeUrl = new URL(url.replace(/^ws/, "http"));
  // The event follows the rejection of `fetch`.
  const listenerLifetime = new AbortController();
  const handleViolation = ({ blockedURI, disposition }: SecurityPolicyViolationEvent): void => {
    areProbesBlocked ||= disposition === "enforce" && blockedURI.startsWith(probeUrl.origin);
  };
  document.addEventListener("securitypolicyviolation", handleViolation, { signal: listenerLifetime.signal });
  try {
    await fetch(probeUrl, { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
  } finally {
    setTimeout(() => listenerLifetime.abort(), MIN_DIRECT_INTERVAL_MS);
  }
}

/** The opening of one WebSocket. */
export class Handshake {
  readonly url: string;
  /** Rejects if the server refuses it, or after `timeoutMs`. */
  readonly opened: Promise<{ socket: WebSocket; durationMs: number }>;
  isPending = true;
  private socket: WebSocket | undefined;
  private readonly probeLifetime = new AbortController();

  constructor(url: string, timeoutMs: number) {
    this.url = new URL(url).href;
    this.opened = new Promise((resolve, reject) => {
      const openSocket = (): void => {
        if (!this.isPending) return;
        const startTime = performance.now();
        const socket = (this.socket = new WebSocket(url));
        socket.onopen = () => {
          this.finish(true);
          resolve({ socket, durationMs: performance.now() - startTime });
        };
        socket.onclose = fail;
      };
      const fail = (): void => {
        this.finish(false);
        reject(new Error(`cannot connect to ${url}`));
      };
      setTimeout(reject, timeoutMs);
      if (shouldProbe(this.url))
        probeServer(this.url, this.probeLifetime.signal).then(openSocket).catch(fail);
      else openSocket();
    });
  }

  /** Also closes the socket once it is open. */
  close(): void {
    this.finish(false);
    this.probeLifetime.abort();
    this.socket?.close();
  }

  private finish(isOpen: boolean): void {
    if (this.isPending && this.socket) recordOutcome(this.url, isOpen);
    this.isPending = false;
  }
}
