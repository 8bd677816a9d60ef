import { RondeError } from "./error.js";
import { FrameRepeater } from "./frame_repeater.js";
import {
  CAMERA_FORMAT,
  type LocalSource,
  SCREEN_FORMAT,
  SCREEN_LAYERS,
  selectCameraLayers,
  selectVideoCodec,
  type VideoCodec,
} from "./local_source.js";
import { canPublishSource, convertToPermissions, type Permissions } from "./permissions.js";
import type { SourceKind } from "./protocol.js";
import type { ParticipantInfo } from "./remote_participant.js";
import { type LocalVideoTrack, VideoTrack } from "./video_track.js";

async function openDevice(kind: SourceKind, constraints?: MediaTrackConstraints): Promise<MediaStreamTrack> {
  if (!isSecureContext)
    throw new RondeError("permission_denied", "the page must be served over HTTPS or from this machine");
  const { width, height, frameRate } = SCREEN_FORMAT;
  const stream = await (kind === "screen"
    ? navigator.mediaDevices.getDisplayMedia({
        video: { width: { max: width }, height: { max: height }, frameRate, ...constraints },
      })
    : navigator.mediaDevices.getUserMedia(
        kind === "camera" ? { video: { ...CAMERA_FORMAT, ...constraints } } : { audio: constraints ?? true },
      ));
  return stream.getTracks()[0]!;
}

/** A phone that is rotated keeps its layers. */
function formatUnorientedSize(width: number, height: number): string {
  return `${Math.max(width, height)}x${Math.min(width, height)}`;
}

/** The user's own devices. They work before `connect` too, for a preview. */
export class LocalParticipant implements ParticipantInfo {
  /** Set by `connect`, like `identity`, `name`, `canRecord`, `permissions` and `metadata`. */
  id = 0;
  identity = "";
  name = "";
  canRecord = false;
  permissions: Permissions = convertToPermissions({});
  metadata = "";
  /** The sources that the server API has muted. They cannot be turned on. */
  mutedKinds: ReadonlySet<SourceKind> = new Set();
  readonly camera: LocalVideoTrack = new VideoTrack();
  readonly screen: LocalVideoTrack = new VideoTrack();
  /** @internal */
  readonly sources: Record<SourceKind, LocalSource>;
  // The latest call per source wins, also over an earlier one that still waits for the user's permission.
  private readonly changeCounts = { microphone: 0, camera: 0, screen: 0 };
  private isClosed = false;
  private observedCameraSize: string | undefined;
  private readonly openedTracks = new WeakSet<MediaStreamTrack>();

  /** @internal */
  constructor(
    preferredCodec: VideoCodec,
    private readonly onSourceChanged: (source: LocalSource) => void,
  ) {
    const codec = selectVideoCodec(preferredCodec);
    this.sources = {
      microphone: { kind: "microphone", codec: "opus", layers: [], track: null },
      camera: { kind: "camera", codec, layers: selectCameraLayers(codec, {}), track: null },
      screen: { kind: "screen", codec: "vp8", layers: SCREEN_LAYERS, track: null },
    };
  }

  /** Whether any source is permitted. */
  get canPublish(): boolean {
    return Object.values(this.sources).some(({ kind }) => this.canPublishSource(kind));
  }

  canPublishSource(kind: SourceKind): boolean {
    return canPublishSource(this.permissions, kind);
  }

  /** For a level meter. Null while the microphone is off. */
  get microphoneTrack(): MediaStreamTrack | null {
    return this.sources.microphone.track;
  }

  get isMicrophoneEnabled(): boolean {
    return this.sources.microphone.track !== null;
  }

  get isCameraEnabled(): boolean {
    return this.sources.camera.track !== null;
  }

  get isScreenShareEnabled(): boolean {
    return this.sources.screen.track !== null;
  }

