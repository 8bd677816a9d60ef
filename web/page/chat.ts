import { MAX_DATA_SIZE, type RondeError, type Room } from "../sdk/src/index.js";
import { createButton, createTextElement, getElement, showText } from "./dom.js";
import { formatCallName, formatRemoteName } from "./names.js";

const CHAT_TOPIC = "chat";
const RECEIPT_TOPIC = "chat-receipt";
const MAX_MESSAGE_COUNT = 500;
// In a larger call, the receipts of one message would use much of the call's budget for data messages.
const MAX_PARTICIPANT_COUNT_WITH_RECEIPTS = 32;
const RECEIPT_TIMEOUT_MS = 3000;
const SCROLL_TOLERANCE_PX = 8;

/** One transmission of a message. A node confirms only that it has sent it on, and a failover can lose it. */
interface Transmission {
  digest: string;
  /** By identity, the recipients without a receipt. */
  pendingNames: Map<string, string>;
  onReceipt?: () => void;
}

/** Identifies a message in its receipt, with the 32-bit FNV-1a hash of `text`. */
function computeDigest(text: string): string {
  const bytes = new TextEncoder().encode(text);
  return `${bytes.reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193), 0x811c9dc5)}`;
}

function explainFailure({ code, message }: RondeError): string {
  return code === "unavailable" || code === "timeout"
    ? "Not confirmed: the others may or may not have it."
    : `Not sent: ${message}`;
}

/** The list of messages and the input below it. */
export class Chat {
  private readonly list = getElement("messages");
  private readonly input = getElement<HTMLInputElement>("chat-text");
  /** The newest first, so that a receipt is not attributed to a lost message with the same text. */
  private transmissions: Transmission[] = [];
  /** The call whose messages are shown. Undefined before the first message or move. */
  private shownCallId: string | undefined;
  private readonly itemsByCallId = new Map<string | undefined, Element[]>();

  constructor(
    private readonly room: Room,
    onMessageReceived: () => void,
  ) {
    this.input.oninput = () => this.checkLength();
    getElement("chat").onsubmit = (event) => {
      event.preventDefault();
      const text = this.input.value.trim();
      if (!text || !this.checkLength()) return;
      this.input.value = "";
      void this.sendMessage(text, this.addMessage("You", text));
    };
    // A rejoin can enter another call than the one that was left.
    this.list.replaceChildren();
    room.on("moved", (callId) => this.showCall(callId));
    room.on("dataReceived", (text, sender, topic) => {
      if (topic === RECEIPT_TOPIC) return this.handleReceipt(text, sender.identity);
      if (topic !== CHAT_TOPIC) return;
      const { scrollHeight, scrollTop, clientHeight } = this.list;
      this.addMessage(formatRemoteName(sender.name), text);
      // Somebody who reads earlier messages keeps that position.
      if (scrollHeight - scrollTop - clientHeight < SCROLL_TOLERANCE_PX) this.showNewestMessage();
      onMessageReceived();
      if (!this.usesReceipts || !room.localParticipant.permissions.canPublishData) return;
      room
        .publishData(computeDigest(text), { topic: RECEIPT_TOPIC, destinationIdentities: [sender.identity] })
        .catch((error: Error) => console.warn(`cannot send a chat receipt: ${error.message}`));
    });
  }

  update(): void {
    const { isWaiting, localParticipant, callId } = this.room;
    const { canPublishData } = localParticipant.permissions;
    this.input.disabled = isWaiting || !canPublishData;
    if (isWaiting) this.input.placeholder = "No chat in the waiting room";
    else if (!canPublishData) this.input.placeholder = "You may not write in this chat";
    else
      this.input.placeholder = `Send a message${this.itemsByCallId.size > 0 ? ` to ${formatCallName(callId)}` : ""}`;
  }

  /** A hidden list does not scroll, so call this after showing it. */
  showNewestMessage(): void {
    this.list.scrollTop = this.list.scrollHeight;
  }

