import type { RondeError } from "./error.js";
import type { LocalParticipant } from "./local_participant.js";
import type { RecordingFault, SourceKind } from "./protocol.js";
import type { ParticipantInfo, RemoteParticipant } from "./remote_participant.js";
import type { Delivery, RemoteVideoTrack } from "./remote_video_track.js";

export interface RoomEvents {
  participantConnected: [participant: RemoteParticipant];
  participantDisconnected: [participant: RemoteParticipant];
  participantCountChanged: [participantCount: number];
  /** Its `permissions` or its `metadata` have changed. A source that is no longer permitted is turned off. */
  participantUpdated: [participant: RemoteParticipant | LocalParticipant];
  /** The local participant has entered or left the waiting room. */
  waitingChanged: [isWaiting: boolean];
  /** The room is now another call. The devices stay on, and its participants follow as new ones. */
  moved: [callId: string];
  /** A field of `room.moderation` has changed. */
  moderationChanged: [];
  microphoneChanged: [participant: RemoteParticipant];
  trackPublished: [track: RemoteVideoTrack, participant: RemoteParticipant];
  trackUnpublished: [track: RemoteVideoTrack, participant: RemoteParticipant];
  /** Also when the user revokes a device or ends a screen share in the browser. */
  localTrackChanged: [kind: SourceKind, isEnabled: boolean];
  /** Rooms and recordings lack this video because a node cannot decode it, or, with undefined, have it again. */
  localTrackErrorChanged: [kind: SourceKind, cause: string | undefined];
  /** The server API has muted a source, which turns it off, or allows it again, which does not turn it on. */
  serverMuteChanged: [kind: SourceKind, isMuted: boolean];
  activeSpeakerChanged: [speaker: ParticipantInfo | undefined];
  pinnedParticipantsChanged: [participants: ParticipantInfo[]];
  dataReceived: [payload: string, sender: ParticipantInfo, topic: string];
  /** From the server API, such as a caption. No participant can cause it. */
  serverDataReceived: [payload: string, topic: string];
  audioFeedChanged: [hasAudioFeed: boolean];
  recordingChanged: [isRecording: boolean];
  streamingChanged: [isStreaming: boolean];
  /** The recording is not being saved, or, with undefined, is again. */
  recordingFaultChanged: [fault: RecordingFault | undefined];
  /** Any change of `track.delivery`. */
  deliveryChanged: [track: RemoteVideoTrack];
  /** The track gets less than it asked for, because of the downlink or the encoder budget. */
  trackDowngraded: [track: RemoteVideoTrack, delivery: Delivery];
  /** The track gets no video. Its request stays queued. */
  trackRefused: [track: RemoteVideoTrack, delivery: Delivery];
  /** The tracks that are frozen in the composite, and forwarded screens whose picture is outdated. */
  lateTilesChanged: [tracks: RemoteVideoTrack[]];
  /** The browser refuses to play sound until `startAudio` is called from a click. */
  audioPlaybackBlocked: [];
  /** Any change of `room.isMediaConnected`. */
  mediaConnectionChanged: [isConnected: boolean];
  /** `connect` waits for the cluster's control plane, and tries again by itself. */
  joinDelayed: [error: RondeError];
  reconnecting: [];
  reconnected: [];
  /** `error` is undefined after `disconnect`. */
  disconnected: [error: RondeError | undefined];
}
