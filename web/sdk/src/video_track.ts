/** Video that plays in any number of elements. The elements stay attached when the underlying track changes. */
export class VideoTrack {
  protected readonly elements = new Set<HTMLVideoElement>();
  private currentTrack: MediaStreamTrack | null = null;

  /** @internal Set from `freeze` until the next `setMediaStreamTrack`. */
  isFrozen = false;

  /** Null while there is no video. */
  get mediaStreamTrack(): MediaStreamTrack | null {
    return this.currentTrack;
  }

  /** Plays the track in `element`, or in a new element, and returns that element. */
  attach(element: HTMLVideoElement = document.createElement("video")): HTMLVideoElement {
    const previousTrack = tracksByElement.get(element);
    if (previousTrack === this) return element;
    previousTrack?.detach(element);
    tracksByElement.set(element, this);
    this.elements.add(element);
    element.autoplay = element.muted = element.playsInline = true;
    this.updateElement(element);
    return element;
  }

  /** Stops playing in `element`, or in all elements, and returns the detached elements. */
  detach(element?: HTMLVideoElement): HTMLVideoElement[] {
    const detachedElements = [...this.elements].filter((attached) => attached === (element ?? attached));
    for (const detached of detachedElements) {
      this.elements.delete(detached);
      tracksByElement.delete(detached);
      detached.srcObject = null;
    }
    return detachedElements;
  }

  /** @internal Keeps the last picture. An element would turn black when its track ends. */
  freeze(): void {
    this.isFrozen = this.currentTrack !== null;
    if (this.isFrozen) for (const element of this.elements) element.pause();
  }

  /** @internal */
  setMediaStreamTrack(track: MediaStreamTrack | null): void {
    this.isFrozen = false;
    if (track === this.currentTrack) return;
    this.currentTrack = track;
    for (const element of this.elements) this.updateElement(element);
  }

  private updateElement(element: HTMLVideoElement): void {
    element.srcObject = this.currentTrack && new MediaStream([this.currentTrack]);
  }
}

export type LocalVideoTrack = VideoTrack;

const tracksByElement = new WeakMap<HTMLVideoElement, VideoTrack>();
