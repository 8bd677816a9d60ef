#pragma once

// What a call's controller is told about the call's recording. A node that is not the controller refuses
// each.

#include "cluster/membership/message.h"
#include "recording/model/meeting_status.h"

namespace ronde {

struct RecordingChangeNotice {
  static constexpr MessageType kType{"call.recording_change", Lane::kControl};
  using Response = MeetingStatus;

  RecordingChange change;
  RONDE_SERIALIZE(change)
};

struct WriterStatusMessage {
  static constexpr MessageType kType{"call.writer_status", Lane::kControl};

  WriterStatus status;
  RONDE_SERIALIZE(status)
};

// The response means that the webhook can no longer be lost, or that webhooks are off.
struct UploadNotice {
  static constexpr MessageType kType{"call.upload_notice", Lane::kControl};
  using Response = std::monostate;

  RecordingId recording_id;
  UploadedCopy copy;
  RONDE_SERIALIZE(recording_id, copy)
};

}  // namespace ronde
