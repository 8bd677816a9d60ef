import type { Room } from "../sdk/src/index.js";
import { Chat } from "./chat.js";
import { createTextElement, getElement, setPressed } from "./dom.js";

/** The list of people and the chat. */
export class SidePanel {
  private readonly panel = getElement("panel");

  constructor(private readonly room: Room) {
    const toggleButton = getElement("toggle-panel");
    const chat = new Chat(room, () => toggleButton.classList.toggle("unread", this.panel.hidden));
    this.setVisible(false);
    toggleButton.onclick = () => {
      this.setVisible(this.panel.hidden);
      toggleButton.classList.remove("unread");
      this.update();
      chat.showNewestMessage();
    };
  }

  update(): void {
    if (this.panel.hidden) return;
    const { localParticipant, remoteParticipants, participantCount } = this.room;
    const items = [localParticipant, ...remoteParticipants.values()].map(
      ({ name, isMicrophoneEnabled }, index) => {
        const item = document.createElement("li");
        item.append(
          createTextElement("bdi", name),
          index === 0 ? " (you)" : "",
          isMicrophoneEnabled ? "" : " (muted)",
        );
        return item as HTMLElement;
      },
    );
    if (participantCount > items.length)
      items.push(createTextElement("li", `and ${participantCount - items.length} more`));
    getElement("people").replaceChildren(...items);
  }

  private setVisible(isVisible: boolean): void {
    this.panel.hidden = !isVisible;
    setPressed("toggle-panel", isVisible);
  }
}
