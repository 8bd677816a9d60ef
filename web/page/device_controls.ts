import type { LocalParticipant, Room, SourceKind } from "../sdk/src/index.js";
import { getElement, reportFailure, setPressed, showText } from "./dom.js";

const SOURCE_KINDS = ["microphone", "camera", "screen"] as const;
const DEVICE_KINDS = { microphone: "audioinput", camera: "videoinput" } as const;
const METHOD_NAMES = {
  microphone: "setMicrophoneEnabled",
  camera: "setCameraEnabled",
  screen: "setScreenShareEnabled",
} as const;
const PROPERTY_NAMES = {
  microphone: "isMicrophoneEnabled",
  camera: "isCameraEnabled",
  screen: "isScreenShareEnabled",
} as const;

type DeviceKind = keyof typeof DEVICE_KINDS;

/** What the user last chose for a device. */
interface DeviceChoice {
  isEnabled: boolean;
  /** Empty for the default device. */
  deviceId: string;
}

// Storage throws if the user has blocked it, and the choices then last until a reload.
function saveChoice(storageName: "sessionStorage" | "localStorage", kind: DeviceKind, choice: DeviceChoice) {
  try {
    window[storageName].setItem(kind, JSON.stringify(choice));
  } catch (error) {
    console.warn(`cannot save the choice of the ${kind}: ${(error as Error).message}`);
  }
}

/** A new tab starts with the last choice of any tab. From then on, other tabs do not affect it. */
function loadChoice(kind: DeviceKind): DeviceChoice {
  const choice = { isEnabled: true, deviceId: "" };
  try {
    Object.assign(choice, JSON.parse(sessionStorage.getItem(kind) ?? localStorage.getItem(kind) ?? "{}"));
  } catch (error) {
    console.warn(`cannot load the choice of the ${kind}: ${(error as Error).message}`);
  }
  saveChoice("sessionStorage", kind, choice);
  return choice;
}

const choices = { microphone: loadChoice("microphone"), camera: loadChoice("camera") };

function updateChoice(kind: DeviceKind, change: Partial<DeviceChoice>): void {
  Object.assign(choices[kind], change);
  saveChoice("sessionStorage", kind, choices[kind]);
  saveChoice("localStorage", kind, choices[kind]);
}

/** Replaces a browser's error by what the user can do about it. */
function explainDeviceError(kind: SourceKind, error: Error): Error {
  const advice: Record<string, string> = {
    NotAllowedError:
      kind === "screen"
        ? "sharing was cancelled, or the system's privacy settings forbid this browser to record the screen."
        : `access is blocked. Allow the ${kind} with the icon beside the address bar, and in the system's privacy settings. Then press the ${kind} button.`,
    NotFoundError: `none was found. Connect one, and press the ${kind} button.`,
    NotReadableError: `another program may be using it. Close that one, and press the ${kind} button.`,
  };
  return new Error(advice[error.name] ?? error.message);
}

/** The buttons and menus of the microphone, the camera and the screen share. A reload keeps the choices. */
export class DeviceControls {
  private readonly local: LocalParticipant;
  /** The latest request of each source, while its device opens. */
  private readonly pendingRequests = new Map<SourceKind, symbol>();
  /** The sources whose mute has ended since the last change of a source. */
  private readonly unmutedKinds = new Set<SourceKind>();
  /** Likewise, those whose permission has changed. */
  private readonly grantedKinds = new Set<SourceKind>();
  private readonly withdrawnKinds = new Set<SourceKind>();

