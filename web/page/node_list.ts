import { RondeError } from "../sdk/src/index.js";

/** The nodes that the page knows: the one that served it, and the standbys of its last preview or connection. */
export class NodeList {
  private preferredUrl = location.origin;
  private standbyUrls: readonly string[] = [];

  setStandbyUrls(urls: readonly string[]): void {
    if (urls.length > 0) this.standbyUrls = urls;
  }

  /** Runs `operation` on one node after another while they are unavailable, and prefers the one that works. */
  async runOnAnyNode<Result>(operation: (url: string) => Promise<Result>): Promise<Result> {
    const urls = [...new Set([this.preferredUrl, ...this.standbyUrls, location.origin])];
    for (;;) {
      const url = urls.shift()!;
      try {
        const result = await operation(url);
        this.preferredUrl = url;
        return result;
      } catch (error) {
        if (!(error instanceof RondeError && error.code === "unavailable") || urls.length === 0) throw error;
        // Placement has already chosen a node with room, if there is one.
        if (error.retryAfterMs !== undefined) throw error;
      }
    }
  }
}
