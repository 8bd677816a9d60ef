import {
  type CallChange,
  getBreakoutId,
  getBreakoutName,
  getMainCallId,
  type ParticipantChange,
  type Permissions,
  type Room,
} from "../sdk/src/index.js";
import { DialControls } from "./dial_controls.js";
import { createButton, createTextElement, getElement, reportFailure, showItems, showText } from "./dom.js";

const SELECTING_KEYS = /^(Arrow.+|Page.+|Home|End|\S)$/u;

function createItem(text: string, ...controls: HTMLElement[]): HTMLElement {
  const item = document.createElement("li");
  item.append(createTextElement("bdi", text), ...controls);
  return item;
}

function runChange(change: Promise<void>): Promise<unknown> {
  return reportFailure("Cannot make the change", change);
}

/** What the side panel shows a moderator. */
export class HostControls {
  /** The inputs keep the user's values until these are answered. */
  private pendingChangeCount = 0;
  /** The node names only the identities of those who are in a breakout. */
  private readonly namesByIdentity = new Map<string, string>();
  /** By identity, the names of those whom this page has removed. */
  private readonly removedNames = new Map<string, string>();

  constructor(private readonly room: Room) {
    new DialControls(room);
    // Another host or a dial has readmitted it.
    room.on("participantConnected", ({ identity }) => this.removedNames.delete(identity));
    const bindInput = (id: string, createChange: (input: HTMLInputElement) => CallChange) => {
      const input = getElement<HTMLInputElement>(id);
      input.onchange = async () => {
        if (!input.reportValidity()) return;
        ++this.pendingChangeCount;
        await runChange(room.moderation.updateCall(createChange(input)));
        --this.pendingChangeCount;
        this.update();
      };
    };
    bindInput("has-waiting-room", ({ checked }) => ({ hasWaitingRoom: checked }));
    bindInput("is-locked", ({ checked }) => ({ isLocked: checked }));
    bindInput("max-participants", ({ value }) => ({ maxParticipants: Number(value) }));
    getElement("admit-all").onclick = () => runChange(room.moderation.admitAll());
    getElement("close-breakouts").onclick = () => runChange(room.moderation.closeBreakouts());
    getElement("return").onclick = () =>
      runChange(
        room.moderation.moveParticipants([[room.localParticipant.identity, getMainCallId(room.callId)]]),
      );
    getElement("open-breakouts").onsubmit = (event) => {
      event.preventDefault();
      void runChange(this.openBreakouts());
    };
  }

  get isModerator(): boolean {
    return this.room.localParticipant.permissions.isModerator && !this.room.isWaiting;
  }

  update(): void {
    const { moderation } = this.room;
    getElement("host").hidden = !this.isModerator;
    getElement("open-breakouts").hidden = getElement("entry-policy").hidden = !this.isInMainCall;
    getElement("visit").hidden = !this.isModerator || this.isInMainCall;
    showText("visit-title", `Breakout ${getBreakoutName(this.room.callId)}`);
    if (this.pendingChangeCount === 0) {
      getElement<HTMLInputElement>("has-waiting-room").checked = moderation.hasWaitingRoom;
      getElement<HTMLInputElement>("is-locked").checked = moderation.isLocked;
      const limit = getElement<HTMLInputElement>("max-participants");
      if (limit !== document.activeElement) limit.value = `${moderation.maxParticipants || ""}`;
    }
    this.updateWaitingList();
    this.updateBreakouts();
    this.updateRemovedList();
  }

  /** Call after each change of the participants. */
  recordNames(): void {
    if (!this.isModerator) return;
    const { remoteParticipants, moderation } = this.room;
    for (const { identity, name } of [...remoteParticipants.values(), ...moderation.hiddenParticipants])
      this.namesByIdentity.set(identity, name);
  }

