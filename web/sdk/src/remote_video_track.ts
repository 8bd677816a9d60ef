import type { DeliveryMode, DeliveryReason, Subscription } from "./protocol.js";
import type { RemoteParticipant } from "./remote_participant.js";
import { VideoTrack } from "./video_track.js";

// Requests use only these heights, so that resizing an element changes few of them.
const HEIGHTS = [180, 360, 720, 1080];
// A picture that is enlarged this much looks as sharp as the next layer, which has three times the bitrate.
const MAX_ENLARGEMENT = 1.25;
const MAX_PIXEL_RATIO = 2;
const FRAME_RATE = 30;
const ELEMENT_EVENTS = ["resize", "enterpictureinpicture", "leavepictureinpicture"];

/** What the node sends for a track, and why. */
export interface Delivery {
  mode: DeliveryMode;
  reason: DeliveryReason;
  requestedHeight: number;
  /** Zero, like `frameRate`, if no video is sent. */
  height: number;
  frameRate: number;
}

/** Returns the number of picture lines that `element` displays. */
function measureHeight(element: HTMLVideoElement): number {
  const { width, height } = element.getBoundingClientRect();
  if (width === 0 || height === 0) return 0;
  const heightAtFullWidth = width * (element.videoHeight / element.videoWidth || 9 / 16);
  const fit = getComputedStyle(element).objectFit === "cover" ? Math.max : Math.min;
  return fit(height, heightAtFullWidth) * Math.min(devicePixelRatio, MAX_PIXEL_RATIO);
}

/** Another participant's camera or screen, or the composite. It is received only while an element shows it. */
export class RemoteVideoTrack extends VideoTrack {
  /** Undefined while the track is not subscribed. */
  delivery: Delivery | undefined;
  private readonly offscreenElements = new WeakSet<Element>();
  private readonly resizeObserver = new ResizeObserver(() => this.onDemandChanged());
  private readonly intersectionObserver = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries)
      this.offscreenElements[isIntersecting ? "delete" : "add"](target);
    this.onDemandChanged();
  });
  private fixedHeight: number | undefined;

  /** @internal */
  constructor(
    /** The name of the source in the signalling protocol. */
    readonly id: string,
    readonly source: "camera" | "screen" | "composite",
    readonly participant: RemoteParticipant | undefined,
    private readonly onDemandChanged: () => void,
  ) {
    super();
  }

  override attach(optionalElement?: HTMLVideoElement): HTMLVideoElement {
    const element = super.attach(optionalElement);
    this.resizeObserver.observe(element);
    this.intersectionObserver.observe(element);
    for (const name of ELEMENT_EVENTS) element.addEventListener(name, this.onDemandChanged);
    this.onDemandChanged();
    return element;
  }

  override detach(optionalElement?: HTMLVideoElement): HTMLVideoElement[] {
    const elements = super.detach(optionalElement);
    for (const element of elements) {
      this.resizeObserver.unobserve(element);
      this.intersectionObserver.unobserve(element);
      this.offscreenElements.delete(element);
      for (const name of ELEMENT_EVENTS) element.removeEventListener(name, this.onDemandChanged);
    }
    this.onDemandChanged();
    return elements;
  }

  /** Asks for `height` lines whatever the elements show: 0 stops the video, and undefined adapts again. */
  setRequestedHeight(height: number | undefined): void {
    this.fixedHeight = height === undefined ? undefined : Math.min(Math.ceil(height), HEIGHTS.at(-1)!);
    this.onDemandChanged();
  }

  /** @internal */
  getSubscription(): Subscription | undefined {
    const displayedHeight = Math.max(
      0,
      ...[...this.elements].map((element) => this.getDisplayedHeight(element)),
    );
    const fittingHeight =
      HEIGHTS.find((height) => height * MAX_ENLARGEMENT >= displayedHeight) ?? HEIGHTS.at(-1)!;
    const height = this.fixedHeight ?? (displayedHeight > 0 ? fittingHeight : 0);
    return height > 0 ? { source: this.id, height, frame_rate: FRAME_RATE } : undefined;
  }

  private getDisplayedHeight(element: HTMLVideoElement): number {
    if (document.pictureInPictureElement === element) return HEIGHTS[1]!;
    const isHidden =
      document.hidden ||
      this.offscreenElements.has(element) ||
      getComputedStyle(element).visibility === "hidden";
    return isHidden ? 0 : measureHeight(element);
  }
}
