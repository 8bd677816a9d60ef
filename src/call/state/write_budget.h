#pragma once

#include "base/io/metadata_store.h"
#include "call/state/call_commands.h"

namespace ronde {

// Whether no limit of rate may refuse `change`.
bool IsRestriction(const ChangeSettings& change);

// Bounds the bytes that one call writes to the metadata store, which keeps each revision for minutes. The
// excess is what the call has written beyond `kRate`. See docs/develop/call-state.md.
class WriteBudget {
 public:
  static constexpr size_t kRate = 128 << 10;  // In bytes per second.
  // From this excess on, changes of large settings are stored as a patch.
  static constexpr size_t kPatchExcess = 1 << 20;
  // From this one, transactions are spaced, so that more commands share each.
  static constexpr size_t kPacingExcess = 8 << 20;
  // From this one, changes of the settings are refused, unless they are restrictions.
  static constexpr size_t kMaxChangeExcess = 12 << 20;
  // From this one, so are joins and starts.
  static constexpr size_t kMaxExcess = 16 << 20;
  // The last three grow by this multiple of the peak size of the call's sessions. A room writes its dialog
  // three times in one join, and all rooms of an event may have to dial twice.
  static constexpr size_t kSessionWriteCount = 8;
  // Assumed for a session besides its dialog.
  static constexpr size_t kSessionSize = 512;

  void AddWrites(const std::vector<MetadataWrite>& writes, Timestamp now);
  size_t GetExcess(Timestamp now) const;
  // The earliest time of the next transaction, unless the last one was full.
  Timestamp GetNextWriteTime() const { return next_write_time_; }
  // Accepts every command that restricts, stops or ends something, and those of the cluster itself.
  Status CheckCommand(const CallRecord& record, const CallCommand& command, Timestamp now);

 private:
  void MeasureSessions(const CallRecord& record, Timestamp now);
  size_t GetSessionAllowance() const { return kSessionWriteCount * peak_session_size_; }

  size_t peak_session_size_ = 0;
  Timestamp next_measurement_time_;
  Timestamp zero_excess_time_;
  Timestamp next_write_time_;
};

}  // namespace ronde