  /** What was written in one call, including a draft, is neither shown nor sent in another. */
  private showCall(callId: string): void {
    if (callId === this.shownCallId) return;
    this.itemsByCallId.set(this.shownCallId, [...this.list.children]);
    this.shownCallId = callId;
    this.list.replaceChildren(...(this.itemsByCallId.get(callId) ?? []));
    this.showNewestMessage();
    const draft = this.input.value.trim();
    this.input.value = "";
    showText("chat-problem", draft && `Not sent, because you were moved: ${draft}`);
  }

  private checkLength(): boolean {
    const size = new TextEncoder().encode(this.input.value.trim()).length;
    const excessPercent = Math.ceil(100 * (1 - MAX_DATA_SIZE / size));
    showText(
      "chat-problem",
      size > MAX_DATA_SIZE ? `This message is too long. Shorten it by ${excessPercent}%.` : "",
    );
    return size <= MAX_DATA_SIZE;
  }

  private get usesReceipts(): boolean {
    return this.room.participantCount <= MAX_PARTICIPANT_COUNT_WITH_RECEIPTS;
  }

  private handleReceipt(digest: string, identity: string): void {
    const transmission = this.transmissions.find(
      (candidate) => candidate.digest === digest && candidate.pendingNames.has(identity),
    );
    transmission?.pendingNames.delete(identity);
    transmission?.onReceipt?.();
  }

  /** Without `recipientNames`, which is by identity, everybody gets the message. */
  private async sendMessage(text: string, item: HTMLElement, recipientNames?: Map<string, string>) {
    const status = item.appendChild(createTextElement("small", "Sending"));
    this.showNewestMessage();
    const { usesReceipts } = this;
    const participants = usesReceipts
      ? [...this.room.remoteParticipants.values()].filter(({ permissions }) => permissions.canPublishData)
      : [];
    const pendingNames = new Map(
      recipientNames ?? participants.map(({ identity, name }) => [identity, name]),
    );
    const transmission: Transmission = { digest: computeDigest(text), pendingNames };
    this.transmissions = [transmission, ...this.transmissions].slice(0, MAX_MESSAGE_COUNT);
    const showProblem = (problem: string, retryNames: Map<string, string> | undefined) => {
      const button = createButton("Send again", () => {
        status.remove();
        void this.sendMessage(text, item, retryNames);
      });
      status.className = "problem";
      status.replaceChildren(problem, " ", button);
    };
    try {
      await this.publishText(text, recipientNames);
    } catch (error) {
      showProblem(explainFailure(error as RondeError), recipientNames);
      return this.showNewestMessage();
    }
    if (!usesReceipts) return void (status.textContent = "Delivery is not confirmed in a call of this size.");
    let isOverdue = false;
    const updateStatus = (transmission.onReceipt = () => {
      if (pendingNames.size === 0) status.remove();
      else if (isOverdue)
        showProblem(`No receipt from ${[...pendingNames.values()].join(", ")}.`, pendingNames);
    });
    updateStatus();
    setTimeout(() => {
      isOverdue = true;
      updateStatus();
      if (pendingNames.size > 0 && item === this.list.lastElementChild) this.showNewestMessage();
    }, RECEIPT_TIMEOUT_MS);
  }

  private async publishText(text: string, recipientNames: Map<string, string> | undefined): Promise<void> {
    if (!recipientNames) return this.room.publishData(text, { topic: CHAT_TOPIC });
    await Promise.all(
      [...recipientNames.keys()].map((identity) =>
        this.room.publishData(text, { topic: CHAT_TOPIC, destinationIdentities: [identity] }),
      ),
    );
  }

  private addMessage(name: string, text: string): HTMLElement {
    this.shownCallId ??= this.room.callId;
    const item = this.list.appendChild(document.createElement("li"));
    item.append(createTextElement("b", name), createTextElement("p", text));
    if (this.list.childElementCount > MAX_MESSAGE_COUNT) this.list.firstElementChild?.remove();
    return item;
  }
}
