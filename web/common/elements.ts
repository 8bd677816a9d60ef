/** A string becomes a text node, so it is never parsed as markup. */
export type Content = Node | string;
export type Attributes = Record<string, string | number>;
export type Severity = "ok" | "warning" | "error" | "neutral";

/** A longer text in a table may wrap, since two IDs can differ only at their ends. */
const MAX_UNWRAPPED_LENGTH = 32;

export function fillElement<T extends Element>(element: T, attributes: Attributes, children: Content[]): T {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  element.append(...children);
  return element;
}

export function createElement(tagName: string, attributes: Attributes, ...children: Content[]): HTMLElement {
  return fillElement(document.createElement(tagName), attributes, children);
}

export function createBadge(text: string, severity: Severity): HTMLElement {
  return createElement("span", { class: `badge ${severity}` }, text);
}

export function createAlert(severity: "warning" | "error", ...content: Content[]): HTMLElement {
  return createElement("p", { class: `alert ${severity}` }, ...content);
}

export function createNote(text: string): HTMLElement {
  return createElement("p", { class: "note" }, text);
}

export function createFigure(title: string, value: string, detail: string, severity: Severity): HTMLElement {
  return createElement(
    "div",
    { class: `figure ${severity}`, "data-title": title },
    createElement("h3", {}, title),
    createElement("strong", {}, value),
    createNote(detail),
  );
}

export function createTable(headings: string[], rows: Content[][], emptyText: string): HTMLElement {
  if (rows.length === 0) return createNote(emptyText);
  const createCell = (tagName: string, content: Content) => {
    const cell = createElement(tagName, {}, content);
    cell.classList.toggle("long", cell.textContent.length > MAX_UNWRAPPED_LENGTH);
    return cell;
  };
  const createRow = (tagName: string, cells: Content[]) =>
    createElement("tr", {}, ...cells.map((cell) => createCell(tagName, cell)));
  const table = createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
  return createElement("div", { class: "table" }, table);
}

const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 2 });

export function formatNumber(value: number | null): string {
  return value === null ? "–" : NUMBER_FORMAT.format(value);
}

function hasSameId(first: Node, second: Node): boolean {
  const getId = (node: Node) => (node instanceof HTMLElement ? node.dataset.id : undefined);
  return getId(first) !== undefined && getId(first) === getId(second);
}

function updateChildren(parent: Node, children: Node[]): void {
  while (parent.childNodes.length > children.length) parent.lastChild!.remove();
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(child);
    else if (current.isEqualNode(child)) return;
    else if (hasSameId(current, child)) {
      for (const { name, value } of (child as Element).attributes)
        (current as Element).setAttribute(name, value);
      updateChildren(current, [...child.childNodes]);
    } else if (current.cloneNode().isEqualNode(child.cloneNode()))
      updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
}

/** Replaces only the descendants that differ, so that focus, selection and scroll positions survive.
 * An element with the same `data-id` stays, and gets the new attributes. */
export function showContent(id: string, ...children: Content[]): void {
  updateChildren(document.getElementById(id)!, [...createElement("div", {}, ...children).childNodes]);
}
