import type { LocalParticipant, SourceKind } from "../sdk/src/index.js";
import { getElement, reportFailure } from "./dom.js";

const DEVICE_KINDS = { microphone: "audioinput", camera: "videoinput" } as const;

/** The buttons and menus of the microphone, the camera and the screen share. */
export class DeviceControls {
  private readonly constraintsByKind: { [Kind in SourceKind]?: MediaTrackConstraints } = {};

  constructor(private readonly local: LocalParticipant) {
    for (const kind of ["microphone", "camera", "screen"] as const) {
      const button = getElement(kind);
      button.onclick = () => this.setEnabled(kind, button.getAttribute("aria-pressed") !== "true");
      if (kind === "screen") continue;
      const select = getElement<HTMLSelectElement>(`${kind}-device`);
      select.onchange = () => {
        this.constraintsByKind[kind] = select.value ? { deviceId: { exact: select.value } } : {};
        if (button.getAttribute("aria-pressed") === "true") void this.setEnabled(kind, true);
      };
    }
    getElement("screen").hidden = !navigator.mediaDevices?.getDisplayMedia;
    navigator.mediaDevices?.addEventListener("devicechange", () => void this.listDevices());
  }

  async startPreview(): Promise<void> {
    await Promise.all([this.setEnabled("microphone", true), this.setEnabled("camera", true)]);
    await this.listDevices();
  }

  private setEnabled(kind: SourceKind, isEnabled: boolean): Promise<unknown> {
    const method = (
      {
        microphone: "setMicrophoneEnabled",
        camera: "setCameraEnabled",
        screen: "setScreenShareEnabled",
      } as const
    )[kind];
    return reportFailure(
      `Cannot use the ${kind}`,
      this.local[method](isEnabled, this.constraintsByKind[kind]),
    );
  }

  private async listDevices(): Promise<void> {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    for (const [kind, deviceKind] of Object.entries(DEVICE_KINDS)) {
      const select = getElement<HTMLSelectElement>(`${kind}-device`);
      const options = devices
        .filter((device) => device.kind === deviceKind && device.label && device.deviceId !== "default")
        .map(({ label, deviceId }) => new Option(label, deviceId, false, deviceId === select.value));
      select.replaceChildren(new Option("Default", ""), ...options);
    }
  }
}
