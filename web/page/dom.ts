export function getElement<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function createTextElement(tagName: string, textContent: string): HTMLElement {
  return Object.assign(document.createElement(tagName), { textContent });
}

export function showText(id: string, text: string): void {
  getElement(id).textContent = text;
}

export function setPressed(id: string, isPressed: boolean): void {
  getElement(id).setAttribute("aria-pressed", `${isPressed}`);
}

/** Shows the error of `operation`, after `description`, until the user's next action. */
export function reportFailure(description: string, operation: Promise<unknown>): Promise<unknown> {
  return operation.catch((error: Error) => showText("error", `${description}: ${error.message}`));
}
