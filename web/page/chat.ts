import { MAX_DATA_SIZE, type RondeError, type Room } from "../sdk/src/index.js";
import { createTextElement, getElement, showText } from "./dom.js";

const CHAT_TOPIC = "chat";
const MAX_MESSAGE_COUNT = 500;

function explainFailure({ code, message }: RondeError): string {
  return code === "unavailable" || code === "timeout"
    ? "Not confirmed: the others may or may not have it."
    : `Not sent: ${message}`;
}

/** The list of messages and the input below it. */
export class Chat {
  private readonly list = getElement("messages");
  private readonly input = getElement<HTMLInputElement>("chat-text");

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
    room.on("dataReceived", (text, sender, topic) => {
      if (topic !== CHAT_TOPIC) return;
      this.addMessage(sender.name, text);
      onMessageReceived();
    });
  }

  /** A hidden list does not scroll, so call this after showing it. */
  showNewestMessage(): void {
    this.list.scrollTop = this.list.scrollHeight;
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

  private async sendMessage(text: string, item: HTMLElement): Promise<void> {
    const status = item.appendChild(createTextElement("small", "Sending"));
    this.showNewestMessage();
    try {
      await this.room.publishData(text, { topic: CHAT_TOPIC });
      status.remove();
    } catch (error) {
      const button = createTextElement("button", "Send again");
      button.onclick = () => {
        status.remove();
        void this.sendMessage(text, item);
      };
      status.className = "problem";
      status.replaceChildren(explainFailure(error as RondeError), " ", button);
      this.showNewestMessage();
    }
  }

  private addMessage(name: string, text: string): HTMLElement {
    const item = this.list.appendChild(document.createElement("li"));
    item.append(createTextElement("b", name), createTextElement("p", text));
    if (this.list.childElementCount > MAX_MESSAGE_COUNT) this.list.firstElementChild?.remove();
    this.showNewestMessage();
    return item;
  }
}
