#pragma once

#include <deque>
#include <memory>

#include "call/protocol/call_settings.h"
#include "call/protocol/data_message.h"

namespace ronde {

// Consecutive messages of a DataLog that share their settings.
struct DataBatch {
  // Only the fields that decide who waits and who may subscribe.
  CallSettings settings;
  // Each with its age.
  std::vector<std::pair<TimeDelta, DataMessage>> messages;

  RONDE_SERIALIZE(settings, messages)
};

// From the controller to an edge that may have missed a DataDelivery.
struct DataLogDelivery {
  static constexpr MessageType kType{"call.data_log_delivery", DataDelivery::kType.channel};

  CallId call_id;
  std::vector<DataBatch> batches;

  RONDE_SERIALIZE(call_id, batches)
};

// A call's recent data messages in their order, for participants who resume. The controller and each edge
// keep one, and exchange them when an edge starts to report to a controller.
class DataLog {
 public:
  static constexpr TimeDelta kMaxAge = 30s;
  // A connection can get the whole log in one burst, which must stay below the limit of its unsent messages.
  static constexpr size_t kMaxByteCount = 512 << 10;

  struct Entry {
    DataMessage message;
    // At the time of the message. See `DataBatch::settings`.
    std::shared_ptr<const CallSettings> settings;
    Timestamp time;
    // False if the message came from another log, so that it can precede the joins that this node knows.
    bool is_live = false;
  };

  // Returns the entries of another node's `batches`.
  static std::vector<Entry> ReadBatches(std::vector<DataBatch> batches, Timestamp now);
  Entry CreateLiveEntry(DataMessage message, const CallSettings& settings, Timestamp now);
  // Ignores a message whose number does not exceed the last one of its sequencer.
  void AddEntry(Entry entry);
  void RemoveExpiredEntries(Timestamp now);

  // An entry keeps its index.
  uint64_t GetBeginIndex() const { return begin_index_; }
  uint64_t GetEndIndex() const { return begin_index_ + entries_.size(); }
  const Entry& GetEntry(uint64_t index) const { return entries_[index - begin_index_].first; }
  // Returns the entries from `first_index` on.
  std::vector<DataBatch> CreateBatches(Timestamp now, uint64_t first_index = 0) const;

 private:
  void RemoveFirstEntry();

  // Each with its share of `byte_count_`.
  std::deque<std::pair<Entry, size_t>> entries_;
  uint64_t begin_index_ = 0;
  size_t byte_count_ = 0;
  std::shared_ptr<const CallSettings> live_settings_;
  // Sequencers and their last numbers, the most recently added last.
  std::vector<std::pair<uint64_t, uint64_t>> last_numbers_;
};

// Whether `participant`, with `access`, is among those for whom `message` is meant.
bool IsDataRecipient(const DataMessage& message, const Participant& participant,
                     const ParticipantAccess& access);

}  // namespace ronde
