import { RondeError } from "../sdk/src/index.js";

/** The nodes that the page knows: the one that served it, and the standbys of its last connection. */
export class NodeList {
  private urls = [location.origin];

  addUrls(urls: readonly string[]): void {
    this.urls = [...new Set([...urls, location.origin])];
  }

  /** Runs `operation` on one node after another while they are unavailable, and prefers the one that works. */
  async runOnAnyNode<Result>(operation: (url: string) => Promise<Result>): Promise<Result> {
    for (let remainingCount = this.urls.length; ; --remainingCount) {
      try {
        return await operation(this.urls[0]!);
      } catch (error) {
        if (!(error instanceof RondeError && error.code === "unavailable") || remainingCount === 1)
          throw error;
        // Placement has already chosen a node with room, if there is one.
        if (error.retryAfterMs !== undefined) throw error;
        this.urls.push(this.urls.shift()!);
      }
    }
  }
}
