import type { Room } from "../sdk/src/index.js";
import { createTextElement, getElement, reportFailure, setPressed } from "./dom.js";

const CHAT_TOPIC = "chat";
const MAX_MESSAGE_COUNT = 500;

/** The list of people and the chat. */
export class SidePanel {
  private readonly panel = getElement("panel");
  private readonly toggleButton = getElement("toggle-panel");
  private readonly input = getElement<HTMLInputElement>("chat-text");

  constructor(private readonly room: Room) {
    this.toggleButton.onclick = () => {
      this.panel.hidden = !this.panel.hidden;
      setPressed("toggle-panel", !this.panel.hidden);
      this.toggleButton.classList.remove("unread");
      this.update();
    };
    getElement("chat").onsubmit = (event) => {
      event.preventDefault();
      void reportFailure("Cannot send the message", this.sendMessage());
    };
    room.on(
      "dataReceived",
      (text, sender, topic) => topic === CHAT_TOPIC && this.addMessage(sender.name, text),
    );
  }

  update(): void {
    if (this.panel.hidden) return;
    const { localParticipant, remoteParticipants, participantCount } = this.room;
    const lines = [localParticipant, ...remoteParticipants.values()].map(
      ({ name, isMicrophoneEnabled }, index) =>
        name + (index === 0 ? " (you)" : "") + (isMicrophoneEnabled ? "" : " (muted)"),
    );
    if (participantCount > lines.length) lines.push(`and ${participantCount - lines.length} more`);
    getElement("people").replaceChildren(...lines.map((line) => createTextElement("li", line)));
  }

  private async sendMessage(): Promise<void> {
    const text = this.input.value.trim();
    if (!text) return;
    this.input.value = "";
    try {
      await this.room.publishData(text, { topic: CHAT_TOPIC });
    } catch (error) {
      this.input.value ||= text;
      throw error;
    }
    this.addMessage("You", text);
  }

  private addMessage(name: string, text: string): void {
    const [list, item] = [getElement("messages"), createTextElement("li", text)];
    item.prepend(createTextElement("b", name));
    list.append(item);
    if (list.childElementCount > MAX_MESSAGE_COUNT) list.firstElementChild?.remove();
    list.scrollTop = list.scrollHeight;
    this.toggleButton.classList.toggle("unread", this.panel.hidden);
  }
}
