import type { RemoteParticipant, RemoteVideoTrack, Room } from "../sdk/src/index.js";
import { getElement } from "./dom.js";
import { formatRemoteName } from "./names.js";
import { Tile, type TileContent } from "./tile.js";
import { layOutCameras, layOutPair, layOutSpeaker } from "./tile_layout.js";
import { TilePager } from "./tile_pager.js";

// Of remote tiles, besides the main one.
const PAGE_SIZES: Record<string, number> = { grid: 8, speaker: 4, main: 1 };
const LOW_BANDWIDTH_HEIGHT = 180;

/** Shows the participants of a room in the layout that the user has selected. */
export class TileView {
  private readonly container = getElement("tiles");
  private readonly layoutSelect = getElement<HTMLSelectElement>("layout");
  private readonly pager = new TilePager(() => this.update());
  private readonly tilesByKey = new Map<string, Tile>();
  private lateTracks: RemoteVideoTrack[] = [];
  private lastRemoteSpeakerId: number | undefined;
  /** The newest share, or the one that the user has enlarged. */
  private selectedScreen: RemoteVideoTrack | undefined;

  constructor(
    private readonly room: Room,
    private readonly localName: string,
    private readonly signal: AbortSignal,
  ) {
    const resizeObserver = new ResizeObserver(() => this.update());
    resizeObserver.observe(this.container);
    signal.addEventListener("abort", () => {
      resizeObserver.disconnect();
      this.removeTilesExcept([]);
    });
    this.layoutSelect.onchange = () => this.update();
    room.on("trackPublished", (track) => track.source === "screen" && (this.selectedScreen = track));
    room.on("lateTilesChanged", (tracks) => {
      this.lateTracks = tracks;
      this.update();
    });
  }

  update(): void {
    const { room, container } = this;
    if (this.signal.aborted) return;
    if (room.activeSpeaker && room.activeSpeaker !== room.localParticipant)
      this.lastRemoteSpeakerId = room.activeSpeaker.id;
    const screens = room.listTracksBySpeaker().filter((track) => track.source === "screen");
    screens.sort(
      (first, second) => Number(second === this.selectedScreen) - Number(first === this.selectedScreen),
    );
    const hasMainTile =
      screens.length > 0 || room.pinnedParticipants.some(({ id }) => id !== room.localParticipant.id);
    const layout = hasMainTile && this.layoutSelect.value === "grid" ? "speaker" : this.layoutSelect.value;
    const contents =
      layout === "composite"
        ? this.pager.selectPage([this.describeComposite()], 1, 0)
        : this.listRemoteTiles(layout, screens);
    if (room.localParticipant.canPublish || contents.length === 0) contents.push(this.describeLocalCamera());

    for (const track of room.listTracksBySpeaker()) {
      const isShown = contents.some((content) => content.track === track);
      track.setRequestedHeight(layout === "main" && isShown ? LOW_BANDWIDTH_HEIGHT : undefined);
    }

    const area = { left: 0, top: 0, width: container.clientWidth, height: container.clientHeight };
    // A floating tile would cover a name in the composite.
    const isPair = layout !== "composite" && contents.length === 2 && contents[1]!.isLocal === true;
    const layOut = layout !== "grid" && contents.length > 1 ? layOutSpeaker : layOutCameras;
    const rectangles = isPair ? layOutPair(area) : layOut(contents.length, area);
    this.removeTilesExcept(contents);
    contents.forEach((content, index) =>
      this.getTile(content.key).update(content, rectangles[index]!, isPair && index === 1),
    );
  }

  /** `screens` has the main one first. */
  private listRemoteTiles(layout: string, screens: RemoteVideoTrack[]): TileContent[] {
    const { room } = this;
    const participants = [...room.remoteParticipants.values()];
    const speaker = participants.find(
      ({ id, camera, isMicrophoneEnabled }) =>
        id === this.lastRemoteSpeakerId && (camera || (isMicrophoneEnabled && layout !== "main")),
    );
    const cameraOwners = room
      .listTracksBySpeaker()
      .map((track) => (track.source === "camera" ? track.participant : undefined));
    const pinned = room.pinnedParticipants.map(({ identity }) => room.remoteParticipants.get(identity));
    const ranking = [...new Set([...pinned, speaker, ...cameraOwners, ...participants])].filter(
      (participant) => participant !== undefined,
    );
    const screenTiles = screens.map((track, index) => this.describeScreen(track, index === 0));
    const cameraTiles = ranking.map((participant) => this.describeCamera(participant));
    const mainTiles =
      screens.length > 0 ? screenTiles.splice(0, 1) : cameraTiles.splice(0, layout === "speaker" ? 1 : 0);
    const unlistedCount = Math.max(0, room.participantCount - 1 - participants.length);
    const page = this.pager.selectPage([...screenTiles, ...cameraTiles], PAGE_SIZES[layout]!, unlistedCount);
    // Cameras keep their order of joining, so that tiles do not move with each change of the speaker.
    const getJoinIndex = ({ key }: TileContent) => participants.findIndex(({ id }) => `${id}` === key);
    return [...mainTiles, ...page.sort((first, second) => getJoinIndex(first) - getJoinIndex(second))];
  }

  private describeScreen(track: RemoteVideoTrack, isMain: boolean): TileContent {
    const name = track.participant?.name ?? "";
    const selectScreen = () => {
      this.selectedScreen = track;
      this.update();
    };
    return {
      key: track.id,
      name,
      caption: formatRemoteName(name),
      captionSuffix: " (screen)",
      track,
      delivery: track.delivery,
      notice: this.lateTracks.includes(track) ? "This picture is outdated" : undefined,
      isScreen: true,
      onSelected: isMain ? undefined : selectScreen,
    };
  }

  private describeCamera(participant: RemoteParticipant): TileContent {
    const { id, name, camera } = participant;
    const isMuted = !participant.isMicrophoneEnabled;
    const isSpeaking = participant === this.room.activeSpeaker && !isMuted;
    return {
      key: `${id}`,
      name,
      caption: formatRemoteName(name),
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
    const status = local.isScreenShareEnabled ? "Sharing your screen" : isAlone ? "Waiting for others" : "";
    const [errorKind] = this.room.localTrackErrors.keys();
    return {
      key: "local",
      name: this.localName,
      caption: "You",
      track: local.isCameraEnabled ? local.camera : undefined,
      notice: errorKind ? `Rooms and recordings cannot show your ${errorKind}` : status,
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
      isComposite: true,
      track,
      delivery: track.delivery,
      notice: lateNames && `Late: ${lateNames}`,
    };
  }

  private removeTilesExcept(contents: TileContent[]): void {
    for (const [key, tile] of this.tilesByKey) {
      if (contents.some((content) => content.key === key)) continue;
      tile.remove();
      this.tilesByKey.delete(key);
    }
  }

  private getTile(key: string): Tile {
    const tile = this.tilesByKey.get(key) ?? new Tile();
    if (!tile.element.isConnected) this.container.append(tile.element);
    this.tilesByKey.set(key, tile);
    return tile;
  }
}
