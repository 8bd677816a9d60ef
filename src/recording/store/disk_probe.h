#pragma once

#include "base/io/disk.h"
#include "recording/catalog/recording_context.h"

namespace ronde {

// Tells other nodes whether this one's disk accepts segments.
class DiskProbe {
 public:
  DiskProbe(RecordingContext& context, Disk& disk);

  // The outcome of a segment's write, which saves a probe.
  void ReportWrite(const Status& status);

 private:
  Task<Status> WriteProbeFile();

  RecordingContext& context_;
  Disk& disk_;
  Status status_ = kOk;
  Timestamp expiry_time_ = Timestamp::min();
  Registration handler_;
  TaskSet tasks_;
};

// Fails with kResourceExhausted if so many nodes refuse writes that a new recording would not find three. A
// node that does not answer at once counts as writable, since the recording's health reports a wrong guess.
Task<Status> CheckDiskCapacity(RecordingContext& context, RecordingId recording_id);

}  // namespace ronde
