#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cluster/membership/message.h"
#include "cluster/membership/node_record.h"
#include "media/model/rendition.h"
#include "media/policy/placement.h"

namespace ronde {

// Why a slot is needed. A node gives its part of the failover reserve only to a failover.
using AdmissionClass = AdmissionPriority;

enum class StartOutcome : uint8_t {
  kStarted,         // The rendition runs on the node that answered.
  kOwnedElsewhere,  // Another live node owns it: send further requests to `location.origin`.
  kNoSlot,
  kControlPlaneUnavailable,
};

struct StartRenditionResponse {
  StartOutcome outcome = StartOutcome::kStarted;
  StreamLocation location;  // For kStarted and kOwnedElsewhere.

  RONDE_SERIALIZE(outcome, location)
};

// Starts a rendition, or updates and refreshes a running one. The call's controller repeats it about once a
// second. The answer can take as long as a metadata transaction. A malformed request is kInvalidArgument.
struct StartRenditionRequest {
  static constexpr MessageType kType{"encoding.start_rendition", PriorityChannel::kControl};
  using Response = StartRenditionResponse;

  CallId call_id;
  RenditionKey key;
  AdmissionClass admission_class = AdmissionClass::kComposite;
  CompositeLayout layout = CompositeLayout::kGrid;
  // A composite's tiles, the main one first, or the source of a transcode. May be empty.
  std::vector<VideoSource> tiles;
  CompositeOverlay overlay;
  // The recording that an H.264 composite feeds.
  std::optional<std::string> recording_id;
  // Names the edges that can confirm that the recorded call has participants.
  std::vector<StreamLocation> audio_locations;
  // A request with a lower version than the previous one from the same node only refreshes.
  uint64_t version = 0;
  // Asks for a handover from this location: the answer waits until the inputs are decodable and its node has
  // stopped writing. The request only updates a rendition that is starting or running.
  std::optional<StreamLocation> predecessor;
  // The view in which the sender is the call's controller. A superseded controller gets kStaleEpoch.
  ViewVersion view_version{};
  // An epoch whose owner has answered that it no longer runs the rendition. A stopped epoch never resumes, so
  // its key may be replaced although the owner is registered and could not delete it.
  Epoch stopped_epoch{};
  // The last known location, if its node is revoked. It saves the transaction that would read the owner.
  std::optional<StreamLocation> failed_location;
  // The call asks for this node, so the other nodes may hold its part of the reserve.
  bool is_pinned = false;
  // A recording that lost its node has found no free slot in the cluster, so it may take a provisional one.
  bool may_preempt = false;
  // The recorded meeting may resume, so a request without `recording_id` only suspends the writer.
  bool keeps_writer = false;
  // Added to the cluster generation in the epoch, for a call that has moved here from a lost cell.
  uint32_t generation_offset = 0;
  std::optional<uint64_t> head_id;  // See `StreamLocation`.

  RONDE_SERIALIZE(call_id, key, admission_class, layout, tiles, overlay, recording_id, audio_locations,
                  version, predecessor, view_version, stopped_epoch, failed_location, is_pinned, may_preempt,
                  keeps_writer, generation_offset, head_id)
};

// Applies `request` if the node has the writer of its recording, and fails with kNotFound otherwise. It
// starts nothing, so it needs neither the metadata store nor a sender with authority.
struct ResumeRecordingRequest {
  static constexpr MessageType kType{"encoding.resume_recording", PriorityChannel::kControl};
  using Response = StartRenditionResponse;

  StartRenditionRequest request;

  RONDE_SERIALIZE(request)
};

// From a recorded composite that has neither requests nor input, to its edges. The response is true if the
// edge has participants who are told of that recording.
struct RecordedPresenceRequest {
  static constexpr MessageType kType{"encoding.recorded_presence", PriorityChannel::kControl};
  using Response = bool;

  CallId call_id;
  std::string recording_id;

  RONDE_SERIALIZE(call_id, recording_id)
};

// From an edge to a composite's encoder: a viewer who has seen a later frame of `source` in another composite
// cannot switch to this one. If the tile is still frozen at `capture_time`, it is left out until it resumes.
struct HideFrozenTileMessage {
  static constexpr MessageType kType{"encoding.hide_frozen_tile", PriorityChannel::kControl};

  CallId call_id;
  RenditionKey key;
  SourceId source;
  TimeDelta capture_time{};

  RONDE_SERIALIZE(call_id, key, source, capture_time)
};

// Where a rendition's successor continues.
struct ProducerProgress {
  FramePosition position;                            // Of the last frame.
  std::map<SourceId, FramePosition> tile_positions;  // Of a composite: the newest frame of each source.
  TimeDelta recording_offset{};                      // See `RenditionOutput::GetRecordingOffset`.

  RONDE_SERIALIZE(position, tile_positions, recording_offset)
};

// From a successor to the owner. Stops the rendition if it runs under `epoch`, and answers with the position
// of the last frame, if there was one. After any answer but an error, nothing is written under `epoch`.
struct ReleaseRenditionRequest {
  static constexpr MessageType kType{"encoding.release_rendition", PriorityChannel::kControl};
  using Response = std::optional<ProducerProgress>;

  CallId call_id;
  RenditionKey key;
  Epoch epoch{};

  RONDE_SERIALIZE(call_id, key, epoch)
};

// Frees the slot, finishes the recording and releases the ownership. Succeeds if nothing is running.
struct StopRenditionRequest {
  static constexpr MessageType kType{"encoding.stop_rendition", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  RenditionKey key;
  ViewVersion view_version{};
  // The recorded meeting may resume, so the writer is suspended until the metadata store answers.
  bool keeps_writer = false;

  RONDE_SERIALIZE(call_id, key, view_version, keeps_writer)
};

}  // namespace ronde
