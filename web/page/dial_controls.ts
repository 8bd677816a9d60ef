import { type Dial, type Room, RondeError } from "../sdk/src/index.js";
import { createButton, createTextElement, getElement, reportFailure, showItems } from "./dom.js";

const POLL_INTERVAL_MS = 500;
const MAX_ENDED_COUNT = 3;
const STATE_TEXTS: Record<Dial["state"], string> = {
  queued: "Calling…",
  dialling: "Calling…",
  ringing: "Ringing…",
  answered: "Answered",
  busy: "Busy",
  declined: "Declined",
  no_answer: "No answer",
  cancelled: "Cancelled",
  failed: "Failed",
  unknown: "Interrupted, and may have rung",
};

/** People type an address or a number without its scheme. The result is also the room's identity. */
function completeUri(text: string): string {
  const isNumber = /^[\d\s+().-]+$/.test(text) && !/^(\d+\.){3}\d+$/.test(text);
  const scheme = /^(sips?|tel):/i.exec(text)?.[1]?.toLowerCase() ?? (isNumber ? "tel" : "sip");
  const address = text.replace(/^(sips?|tel):/i, "");
  return `${scheme}:${scheme === "tel" ? address.replace(/[ ().-]/g, "") : address}`;
}

/** Lets a moderator call a room or a telephone, and shows the calls that were made from this page. */
export class DialControls {
  private readonly dials = new Map<number, Dial>();

  constructor(private readonly room: Room) {
    const input = getElement<HTMLInputElement>("dial-uri");
    getElement("dial").onsubmit = (event) => {
      event.preventDefault();
      void reportFailure("Cannot call", this.startDial(input));
    };
  }

  /** A removal is how a host hangs up, so calling the room again undoes it. */
  private async dialRoom(uri: string): Promise<Dial> {
    const { moderation } = this.room;
    try {
      return await moderation.dial(uri);
    } catch (error) {
      if (!(error instanceof RondeError) || error.reason !== "removed") throw error;
      await moderation.readmitParticipant(uri);
      return moderation.dial(uri);
    }
  }

  private async startDial(input: HTMLInputElement): Promise<void> {
    let dial = await this.dialRoom(completeUri(input.value.trim()));
    input.value = "";
    for (this.showDial(dial); dial.isPending; this.showDial(dial)) {
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
      try {
        dial = await this.room.moderation.getDial(dial.id);
      } catch (error) {
        if (error instanceof RondeError && error.code === "unavailable") continue;
        // This participant has moved to another call, or is no longer a moderator.
        this.dials.delete(dial.id);
        return this.showDial(undefined);
      }
    }
  }

  private showDial(changed: Dial | undefined): void {
    // The answer to a poll can follow that to a cancellation.
    if (changed && this.dials.get(changed.id)?.isPending !== false) this.dials.set(changed.id, changed);
    const ended = [...this.dials.values()].filter((dial) => !dial.isPending);
    for (const dial of ended.slice(0, -MAX_ENDED_COUNT)) this.dials.delete(dial.id);
    const dials = [...this.dials.values()];
    showItems("dials", dials, () => dials.map((dial) => this.createItem(dial)));
  }

  private createItem({ id, uri, state, reason, isPending }: Dial): HTMLElement {
    const item = document.createElement("li");
    const cause = state === "failed" ? ` (${reason})` : "";
    item.append(createTextElement("span", `${uri}: ${STATE_TEXTS[state]}${cause}`));
    const cancelDial = async () => this.showDial(await this.room.moderation.cancelDial(id));
    if (isPending)
      item.append(createButton("Cancel", () => void reportFailure("Cannot cancel", cancelDial())));
    return item;
  }
}
