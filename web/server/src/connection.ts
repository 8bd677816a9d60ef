import { readSecret, RondeError } from "./error.js";
import type { components } from "./openapi.js";

export interface ApiOptions {
  /** Any nodes, or a load balancer. A request that one cannot answer goes to the next. */
  urls: string | string[];
  /** The cluster's `api_key`, or the secret of a scoped key. */
  apiKey: string;
  /** How long a request is repeated while its outcome is unknown. Default: 30,000. */
  timeoutMs?: number;
}

export type Query = Record<string, string | number | boolean | undefined>;

// Outlasts a node's own waits, such as for a failover during a removal.
const ATTEMPT_TIMEOUT_MS = 10_000;
// A stop and an end also wait up to 10 s for the recording's last segments.
const STOP_ATTEMPT_TIMEOUT_MS = 20_000;
const RETRY_DELAY_MS = 200;

/** Sends idempotent requests, and repeats each on the next node until its outcome is known. */
export class Connection {
  readonly #urls: URL[];
  readonly #apiKey: string;
  readonly #timeoutMs: number;
  #urlIndex = 0;
  /** By origin: how far a node's clock is ahead, if it has refused a request for its time. */
  readonly #clockOffsetsMs = new Map<string, number>();

  constructor({ urls, apiKey, timeoutMs = 30_000 }: ApiOptions) {
    this.#urls = [urls].flat().map((url) => {
      if (!/^https?:\/\//i.test(url))
        throw new RondeError("invalid_argument", `url="${url}" must be http(s)`);
      return new URL(url.endsWith("/") ? url : `${url}/`);
    });
    if (this.#urls.length === 0) throw new RondeError("invalid_argument", "urls must not be empty");
    this.#apiKey = readSecret("apiKey", apiKey);
    this.#timeoutMs = timeoutMs;
  }

  getSettings(): { urls: URL[]; apiKey: string; timeoutMs: number } {
    return { urls: this.#urls, apiKey: this.#apiKey, timeoutMs: this.#timeoutMs };
  }

  /** A listing's page that is incomplete counts as an unknown outcome. */
  async sendRequest<Result>(method: string, path: string, body?: object, query: Query = {}): Promise<Result> {
    const deadlineMs = performance.now() + this.#timeoutMs;
    const entries = Object.entries(query).filter(([, value]) => value !== undefined);
    const search = new URLSearchParams(entries.map(([name, value]) => [name, String(value)])).toString();
    const target = `${path.replace(/^\//, "")}${search && "?"}${search}`;
    const requestId = crypto.randomUUID();
    for (let attemptCount = 1; ; ++attemptCount) {
      const urlIndex = this.#urlIndex;
      const attempt = await this.#sendAttempt(
        method,
        new URL(target, this.#urls[urlIndex]),
        body,
        requestId,
        deadlineMs,
      );
      if ("result" in attempt) return attempt.result as Result;
      this.#urlIndex = (urlIndex + 1) % this.#urls.length;
      const delayMs = attempt.retryAfterMs || (attemptCount < this.#urls.length ? 0 : RETRY_DELAY_MS);
      if (performance.now() + delayMs >= deadlineMs) throw attempt.error;
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
  }

  /** Throws if the outcome is a known failure. */
  async #sendAttempt(
    method: string,
    url: URL,
    body: object | undefined,
    requestId: string,
    deadlineMs: number,
  ): Promise<{ result: unknown } | { error: RondeError; retryAfterMs?: number }> {
    const timeoutMs =
      method === "POST" && /\/(stop|end)$/.test(url.pathname) ? STOP_ATTEMPT_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
    const request = new Request(url, {
      method,
      headers: {
        Authorization: `Bearer ${this.#apiKey}`,
        ...(body && { "Content-Type": "application/json" }),
        // An attempt that arrives after its repetition then cannot undo a later change.
        ...(method !== "GET" && {
          "Ronde-Request-Id": requestId,
          "Ronde-Request-Time": String(Date.now() + (this.#clockOffsetsMs.get(url.origin) ?? 0)),
        }),
      },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(
        Math.ceil(Math.min(timeoutMs, Math.max(1, deadlineMs - performance.now()))),
      ),
    });
    let response: Response, text: string;
    try {
      response = await fetch(request);
      text = await response.text();
    } catch (cause) {
      return { error: new RondeError("unavailable", `${url.origin} did not answer`, undefined, { cause }) };
    }
    const nodeTimeMs = Number.parseInt(response.headers.get("Ronde-Time") ?? "");
    if (!Number.isNaN(nodeTimeMs)) this.#clockOffsetsMs.set(url.origin, nodeTimeMs - Date.now());
    const isJson = response.headers.get("Content-Type")?.startsWith("application/json") ?? false;
    const json = (isJson ? JSON.parse(text) : {}) as Partial<components["schemas"]["Error"]> & {
      is_complete?: boolean;
    };
    if (response.ok && isJson) {
      if (method !== "GET" || json.is_complete !== false) return { result: json };
      return {
        error: new RondeError(
          "unavailable",
          `the answer to GET ${url.pathname} is incomplete`,
          response.status,
        ),
      };
    }
    // A load balancer answers 502 for a node that has failed.
    const isUnknown = [502, 503, 504].includes(response.status);
    const error = new RondeError(
      json.error?.code ?? (isUnknown ? "unavailable" : "internal"),
      json.error?.message ??
        `${url.origin} answered ${method} ${url.pathname} with status ${response.status} and no JSON`,
      response.status,
      { reason: json.error?.cause },
    );
    if (!isUnknown) throw error;
    return { error, retryAfterMs: 1000 * Number(response.headers.get("Retry-After")) };
  }
}
