import type { Room } from "../sdk/src/index.js";
import { Chat } from "./chat.js";
import { createTextElement, getElement, setPressed, showItems } from "./dom.js";
import { HostControls } from "./host_controls.js";

/** The list of people, the host's controls and the chat. */
export class SidePanel {
  private readonly panel = getElement("panel");
  private readonly hostControls: HostControls;
  private readonly chat: Chat;

  constructor(private readonly room: Room) {
    this.hostControls = new HostControls(room);
    getElement("breakout-count").onchange = () => this.update();
    // Their handlers belong to an earlier room.
    for (const id of ["people", "waiting-people", "breakout-list", "removed-people"])
      showItems(id, null, () => []);
    const toggleButton = getElement("toggle-panel");
    this.chat = new Chat(room, () => toggleButton.classList.toggle("unread", this.panel.hidden));
    this.setVisible(false);
    toggleButton.onclick = () => {
      this.setVisible(this.panel.hidden);
      toggleButton.classList.remove("unread");
      this.update();
      this.chat.showNewestMessage();
    };
  }

  update(): void {
    const { localParticipant, remoteParticipants, participantCount, moderation, callId } = this.room;
    const { hostControls } = this;
    getElement("toggle-panel").classList.toggle(
      "has-waiting",
      this.panel.hidden && moderation.waitingCount > 0,
    );
    this.chat.update();
    hostControls.recordNames();
    if (this.panel.hidden) return;
    hostControls.update();
    const listed = [localParticipant, ...remoteParticipants.values()];
    const people = [
      ...listed.map(({ identity, name, isMicrophoneEnabled, permissions }, index) => ({
        identity,
        name,
        permissions,
        notes: [
          index === 0 && "you",
          permissions.isModerator && "host",
          !isMicrophoneEnabled && "muted",
          (moderation.pinnedIdentities.includes(identity) ||
            this.room.pinnedParticipants.some((pinned) => pinned.identity === identity)) &&
            "pinned",
        ],
      })),
      ...moderation.hiddenParticipants
        .filter(({ identity }) => identity !== localParticipant.identity)
        .map(({ identity, name }) => ({
          identity,
          name,
          permissions: { isHidden: true },
          notes: ["hidden"],
        })),
    ];
    const unlistedCount = participantCount - listed.length;
    // The notes change often, and a rebuild would close an open menu.
    const menus = people.map(({ identity, name, permissions }) => [identity, name, permissions]);
    const content = [
      menus,
      moderation.pinnedIdentities,
      unlistedCount,
      callId,
      hostControls.isModerator,
      hostControls.breakoutCount,
    ];
    showItems("people", content, () => {
      const items = people.map(({ identity, name, permissions }) => {
        const label = document.createElement("span");
        label.append(createTextElement("bdi", name), "");
        const item: HTMLElement = document.createElement("li");
        item.append(label);
        if (hostControls.isModerator) item.append(hostControls.createMenu(identity, name, permissions));
        return item;
      });
      return unlistedCount > 0 ? [...items, createTextElement("li", `and ${unlistedCount} more`)] : items;
    });
    getElement("people")
      .querySelectorAll("li > span")
      .forEach((label, index) => {
        label.lastChild!.textContent = people[index]!.notes.map((note) => (note ? ` (${note})` : "")).join(
          "",
        );
      });
  }

  private setVisible(isVisible: boolean): void {
    this.panel.hidden = !isVisible;
    setPressed("toggle-panel", isVisible);
  }
}
