import { RondeError } from "./error.js";
import { Handshake } from "./handshake.js";
import type { ClientMessage, ListedParticipant, NodeMessage, ParticipantChanges } from "./protocol.js";
import { FIRST_STANDBY_PREFERENCE_MS, SPARE_STANDBY_DELAY_MS } from "./reconnect_policy.js";
import { waitForDuration } from "./timers.js";

/** The node asks the client to join on the node that hosts its call. */
export class Redirect extends Error {
  constructor(readonly url: string) {
    super(`the call is on ${url}`);
  }
}

/** The node belongs to a deployment with several regions, and asks the client to choose one. */
export class RegionChoice extends Error {
  constructor(readonly regions: string[][]) {
    super(`the deployment has ${regions.length} regions`);
  }
}

/** The node may still carry the join out. */
export class UnansweredJoin extends RondeError {}

/** While a handshake hangs, `spareUrls` are tried in turn, with up to `maxPendingCount` handshakes at a time. */
export interface SpareStandbys {
  spareUrls: string[];
  maxPendingCount: number;
}

/** One WebSocket to one node. */
export class SignallingConnection {
  private participantsById = new Map<number, ListedParticipant>();

  private constructor(
    private readonly socket: WebSocket,
    /** An upper bound, from the handshake and the answer to the first message. */
    public initialRoundTripMs: number,
  ) {}

  /** Connects to all `urls` at once and keeps the first that completes its handshake. `urls[0]` has a lead. */
  static async connect(
    urls: string[],
    timeoutMs: number,
    { spareUrls, maxPendingCount }: SpareStandbys = { spareUrls: [], maxPendingCount: 0 },
  ): Promise<SignallingConnection> {
    const handshakes = urls.map((url) => new Handshake(url, timeoutMs));
    // Firefox opens one WebSocket per address at a time, so a node that hangs would block the next one.
    const [first, second] = handshakes;
    if (first && second && new URL(first.url).hostname === new URL(second.url).hostname)
      setTimeout(() => first.isPending && first.close(), timeoutMs / 2);
    const deadline = performance.now() + timeoutMs;
    const waitForOpening = (handshake: Handshake) => handshake.opened.then(() => handshake);
    const waitForHandshake = () =>
      Promise.race([
        Promise.any(handshakes.map(waitForOpening)).catch(() => undefined),
        waitForDuration(SPARE_STANDBY_DELAY_MS).then(() => "hanging" as const),
      ]);
    let fastest;
    let spareIndex = 0;
    let leadMs = FIRST_STANDBY_PREFERENCE_MS;
    while ((fastest = await waitForHandshake()) === "hanging") {
      leadMs = 0;
      for (let count = 0; count < spareUrls.length && performance.now() < deadline; ++count) {
        const pendingHandshakes = handshakes.filter((handshake) => handshake.isPending);
        if (pendingHandshakes.length >= maxPendingCount) break;
        const { href } = new URL(spareUrls[spareIndex++ % spareUrls.length]!);
        if (!pendingHandshakes.some((handshake) => handshake.url === href))
          handshakes.push(new Handshake(href, deadline - performance.now()));
      }
    }
    const lead = waitForDuration(leadMs).then(() => undefined);
    const selected =
      (await Promise.race([first && waitForOpening(first), lead]).catch(() => undefined)) ?? fastest;
    for (const handshake of handshakes) if (handshake !== selected) handshake.close();
    if (!selected) throw new RondeError("unavailable", `cannot connect to ${urls.join(" or ")}`);
    const { socket, durationMs } = await selected.opened;
    // TCP and the WebSocket upgrade take one round trip each.
    return new SignallingConnection(socket, durationMs / 2);
  }

  get url(): string {
    return this.socket.url;
  }

  /** Sends the first message, and returns the node's answer. Closes the connection on failure. */
  sendRequest<Type extends "joined" | "preview">(
    message: ClientMessage,
    answerType: Type,
    timeoutMs: number,
  ) {
    type Answer = Extract<NodeMessage, { type: Type }>;
    const startTime = performance.now();
    return new Promise<Answer>((resolve, reject) => {
      const rejectAsUnavailable = (problem: string) =>
        reject(new UnansweredJoin("unavailable", `${this.url} ${problem}`));
      setTimeout(rejectAsUnavailable, timeoutMs, `did not answer within ${timeoutMs} ms`);
      this.setHandlers(
        (answer) => {
          this.initialRoundTripMs = Math.min(this.initialRoundTripMs, performance.now() - startTime);
          if (answer.type === answerType) resolve(answer as Answer);
          if (answer.type === "redirect") reject(new Redirect(answer.url));
          if (answer.type === "regions") reject(new RegionChoice(answer.regions.map(({ urls }) => urls)));
          if (answer.type === "error")
            reject(
              new RondeError(
                answer.code,
                answer.message,
                "reason" in answer ? answer.reason : undefined,
                "retry_after_ms" in answer ? answer.retry_after_ms : undefined,
                "request_id" in answer ? undefined : answer.cause,
              ),
            );
        },
        () => rejectAsUnavailable("closed the connection"),
      );
      this.send(message);
    }).catch((error: unknown) => {
      this.close();
      throw error;
    });
  }

  setHandlers(onMessage: (message: NodeMessage) => void, onClose: () => void): void {
    this.socket.onmessage = (event: MessageEvent<string>) =>
      onMessage(this.expandChanges(JSON.parse(event.data) as NodeMessage | ParticipantChanges));
    this.socket.onclose = onClose;
  }

  /** Returns the whole list for `participant_changes`, and any other message as it is. */
  private expandChanges(message: NodeMessage | ParticipantChanges): NodeMessage {
    if (message.type === "participants")
      this.participantsById = new Map(message.participants.map((entry) => [entry.participant_id, entry]));
    if (message.type !== "participant_changes") return message;
    for (const participantId of message.removed) this.participantsById.delete(participantId);
    for (const entry of message.changed) this.participantsById.set(entry.participant_id, entry);
    return { type: "participants", participants: [...this.participantsById.values()] };
  }

  send(message: ClientMessage): void {
    if (this.socket.readyState === WebSocket.OPEN) this.socket.send(JSON.stringify(message));
  }

  close(): void {
    this.socket.onmessage = this.socket.onclose = null;
    this.socket.close();
  }
}
