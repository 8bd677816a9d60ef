import type { LocalParticipant, SourceKind } from "../sdk/src/index.js";
import { getElement, reportFailure } from "./dom.js";

const DEVICE_KINDS = { microphone: "audioinput", camera: "videoinput" } as const;
const METHOD_NAMES = {
  microphone: "setMicrophoneEnabled",
  camera: "setCameraEnabled",
  screen: "setScreenShareEnabled",
} as const;

type DeviceKind = keyof typeof DEVICE_KINDS;

/** What the user last chose for a device. */
interface DeviceChoice {
  isEnabled: boolean;
  /** Empty for the default device. */
  deviceId: string;
}

// Storage throws if the user has blocked it, and the page then works with the defaults.
function loadChoice(kind: DeviceKind): DeviceChoice {
  const defaults = { isEnabled: true, deviceId: "" };
  try {
    return { ...defaults, ...(JSON.parse(localStorage.getItem(kind) ?? "{}") as Partial<DeviceChoice>) };
  } catch {
    return defaults;
  }
}

function saveChoice(kind: DeviceKind, choice: DeviceChoice): void {
  try {
    localStorage.setItem(kind, JSON.stringify(choice));
  } catch (error) {
    console.warn(`cannot save the choice of the ${kind}: ${(error as Error).message}`);
  }
}

/** The buttons and menus of the microphone, the camera and the screen share. A reload keeps the choices. */
export class DeviceControls {
  private readonly choices = { microphone: loadChoice("microphone"), camera: loadChoice("camera") };

  constructor(
    private readonly local: LocalParticipant,
    signal: AbortSignal,
  ) {
    for (const kind of ["microphone", "camera"] as const) {
      const button = getElement(kind);
      const select = getElement<HTMLSelectElement>(`${kind}-device`);
      const isPressed = () => button.getAttribute("aria-pressed") === "true";
      button.onclick = () => this.changeChoice(kind, { isEnabled: !isPressed() });
      select.onchange = () => this.changeChoice(kind, { isEnabled: isPressed(), deviceId: select.value });
    }
    getElement("screen").onclick = () => this.setEnabled("screen", !local.isScreenShareEnabled);
    getElement("screen").hidden = !navigator.mediaDevices?.getDisplayMedia;
    navigator.mediaDevices?.addEventListener("devicechange", () => void this.listDevices(), { signal });
  }

  async startPreview(): Promise<void> {
    await Promise.all([this.applyChoice("microphone"), this.applyChoice("camera")]);
    await this.listDevices();
  }

  private async changeChoice(kind: DeviceKind, change: Partial<DeviceChoice>): Promise<void> {
    saveChoice(kind, Object.assign(this.choices[kind], change));
    await this.applyChoice(kind);
    // A browser names the devices only after the first one was opened.
    await this.listDevices();
  }

  private applyChoice(kind: DeviceKind): Promise<unknown> {
    const { isEnabled, deviceId } = this.choices[kind];
    return this.setEnabled(kind, isEnabled, deviceId ? { deviceId: { exact: deviceId } } : {});
  }

  private setEnabled(
    kind: SourceKind,
    isEnabled: boolean,
    constraints?: MediaTrackConstraints,
  ): Promise<unknown> {
    const operation = this.local[METHOD_NAMES[kind]](isEnabled, constraints).catch((error: Error) => {
      // The chosen device is unplugged.
      if (error.name !== "OverconstrainedError") throw error;
      return this.local[METHOD_NAMES[kind]](isEnabled, {});
    });
    return reportFailure(`Cannot use the ${kind}`, operation);
  }

  private async listDevices(): Promise<void> {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    for (const kind of ["microphone", "camera"] as const) {
      const options = devices
        .filter(
          (device) => device.kind === DEVICE_KINDS[kind] && device.label && device.deviceId !== "default",
        )
        .map(
          ({ label, deviceId }) =>
            new Option(label, deviceId, false, deviceId === this.choices[kind].deviceId),
        );
      getElement(`${kind}-device`).replaceChildren(new Option("Default", ""), ...options);
    }
  }
}
