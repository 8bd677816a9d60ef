#pragma once

#include <functional>

#include "call/protocol/call_messages.h"

namespace ronde {

// Follows the calls that this node controls.
class CallObserver {
 public:
  virtual ~CallObserver() = default;
  // For each accepted report. `report.participants` has only those who are in the call.
  virtual void HandleReport(const EdgeReport& report, const CallSettings& settings) = 0;
  // For each announced change, also of an empty call.
  virtual void HandleSettings(const CallId& call_id, const CallSettings& settings) = 0;
  // A recording of the call may have started or stopped.
  virtual void HandleRecordingChange(const CallId& call_id) = 0;
  // The recording is no longer being saved, or without `fault`, is being saved again.
  virtual void HandleSaveFault(const RecordingId& recording_id, std::optional<SaveFault> fault) = 0;
  // Calls `callback` at most once: with success, once the event survives the failure of this node.
  virtual void HandleUpload(const RecordingId& recording_id, const UploadedCopy& copy,
                            std::function<void(Status)> callback) = 0;
};

}  // namespace ronde
