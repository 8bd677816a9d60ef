import { RondeError } from "./error.js";
import type { ClientMessage, RefusalReason, Request, Response } from "./protocol.js";

// Leaves room for views and pings below the node's limit of 50 messages per second.
const SEND_INTERVAL_MS = 50;
const MAX_BURST = 20;
const MAX_PENDING_COUNT = 256;
// The node closes the connection for a message of over 256 KiB. The rest is for the fields that `sendRequests` adds.
const MAX_REQUEST_SIZE = 255 << 10;
// Far above the time after which a node gives a request up.
const RESPONSE_TIMEOUT_MS = 60_000;

/** Returns a copy as the node reads it. It throws for what a node refuses without naming the `request_id`. */
function copyValidRequest(request: Request): Request {
  const refuse = (problem: string): never => {
    throw new RondeError("invalid_argument", problem);
  };
  if ("identity" in request && typeof request.identity !== "string")
    refuse(`identity must be a string, not of type ${typeof request.identity}`);
  let text = "";
  try {
    text = JSON.stringify(request, (name, value: unknown) => {
      if ([name, value].some((part) => typeof part === "string" && /\p{Surrogate}/u.test(part)))
        throw new Error(`${name} has an unpaired surrogate`);
      return value;
    });
  } catch (error) {
    refuse(`the ${request.type} request is not valid JSON: ${(error as Error).message}`);
  }
  const size = new TextEncoder().encode(text).length;
  if (size > MAX_REQUEST_SIZE) refuse(`the request has ${size} bytes, the limit is ${MAX_REQUEST_SIZE}`);
  return JSON.parse(text) as Request;
}

interface PendingRequest {
  request: Request;
  callId: string;
  isSent: boolean;
  responseTimer?: number;
  resolve(response: Response): void;
  reject(error: RondeError): void;
}

/** Sends requests in order and at a limited rate, and holds them while the client reconnects. */
export class RequestQueue {
  private readonly pendingById = new Map<number, PendingRequest>();
  private lastRequestId = 0;
  private send: ((message: ClientMessage) => void) | undefined;
  private conformingTime = 0;
  private timer: number | undefined;

  /** The request has no effect in another call than `callId`. */
  addRequest(request: Request, callId: string): Promise<Response> {
    return new Promise((resolve, reject) => {
      if (this.pendingById.size >= MAX_PENDING_COUNT)
        throw new RondeError("resource_exhausted", `${MAX_PENDING_COUNT} requests are pending already`);
      this.pendingById.set(++this.lastRequestId, {
        request: copyValidRequest(request),
        callId,
        isSent: false,
        resolve,
        reject,
      });
      this.sendRequests();
    });
  }

  handleResponse(response: Response): void {
    const pending = this.pendingById.get(response.request_id);
    this.pendingById.delete(response.request_id);
    clearTimeout(pending?.responseTimer);
    if (response.type !== "error") return pending?.resolve(response);
    const reason =
      response.cause === "removed" || response.cause === "call_ended" ? response.cause : undefined;
    pending?.reject(new RondeError(response.code, response.message, reason));
  }

  /** Rejects the unsent requests of the earlier calls. The node refuses those that are on their way. */
  handleMove(callId: string): void {
    const message = `the participant was moved to call_id=${callId} since this request was made`;
    for (const [request_id, pending] of this.pendingById) {
      if (!pending.isSent && pending.callId !== callId)
        this.handleResponse({ type: "error", request_id, code: "conflict", message });
    }
  }

  pause(): void {
    this.send = undefined;
  }

  /** Continues on a new connection. A request that the old one did not answer is not repeated. */
  resume(send: (message: ClientMessage) => void): void {
    this.rejectRequests((pending) => pending.isSent);
    this.unpause(send);
  }

  /** Continues on the connection from before `pause`. */
  unpause(send: (message: ClientMessage) => void): void {
    this.send = send;
    this.sendRequests();
  }

  close(reason?: RefusalReason): void {
    this.pause();
    this.rejectRequests(() => true, reason);
  }

  private rejectRequests(isRejected: (pending: PendingRequest) => boolean, cause?: RefusalReason): void {
    for (const [request_id, pending] of this.pendingById) {
      const message = `the connection closed before the node answered the ${pending.request.type} request`;
      if (isRejected(pending))
        this.handleResponse({
          type: "error",
          request_id,
          code: "unavailable",
          message,
          ...(cause && { cause }),
        });
    }
  }

  private sendRequests(): void {
    clearTimeout(this.timer);
    const now = performance.now();
    for (const [request_id, pending] of this.pendingById) {
      if (pending.isSent || !this.send) continue;
      if (this.conformingTime - now >= MAX_BURST * SEND_INTERVAL_MS) {
        this.timer = setTimeout(() => this.sendRequests(), SEND_INTERVAL_MS);
        return;
      }
      this.conformingTime = Math.max(this.conformingTime, now) + SEND_INTERVAL_MS;
      pending.isSent = true;
      const message = `the node did not answer the ${pending.request.type} request within ${RESPONSE_TIMEOUT_MS} ms`;
      pending.responseTimer = setTimeout(
        () => this.handleResponse({ type: "error", request_id, code: "timeout", message }),
        RESPONSE_TIMEOUT_MS,
      );
      this.send({ ...pending.request, request_id, expected_call_id: pending.callId });
    }
  }
}
