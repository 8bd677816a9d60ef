import { getElement, showText } from "./dom.js";

/** Splits the tiles that do not fit into pages, and says how many are not shown. */
export class TilePager {
  private pageIndex = 0;

  constructor(onPageChanged: () => void) {
    for (const [id, step] of [
      ["previous-page", -1],
      ["next-page", 1],
    ] as const) {
      getElement(id).onclick = () => {
        this.pageIndex += step;
        onPageChanged();
      };
    }
  }

  /** `unlistedCount` participants of a large call are on no page. */
  selectPage<Item>(items: Item[], pageSize: number, unlistedCount: number): Item[] {
    const pageCount = Math.max(1, Math.ceil(items.length / pageSize));
    this.pageIndex = (this.pageIndex + pageCount) % pageCount;
    const page = items.slice(this.pageIndex * pageSize, (this.pageIndex + 1) * pageSize);
    getElement("pager").hidden = pageCount === 1;
    showText(
      "page-number",
      `Page ${this.pageIndex + 1} of ${pageCount}, ${items.length - page.length + unlistedCount} not shown`,
    );
    return page;
  }
}