  /** `scheduleUpdate` leads to a call of `update`. */
  constructor(
    room: Room,
    private readonly signal: AbortSignal,
    private readonly scheduleUpdate: () => void,
  ) {
    this.local = room.localParticipant;
    for (const kind of ["microphone", "camera"] as const) {
      const select = getElement<HTMLSelectElement>(`${kind}-device`);
      getElement(kind).onclick = () => this.changeChoice(kind, { isEnabled: !this.isEnabledOrOpening(kind) });
      select.onchange = () =>
        this.changeChoice(kind, { isEnabled: this.isEnabledOrOpening(kind), deviceId: select.value });
    }
    getElement("screen").onclick = () => this.setEnabled("screen", !this.isEnabledOrOpening("screen"));
    getElement("screen").hidden = !navigator.mediaDevices?.getDisplayMedia;
    navigator.mediaDevices?.addEventListener("devicechange", () => void this.listDevices(), { signal });
    let permittedKinds = new Set(SOURCE_KINDS.filter((kind) => this.local.canPublishSource(kind)));
    room.on("participantUpdated", (participant) => {
      if (participant !== this.local) return;
      const previousKinds = permittedKinds;
      permittedKinds = new Set(SOURCE_KINDS.filter((kind) => this.local.canPublishSource(kind)));
      for (const kind of SOURCE_KINDS) {
        const isPermitted = permittedKinds.has(kind);
        if (isPermitted === previousKinds.has(kind)) continue;
        (isPermitted ? this.grantedKinds : this.withdrawnKinds).add(kind);
        (isPermitted ? this.withdrawnKinds : this.grantedKinds).delete(kind);
        this.pendingRequests.delete(kind);
        // Only the user turns a device on after this, also after a reload.
        if (kind !== "screen") updateChoice(kind, { isEnabled: false });
      }
      if (permittedKinds.size > previousKinds.size) void this.listDevices();
    });
    room.on("serverMuteChanged", (kind, isMuted) => {
      if (!isMuted) return void this.unmutedKinds.add(kind);
      this.unmutedKinds.delete(kind);
      this.pendingRequests.delete(kind);
      if (kind !== "screen") updateChoice(kind, { isEnabled: false });
    });
  }

  async startPreview(): Promise<void> {
    const kinds = (["microphone", "camera"] as const).filter((kind) => this.local.canPublishSource(kind));
    if (kinds.length === 0) return;
    await Promise.all(kinds.map((kind) => this.applyChoice(kind)));
    await this.listDevices();
  }

  update(): void {
    for (const kind of SOURCE_KINDS) {
      setPressed(kind, this.isEnabledOrOpening(kind));
      getElement<HTMLButtonElement>(kind).disabled =
        this.local.mutedKinds.has(kind) || !this.local.canPublishSource(kind);
    }
    const [muted, unmuted, granted, withdrawn] = [
      this.local.mutedKinds,
      this.unmutedKinds,
      this.grantedKinds,
      this.withdrawnKinds,
    ].map((kinds) => SOURCE_KINDS.filter((kind) => kinds.has(kind)).join(" and "));
    const sentences = [
      muted && `The host has muted your ${muted}.`,
      unmuted && `You can turn on your ${unmuted} again.`,
      granted && `The host lets you turn on your ${granted}.`,
      withdrawn && `The host has turned off your ${withdrawn}.`,
    ];
    showText("mutes", sentences.join(" ").trim());
  }

  private isEnabledOrOpening(kind: SourceKind): boolean {
    return this.pendingRequests.has(kind) || this.local[PROPERTY_NAMES[kind]];
  }

  private async changeChoice(kind: DeviceKind, change: Partial<DeviceChoice>): Promise<void> {
    updateChoice(kind, change);
    await this.applyChoice(kind);
    // A browser names the devices only after the first one was opened.
    await this.listDevices();
  }

  private applyChoice(kind: DeviceKind): Promise<void> {
    const { isEnabled, deviceId } = choices[kind];
    return this.setEnabled(kind, isEnabled, deviceId ? { deviceId: { exact: deviceId } } : {});
  }

  private async setEnabled(kind: SourceKind, isEnabled: boolean, constraints?: MediaTrackConstraints) {
    const request = Symbol();
    const isLatestRequest = () => this.pendingRequests.get(kind) === request && !this.signal.aborted;
    if (isEnabled) this.pendingRequests.set(kind, request);
    else this.pendingRequests.delete(kind);
    for (const kinds of [this.unmutedKinds, this.grantedKinds, this.withdrawnKinds]) kinds.clear();
    this.scheduleUpdate();
    const operation = this.local[METHOD_NAMES[kind]](isEnabled, constraints).catch((error: Error) => {
      if (!isLatestRequest()) return;
      // The chosen device is unplugged.
      if (error.name !== "OverconstrainedError") throw error;
      return this.local[METHOD_NAMES[kind]](isEnabled, {});
    });
    await reportFailure(
      `Cannot use the ${kind}`,
      operation.catch((error: Error) => Promise.reject(explainDeviceError(kind, error))),
    );
    if (isLatestRequest()) this.pendingRequests.delete(kind);
    this.scheduleUpdate();
  }

  private async listDevices(): Promise<void> {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    for (const kind of ["microphone", "camera"] as const) {
      const options = devices
        .filter(
          (device) => device.kind === DEVICE_KINDS[kind] && device.label && device.deviceId !== "default",
        )
        .map(
          ({ label, deviceId }) => new Option(label, deviceId, false, deviceId === choices[kind].deviceId),
        );
      getElement(`${kind}-device`).replaceChildren(new Option("Default", ""), ...options);
    }
  }
}
