import { createElement, formatNumber } from "../common/elements";
import { getElement } from "../page/dom";

/** The Previous and Next buttons of a listing. They are never `disabled`, which would take the focus away. */
export class Pager {
  #cursors: string[] = [];
  #nextCursor: string | null = null;
  readonly #previous = createElement("button", {}, "Previous");
  readonly #next = createElement("button", {}, "Next");
  readonly #label = createElement("span", { class: "note" });

  constructor(
    private readonly id: string,
    private readonly pageSize: number,
    private readonly onChange: () => void,
  ) {
    this.#previous.onclick = () => this.#cursors.length > 0 && this.#moveTo(this.#cursors.slice(0, -1));
    this.#next.onclick = () =>
      this.#nextCursor !== null && this.#moveTo([...this.#cursors, this.#nextCursor]);
    getElement(id).append(this.#previous, this.#label, this.#next);
    this.setNextCursor(null);
  }

  resetPage(): void {
    this.#moveTo([]);
  }

  setNextCursor(cursor: string | null): void {
    this.#nextCursor = cursor;
    this.#previous.setAttribute("aria-disabled", `${this.#cursors.length === 0}`);
    this.#next.setAttribute("aria-disabled", `${cursor === null}`);
    this.#label.textContent = ` Page ${formatNumber(this.#cursors.length + 1)} `;
  }

  getParameters(): Record<string, string> {
    const cursor = this.#cursors.at(-1);
    return { limit: `${this.pageSize}`, ...(cursor !== undefined && { start_after: cursor }) };
  }

  #moveTo(cursors: string[]): void {
    this.#cursors = cursors;
    this.setNextCursor(null);
    getElement(this.id).closest("section")?.querySelector(".table")?.scrollTo(0, 0);
    this.onChange();
  }
}
