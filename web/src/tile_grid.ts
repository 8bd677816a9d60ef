import type { CallState, Slot } from "./protocol";

/** A video with a caption. */
export class Tile {
  readonly element = document.createElement("figure");
  private readonly video = document.createElement("video");
  private readonly caption = document.createElement("figcaption");
  private track: MediaStreamTrack | null = null;

  constructor() {
    this.video.autoplay = this.video.muted = this.video.playsInline = true;
    this.element.append(this.video, this.caption);
  }

  update(track: MediaStreamTrack | null, caption: string): void {
    if (track !== this.track) this.video.srcObject = track && new MediaStream([track]);
    this.track = track;
    this.caption.textContent = caption;
  }
}

/** Shows one tile per video slot in use. */
export class TileGrid {
  private readonly tilesByMid = new Map<string, Tile>();

  constructor(private readonly container: HTMLElement) {}

  update(slots: (Slot & { track: MediaStreamTrack })[], call: CallState | undefined): void {
    for (const [mid, tile] of this.tilesByMid) {
      if (slots.some((slot) => slot.mid === mid)) continue;
      tile.element.remove();
      this.tilesByMid.delete(mid);
    }
    for (const slot of slots) {
      const tile = this.tilesByMid.get(slot.mid) ?? this.addTile(slot.mid);
      const publisher = call?.sources.find(({ source }) => source === slot.source);
      const name = publisher?.name || publisher?.identity || "";
      const isServed = slot.mode === "forward" || slot.mode === "transcode";
      tile.update(slot.track, isServed ? name : `${name} (${slot.reason.replaceAll("_", " ")})`);
      tile.element.classList.toggle("main", slot.is_main);
      tile.element.classList.toggle("speaking", slot.source === `${call?.active_speaker}:camera`);
    }
  }

  private addTile(mid: string): Tile {
    const tile = new Tile();
    this.tilesByMid.set(mid, tile);
    this.container.append(tile.element);
    return tile;
  }
}
