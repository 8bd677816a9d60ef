import type { Layer, SourceKind } from "./protocol";

/** A source that the client declares when it joins. It may get its track later. */
export interface LocalSource {
  readonly kind: SourceKind;
  readonly layers: Layer[];
  track: MediaStreamTrack | null;
}

export const SCREEN_LAYER: Layer = {
  width: 1920,
  height: 1080,
  frame_rate: 5,
  temporal_layers: 1,
  bitrate_kbps: 800,
};

const MIN_LAYER_HEIGHT = 180;

function selectBitrateKbps(height: number): number {
  if (height >= 540) return 1500;
  return height >= 360 ? 500 : 150;
}

/** Returns up to three simulcast layers, smallest first. Browsers drop the layers below about 180p. */
export function selectCameraLayers(track: MediaStreamTrack): Layer[] {
  const { width = 1280, height = 720, frameRate = 30 } = track.getSettings();
  return Object.entries({ q: 4, h: 2, f: 1 })
    .filter(([, divisor]) => divisor === 1 || height / divisor >= MIN_LAYER_HEIGHT)
    .map(([rid, divisor], _, layers) => ({
      ...(layers.length > 1 && { rid }),
      width: Math.floor(width / divisor),
      height: Math.floor(height / divisor),
      frame_rate: Math.min(Math.ceil(frameRate), 30),
      temporal_layers: 3,
      bitrate_kbps: selectBitrateKbps(height / divisor),
    }));
}

export function convertToEncodings(layers: Layer[]): RTCRtpEncodingParameters[] {
  const largestHeight = Math.max(...layers.map((layer) => layer.height));
  return layers.map((layer) => ({
    ...(layer.rid && { rid: layer.rid }),
    scaleResolutionDownBy: Math.round(largestHeight / layer.height),
    maxBitrate: layer.bitrate_kbps * 1000,
    maxFramerate: layer.frame_rate,
    scalabilityMode: `L1T${layer.temporal_layers}`,
  }));
}
