import type { RemoteParticipant, RemoteVideoTrack, Room } from "../sdk/src/index.js";
import { getElement } from "./dom.js";
import { Tile, type TileContent } from "./tile.js";
import { layOutCameras, layOutPair, layOutSpeaker } from "./tile_layout.js";

// Without the user's own tile.
const MAX_GRID_TILES = 8;
const MAX_SPEAKER_TILES = 5;
const LOW_BANDWIDTH_HEIGHT = 180;

/** Shows the participants of a room in the layout that the user has selected. */
export class TileView {
  private readonly container = getElement("tiles");
  private readonly layoutSelect = getElement<HTMLSelectElement>("layout");
  private readonly tilesByKey = new Map<string, Tile>();
  private lateTracks: RemoteVideoTrack[] = [];
  private lastRemoteSpeakerId: number | undefined;

  constructor(private readonly room: Room) {
    new ResizeObserver(() => this.update()).observe(this.container);
    this.layoutSelect.onchange = () => this.update();
    room.on("lateTilesChanged", (tracks) => {
      this.lateTracks = tracks;
      this.update();
    });
  }

  update(): void {
    const { room, container } = this;
    if (room.activeSpeaker && room.activeSpeaker !== room.localParticipant)
      this.lastRemoteSpeakerId = room.activeSpeaker.id;
    const screen = room.listTracksBySpeaker().find((track) => track.source === "screen");
    const layout = screen && this.layoutSelect.value === "grid" ? "speaker" : this.layoutSelect.value;
    const contents = [
      ...(layout === "composite" ? [this.describeComposite()] : this.listRemoteTiles(layout, screen)),
      this.describeLocalCamera(),
    ];

    for (const track of room.listTracksBySpeaker()) {
      const isShown = contents[0]?.track === track;
      track.setRequestedHeight(layout === "main" && isShown ? LOW_BANDWIDTH_HEIGHT : undefined);
    }

    const area = { left: 0, top: 0, width: container.clientWidth, height: container.clientHeight };
    const isPair = contents.length === 2;
    const layOut = layout === "speaker" && contents.length > 2 ? layOutSpeaker : layOutCameras;
    const rectangles = isPair ? layOutPair(area) : layOut(contents.length, area);
    for (const [key, tile] of this.tilesByKey) {
      if (contents.some((content) => content.key === key)) continue;
      tile.remove();
      this.tilesByKey.delete(key);
    }
    contents.forEach((content, index) =>
      this.getTile(content.key).update(content, rectangles[index]!, isPair && index === 1),
    );
  }

  private listRemoteTiles(layout: string, screen: RemoteVideoTrack | undefined): TileContent[] {
    const participants = [...this.room.remoteParticipants.values()];
    const speaker = participants.find(({ id }) => id === this.lastRemoteSpeakerId);
    const publishers = this.room.listTracksBySpeaker().map((track) => track.participant);
    const ranking = [...new Set([speaker, ...publishers, ...participants])].filter(
      (participant) => participant !== undefined,
    );
    if (layout === "main")
      return screen
        ? [describeScreen(screen)]
        : [...ranking.filter(({ camera }) => camera), ...ranking]
            .slice(0, 1)
            .map((participant) => this.describeCamera(participant));
    const maxCount = layout === "grid" ? MAX_GRID_TILES : MAX_SPEAKER_TILES - (screen ? 1 : 0);
    const main = layout === "speaker" && !screen ? ranking.slice(0, 1) : [];
    // The others keep their order of joining, so that tiles do not move with each change of the speaker.
    const others = ranking.slice(main.length, maxCount);
    const cameras = [...main, ...participants.filter((participant) => others.includes(participant))];
    return [
      ...(screen ? [describeScreen(screen)] : []),
      ...cameras.map((participant) => this.describeCamera(participant)),
    ];
  }

  private describeCamera(participant: RemoteParticipant): TileContent {
    const { id, name, camera } = participant;
    const isMuted = !participant.isMicrophoneEnabled;
    const isSpeaking = participant === this.room.activeSpeaker && !isMuted;
    return {
      key: `${id}`,
      name,
      caption: name,
      track: camera,
      delivery: camera?.delivery,
      isMuted,
      isSpeaking,
    };
  }

  private describeLocalCamera(): TileContent {
    const local = this.room.localParticipant;
    const isMuted = !local.isMicrophoneEnabled;
    const isAlone = this.room.participantCount === 1;
    return {
      key: "local",
      name: local.name || "You",
      caption: "You",
      track: local.isCameraEnabled ? local.camera : undefined,
      notice: local.isScreenShareEnabled ? "Sharing your screen" : isAlone ? "Waiting for others" : "",
      isLocal: true,
      isMuted,
      isSpeaking: local === this.room.activeSpeaker && !isMuted,
    };
  }

  private describeComposite(): TileContent {
    const track = this.room.composite;
    const lateNames = this.lateTracks.map(({ participant }) => participant?.name).join(", ");
    return {
      key: track.id,
      name: "",
      caption: "Composite",
      track,
      delivery: track.delivery,
      notice: lateNames && `Late: ${lateNames}`,
    };
  }

  private getTile(key: string): Tile {
    const tile = this.tilesByKey.get(key) ?? new Tile();
    if (!tile.element.isConnected) this.container.append(tile.element);
    this.tilesByKey.set(key, tile);
    return tile;
  }
}

function describeScreen(track: RemoteVideoTrack): TileContent {
  const name = track.participant?.name ?? "";
  return {
    key: track.id,
    name,
    caption: `${name} (screen)`,
    track,
    delivery: track.delivery,
    isScreen: true,
  };
}