  /** Returns the menu of what can be done with one participant. */
  createMenu(identity: string, name: string, permissions: Partial<Permissions>): HTMLElement {
    const { moderation, callId, localParticipant } = this.room;
    const actions = new Map<string, () => Promise<void>>();
    const addChange = (label: string, change: ParticipantChange) =>
      actions.set(label, () => moderation.updateParticipant(identity, change));
    const addMove = (label: string, destination: string) =>
      actions.set(label, () => moderation.moveParticipants([[identity, destination]]));
    const { canPublishMicrophone, canPublishCamera, canPublishScreen, canPublishData, isModerator } =
      permissions;
    const isOnStage = canPublishMicrophone || canPublishCamera || canPublishScreen;
    if (moderation.pinnedIdentities.includes(identity))
      actions.set("End the spotlight", () => moderation.setLayout({ layout: null, pinnedIdentities: [] }));
    else if (canPublishCamera)
      actions.set("Spotlight for everybody", () =>
        moderation.setLayout({ layout: "speaker", pinnedIdentities: [identity] }),
      );
    if (permissions.isHidden) {
      addChange("Show to the others", { isHidden: false });
    } else if (identity !== localParticipant.identity) {
      addChange(isOnStage ? "Take off the stage" : "Bring on stage", { canPublish: !isOnStage });
      addChange(canPublishScreen ? "Forbid screen sharing" : "Allow screen sharing", {
        canPublishScreen: !canPublishScreen,
      });
      addChange(canPublishData ? "Forbid chat" : "Allow chat", { canPublishData: !canPublishData });
      addChange(isModerator ? "Withdraw host rights" : "Make a host", { isModerator: !isModerator });
      addChange("Hide from the others", { isHidden: true });
      addChange("Send to the waiting room", { isWaiting: true });
    }
    if (!this.isInMainCall) addMove("Move to the main call", getMainCallId(callId));
    for (let number = 1; this.isInMainCall && number <= this.breakoutCount; ++number)
      addMove(`Move to breakout ${number}`, getBreakoutId(callId, number));
    if (identity !== localParticipant.identity)
      actions.set("Remove from the call", () => this.removeParticipant(identity, name));

    const menu = Object.assign(document.createElement("select"), { ariaLabel: `Actions for ${name}` });
    menu.append(
      Object.assign(new Option("Actions", ""), { hidden: true }),
      ...[...actions.keys()].map((label) => new Option(label)),
    );
    // A closed menu would select, and so run, an action for each of these keys.
    menu.onkeydown = (event) => {
      if (!SELECTING_KEYS.test(event.key) || event.altKey || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      if ("showPicker" in menu) menu.showPicker();
    };
    menu.onchange = () => {
      void runChange(actions.get(menu.value)!());
      menu.value = "";
    };
    return menu;
  }

  get breakoutCount(): number {
    const input = getElement<HTMLInputElement>("breakout-count");
    return input.validity.valid ? input.valueAsNumber : 0;
  }

  private get isInMainCall(): boolean {
    return getBreakoutName(this.room.callId) === undefined;
  }

  /** Distributes everybody but the hosts over the breakouts. */
  private async openBreakouts(): Promise<void> {
    const { room } = this;
    const isHost = (identity: string) =>
      identity === room.localParticipant.identity ||
      room.remoteParticipants.get(identity)?.permissions.isModerator;
    const guests = (await room.fetchRoster()).filter(({ identity }) => !isHost(identity));
    for (const { identity, name } of guests) this.namesByIdentity.set(identity, name);
    await room.moderation.moveParticipants(
      guests.map(({ identity }, index) => [
        identity,
        getBreakoutId(room.callId, 1 + (index % this.breakoutCount)),
      ]),
    );
  }

  private async removeParticipant(identity: string, name: string): Promise<void> {
    const { moderation } = this.room;
    await moderation.removeParticipant(identity);
    this.removedNames.set(identity, name);
    this.updateRemovedList();
    if (!moderation.pinnedIdentities.includes(identity)) return;
    const pinnedIdentities = moderation.pinnedIdentities.filter((pinned) => pinned !== identity);
    await moderation.setLayout({ pinnedIdentities, ...(pinnedIdentities.length === 0 && { layout: null }) });
  }

  private updateRemovedList(): void {
    const readmitParticipant = async (identity: string) => {
      await this.room.moderation.readmitParticipant(identity);
      this.removedNames.delete(identity);
      this.updateRemovedList();
    };
    getElement("removed").hidden = !this.isModerator || this.removedNames.size === 0;
    showItems("removed-people", [...this.removedNames], () =>
      [...this.removedNames].map(([identity, name]) =>
        createItem(
          name,
          createButton("Readmit", () => runChange(readmitParticipant(identity))),
        ),
      ),
    );
  }

  private updateWaitingList(): void {
    const { moderation } = this.room;
    getElement("waiting").hidden = moderation.waitingCount === 0;
    showText("waiting-title", `${moderation.waitingCount} waiting`);
    showItems("waiting-people", moderation.waitingParticipants, () =>
      moderation.waitingParticipants.map(({ identity, name }) =>
        createItem(
          name,
          createButton("Admit", () => runChange(moderation.admitParticipant(identity))),
          createButton("Remove", () => runChange(this.removeParticipant(identity, name))),
        ),
      ),
    );
  }

  private updateBreakouts(): void {
    const { moderation, callId, localParticipant } = this.room;
    const namesByCall = new Map<string, string[]>();
    for (const [identity, destination] of moderation.destinations) {
      const name = this.namesByIdentity.get(identity) ?? identity;
      if (getMainCallId(destination) === callId)
        namesByCall.set(destination, [...(namesByCall.get(destination) ?? []), name]);
    }
    const breakouts = [...namesByCall].sort(([first], [second]) =>
      first.localeCompare(second, "en", { numeric: true }),
    );
    getElement("breakouts").hidden = breakouts.length === 0;
    showItems("breakout-list", breakouts, () =>
      breakouts.map(([destination, names]) =>
        createItem(
          `${getBreakoutName(destination)}: ${names.join(", ")}`,
          createButton("Join", () =>
            runChange(moderation.moveParticipants([[localParticipant.identity, destination]])),
          ),
        ),
      ),
    );
  }
}
