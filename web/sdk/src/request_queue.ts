import { RondeError } from "./error.js";
import type { ClientMessage, Request, Response } from "./protocol.js";

// Leaves room for views and pings below the node's limit of 50 messages per second.
const SEND_INTERVAL_MS = 50;
const MAX_BURST = 20;
const MAX_PENDING_COUNT = 256;

interface PendingRequest {
  request: Request;
  isSent: boolean;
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

  addRequest(request: Request): Promise<Response> {
    return new Promise((resolve, reject) => {
      if (this.pendingById.size >= MAX_PENDING_COUNT)
        throw new RondeError("resource_exhausted", `${MAX_PENDING_COUNT} requests are pending already`);
      this.pendingById.set(++this.lastRequestId, { request, isSent: false, resolve, reject });
      this.sendRequests();
    });
  }

  handleResponse(response: Response): void {
    const pending = this.pendingById.get(response.request_id);
    this.pendingById.delete(response.request_id);
    if (response.type === "error") pending?.reject(new RondeError(response.code, response.message));
    else pending?.resolve(response);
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

  close(): void {
    this.pause();
    this.rejectRequests(() => true);
  }

  private rejectRequests(isRejected: (pending: PendingRequest) => boolean): void {
    for (const [request_id, pending] of this.pendingById) {
      const message = `the connection closed before the node answered the ${pending.request.type} request`;
      if (isRejected(pending))
        this.handleResponse({ type: "error", request_id, code: "unavailable", message });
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
      this.send({ ...pending.request, request_id });
    }
  }
}
