import { RondeError } from "./error.js";
import { SignallingConnection } from "./signalling_connection.js";

const PROBE_TIMEOUT_MS = 2000;

/**
 * Returns the first of the signalling URLs to complete a WebSocket handshake. That takes at least two round
 * trips, so a difference in distance counts several times.
 */
export async function selectFastestUrl(urls: string[]): Promise<string> {
  const probes = urls.map(async (url) => {
    (await SignallingConnection.connect([url], PROBE_TIMEOUT_MS)).close();
    return url;
  });
  return Promise.any(probes).catch(() => {
    throw new RondeError("unavailable", `cannot connect to ${urls.join(" or ")}`);
  });
}

/** Chooses the nearest region of a deployment that has not refused this client. */
export class RegionSelector {
  /** `regions` has the signalling URLs of each region. */
  constructor(private readonly regions: string[][]) {}

  /** Tries `join` in the regions in order of distance, until one does not refuse it for lack of capacity. */
  async joinNearestRegion<Result>(join: (url: string) => Promise<Result>): Promise<Result> {
    for (let regions = this.regions; ;) {
      const url = await selectFastestUrl(regions.flat());
      try {
        return await join(url);
      } catch (error) {
        regions = regions.filter((urls) => !urls.includes(url));
        // No region can join a call whose home is cut off or has no etcd.
        const isRegional = error instanceof RondeError && error.code === "unavailable" && !error.cause;
        if (!isRegional || regions.length === 0) throw error;
      }
    }
  }

  /** Returns nothing if no region answers. */
  findNearestUrl(): Promise<string | undefined> {
    return selectFastestUrl(this.regions.flat()).catch(() => undefined);
  }
}