  /** Turning a source off releases its device. With `constraints`, such as `deviceId`, it is opened anew. */
  setMicrophoneEnabled(isEnabled: boolean, constraints?: MediaTrackConstraints): Promise<void> {
    return this.setSourceEnabled("microphone", isEnabled, constraints);
  }

  setCameraEnabled(isEnabled: boolean, constraints?: MediaTrackConstraints): Promise<void> {
    return this.setSourceEnabled("camera", isEnabled, constraints);
  }

  setScreenShareEnabled(isEnabled: boolean, constraints?: MediaTrackConstraints): Promise<void> {
    return this.setSourceEnabled("screen", isEnabled, constraints);
  }

  /** Sends the application's own track, which the SDK never stops, as `kind`. Null turns the source off. */
  publishTrack(kind: SourceKind, track: MediaStreamTrack | null): void {
    if (track && (track.kind === "audio") !== (kind === "microphone"))
      throw new RondeError("invalid_argument", `a track with kind=${track.kind} cannot be the ${kind}`);
    if (track) this.requirePermission(kind);
    ++this.changeCounts[kind];
    const source = this.sources[kind];
    if (track === source.track) return;
    if (source.track && this.openedTracks.has(source.track)) source.track.stop();
    source.track = track;
    track?.addEventListener("ended", () => track === source.track && this.publishTrack(kind, null));
    if (track && kind === "camera") source.layers = selectCameraLayers(source.codec, track.getSettings());
    // Without the hint, a browser reduces the resolution of a canvas or a video element like a camera's.
    if (track && kind === "screen") track.contentHint ||= "detail";
    source.repeater?.stop();
    source.repeater = track && kind === "screen" ? FrameRepeater.createIfNeeded(track) : undefined;
    if (kind !== "microphone") this[kind].setMediaStreamTrack(track);
    this.onSourceChanged(source);
  }

  /**
   * @internal A track has no event for a new size, and a generated one has no size before its first frame. Returns
   * whether the camera's layers have changed, which takes the same new size in two calls.
   */
  updateCameraLayers(): boolean {
    const source = this.sources.camera;
    const { width, height } = source.track?.getSettings() ?? {};
    const previousSize = this.observedCameraSize;
    this.observedCameraSize = width && height ? formatUnorientedSize(width, height) : undefined;
    const largest = source.layers.at(-1)!;
    if (!width || !height || this.observedCameraSize !== previousSize) return false;
    if (this.observedCameraSize === formatUnorientedSize(largest.width, largest.height)) return false;
    // A track's own frame rate can be a momentary measurement.
    source.layers = selectCameraLayers(source.codec, { width, height, frameRate: largest.frame_rate });
    return true;
  }

  /** @internal Releases the devices for good. */
  close(): void {
    this.isClosed = true;
    for (const { kind } of Object.values(this.sources)) this.publishTrack(kind, null);
  }

  private requirePermission(kind: SourceKind): void {
    if (this.isClosed)
      throw new RondeError("unavailable", `cannot turn on the ${kind} in a room with state=disconnected`);
    if (!this.canPublishSource(kind))
      throw new RondeError(
        "permission_denied",
        `neither the join token's "can_publish" nor a host permits the ${kind}`,
      );
    if (this.mutedKinds.has(kind))
      throw new RondeError("permission_denied", `the host has muted the ${kind}`);
  }

  private async setSourceEnabled(kind: SourceKind, isEnabled: boolean, constraints?: MediaTrackConstraints) {
    if (!isEnabled) return this.publishTrack(kind, null);
    this.requirePermission(kind);
    if (this.sources[kind].track && !constraints) return;
    const changeCount = ++this.changeCounts[kind];
    const track = await openDevice(kind, constraints);
    this.openedTracks.add(track);
    try {
      // The permission can end while the device opens, and `publishTrack` then throws.
      if (changeCount === this.changeCounts[kind]) this.publishTrack(kind, track);
    } finally {
      if (this.sources[kind].track !== track) track.stop();
    }
  }
}
