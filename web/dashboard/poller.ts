import { createAlert, showContent } from "../common/elements";
import { getElement } from "../page/dom";
import { ApiError } from "./api";

/** Bounds the request rate of a panel while the user clicks. */
const MIN_INTERVAL_MS = 250;

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export interface PollerOptions<T> {
  /** From the end of one load to the start of the next, so that a slow cluster gets fewer requests. */
  intervalMs: number;
  load: () => Promise<T>;
  onResult: (result: T) => void;
  onError: (error: Error) => void;
}

/** Repeats a load, one at a time, and not while the tab is hidden. */
export class Poller<T> {
  #isOutdated = false;
  #endInterval = () => {};

  constructor(private readonly options: PollerOptions<T>) {}

  /** Loads again soon, and discards the result of a load in progress. */
  requestReload(): void {
    this.#isOutdated = true;
    this.#endInterval();
  }

  async runLoop(): Promise<never> {
    document.addEventListener("visibilitychange", () => this.#endInterval());
    for (;;) {
      this.#isOutdated = false;
      try {
        if (!document.hidden) {
          const result = await this.options.load();
          if (!this.#isOutdated) this.options.onResult(result);
        }
      } catch (error) {
        if (!this.#isOutdated) this.options.onError(error as Error);
      }
      await sleep(MIN_INTERVAL_MS);
      if (this.#isOutdated) continue;
      await new Promise<void>((resolve) => {
        this.#endInterval = resolve;
        setTimeout(resolve, this.options.intervalMs - MIN_INTERVAL_MS);
      });
    }
  }
}

/** Starts a poller for the element `id`. An error is shown in `id`-error, and dims or clears the content. */
export function startPanel<T>(id: string, options: Omit<PollerOptions<T>, "onError">): Poller<T> {
  const poller = new Poller<T>({
    ...options,
    onResult(result) {
      showContent(`${id}-error`);
      getElement(id).classList.remove("stale");
      options.onResult(result);
    },
    onError(error) {
      const isAbsent = error instanceof ApiError && error.isAbsence;
      if (isAbsent) showContent(id);
      getElement(id).classList.add("stale");
      showContent(
        `${id}-error`,
        createAlert("warning", `${isAbsent ? "" : "Not updated: "}${error.message}`),
      );
    },
  });
  void poller.runLoop();
  return poller;
}
