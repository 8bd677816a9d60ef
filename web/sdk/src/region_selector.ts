import { RondeError } from "./error.js";
import { SignallingConnection } from "./signalling_connection.js";

const PROBE_TIMEOUT_MS = 2000;
// Up to twice as long, at random.
const MIN_RETURN_PROBE_INTERVAL_MS = 1000;
// From a region's first answer to the next probe. A move freezes a phone's video, which must not extend the
// recovery of a region that has just returned.
const RETURN_DELAY_MS = 3000;

/**
 * Returns the first of the signalling URLs to complete a WebSocket handshake. That takes at least two round
 * trips, so a difference in distance counts several times.
 */
export async function selectFastestUrl(urls: string[], onFailure?: (url: string) => void): Promise<string> {
  const probes = urls.map(async (url) => {
    try {
      (await SignallingConnection.connect([url], PROBE_TIMEOUT_MS)).close();
    } catch (error) {
      onFailure?.(url);
      throw error;
    }
    return url;
  });
  return Promise.any(probes).catch(() => {
    throw new RondeError("unavailable", `cannot connect to ${urls.join(" or ")}`);
  });
}

/** Chooses the nearest region of a deployment that has not refused this client. */
export class RegionSelector {
  /** Of the client's session. */
  private region: string[] | undefined;
  /** Those that have not answered. They are probed until they do. */
  private readonly unavailableRegions = new Set<string[]>();
  /** The one of them that answered the last probe first. */
  private answeringRegion: string[] | undefined;
  private returnTimer: number | undefined;
  private isStopped = false;

  /**
   * `regions` has the signalling URLs of each region. `onNearerUrl` is called repeatedly while a nearer region than
   * that of the session is available again.
   */
  constructor(
    private readonly regions: string[][],
    private readonly onNearerUrl: (url: string) => void,
  ) {}

  /** Call for each session. A node's URL that no region lists is of the previous session's region. */
  handleSession(url: string): void {
    const region = this.findRegion(url) ?? this.region;
    if (this.region && this.region !== region) this.unavailableRegions.add(this.region);
    this.region = region;
    this.scheduleReturnProbe();
  }

  stop(): void {
    this.isStopped = true;
    clearTimeout(this.returnTimer);
  }

  /** Tries `join` in the regions in order of distance, until one does not refuse it for lack of capacity. */
  async joinNearestRegion<Result>(join: (url: string) => Promise<Result>): Promise<Result> {
    for (let regions = this.regions; ;) {
      const url = await this.selectUrl(regions);
      this.region = this.findRegion(url);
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
    return this.selectUrl(this.regions).catch(() => undefined);
  }

  private findRegion(url: string): string[] | undefined {
    return this.regions.find((urls) => urls.some((other) => new URL(other).href === new URL(url).href));
  }

  private selectUrl(regions: string[][]): Promise<string> {
    const failedUrls = new Set<string>();
    return selectFastestUrl(regions.flat(), (url) => {
      const region = this.findRegion(url)!;
      failedUrls.add(url);
      if (!region.every((other) => failedUrls.has(other))) return;
      this.unavailableRegions.add(region);
      this.scheduleReturnProbe();
    });
  }

  private scheduleReturnProbe(delayMs = MIN_RETURN_PROBE_INTERVAL_MS * (1 + Math.random())): void {
    if (this.unavailableRegions.size === 0) this.answeringRegion = undefined;
    if (this.isStopped || this.returnTimer !== undefined || this.unavailableRegions.size === 0) return;
    this.returnTimer = setTimeout(() => void this.probeUnavailableRegions(), delayMs);
  }

  private async probeUnavailableRegions(): Promise<void> {
    if (this.region) this.unavailableRegions.delete(this.region);
    const returnedUrl = await selectFastestUrl([...this.unavailableRegions].flat()).catch(() => undefined);
    const returnedRegion = returnedUrl === undefined ? undefined : this.findRegion(returnedUrl);
    const isFirstAnswer = returnedRegion !== undefined && returnedRegion !== this.answeringRegion;
    this.answeringRegion = returnedRegion;
    const nearestUrl = returnedUrl && !isFirstAnswer && (await this.findNearestUrl());
    if (nearestUrl && !this.isStopped) {
      if (this.findRegion(nearestUrl) !== this.region) this.onNearerUrl(nearestUrl);
      else this.unavailableRegions.delete(this.findRegion(returnedUrl)!);
    }
    this.returnTimer = undefined;
    this.scheduleReturnProbe(isFirstAnswer ? RETURN_DELAY_MS : undefined);
  }
}
