import { createElement, formatNumber } from "../common/elements";
import { getElement } from "../page/dom";

/** The Previous and Next buttons of a listing. */
export class Pager {
  #cursors: string[] = [];
  #nextCursor: string | null = null;
  readonly #previous = createElement("button", {}, "Previous");
  readonly #next = createElement("button", {}, "Next");
  readonly #label = createElement("span", { class: "note" });

  constructor(
    id: string,
    private readonly pageSize: number,
    onChange: () => void,
  ) {
    const moveTo = (cursors: string[]) => {
      this.#cursors = cursors;
      this.setNextCursor(null);
      onChange();
    };
    this.#previous.onclick = () => moveTo(this.#cursors.slice(0, -1));
    this.#next.onclick = () => this.#nextCursor !== null && moveTo([...this.#cursors, this.#nextCursor]);
    getElement(id).append(this.#previous, this.#label, this.#next);
    this.resetPage();
  }

  resetPage(): void {
    this.#cursors = [];
    this.setNextCursor(null);
  }

  setNextCursor(cursor: string | null): void {
    this.#nextCursor = cursor;
    this.#previous.toggleAttribute("disabled", this.#cursors.length === 0);
    this.#next.toggleAttribute("disabled", cursor === null);
    this.#label.textContent = ` Page ${formatNumber(this.#cursors.length + 1)} `;
  }

  getParameters(): Record<string, string> {
    const cursor = this.#cursors.at(-1);
    return { limit: `${this.pageSize}`, ...(cursor !== undefined && { start_after: cursor }) };
  }
}
