import { getElement } from "./dom.js";

const UPDATE_INTERVAL_MS = 80;
// The meter is empty at this level.
const MIN_LEVEL_DB = -60;

/** Shows the level of the microphone, so that the user can tell that the right one is selected. */
export class MicrophoneMeter {
  private track: MediaStreamTrack | null = null;
  private stopMeasuring: (() => void) | undefined;

  /** Null stops the measurement. */
  setTrack(track: MediaStreamTrack | null): void {
    if (track === this.track) return;
    this.track = track;
    this.stopMeasuring?.();
    this.stopMeasuring = track ? startMeasuring(track, getElement("microphone-level")) : undefined;
  }
}

function startMeasuring(track: MediaStreamTrack, meter: HTMLMeterElement): () => void {
  const context = new AudioContext();
  const analyser = new AnalyserNode(context, { fftSize: 4096 });
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    meter.value = Math.max(0, 1 - (20 * Math.log10(Math.max(0, ...samples))) / MIN_LEVEL_DB);
  }, UPDATE_INTERVAL_MS);
  return () => {
    clearInterval(timer);
    meter.value = 0;
    void context.close();
  };
}
