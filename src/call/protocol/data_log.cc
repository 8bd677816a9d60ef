#include "call/protocol/data_log.h"

#include <algorithm>

#include "base/serialization.h"

namespace ronde {
namespace {

// The JSON that surrounds a message's fields.
constexpr size_t kEntryOverheadSize = 192;
constexpr size_t kMaxSequencerCount = 64;

CallSettings SelectAccessFields(const CallSettings& settings) {
  CallSettings excerpt{.version = settings.version, .admission_sequence = settings.admission_sequence};
  for (const auto& [identity, access] : settings.overrides) {
    if (access.is_waiting || access.permissions != PermissionChange())
      excerpt.overrides[identity] = {.permissions = access.permissions, .is_waiting = access.is_waiting};
  }
  return excerpt;
}

}  // namespace

std::vector<DataLog::Entry> DataLog::ReadBatches(std::vector<DataBatch> batches, Timestamp now) {
  std::vector<Entry> entries;
  for (DataBatch& batch : batches) {
    const auto settings = std::make_shared<const CallSettings>(std::move(batch.settings));
    for (auto& [age, message] : batch.messages)
      entries.push_back({std::move(message), settings, now - std::clamp(age, TimeDelta(), kMaxAge)});
  }
  return entries;
}

DataLog::Entry DataLog::CreateLiveEntry(DataMessage message, const CallSettings& settings, Timestamp now) {
  if (!live_settings_ || live_settings_->version != settings.version)
    live_settings_ = std::make_shared<const CallSettings>(SelectAccessFields(settings));
  return {std::move(message), live_settings_, now, /*is_live=*/true};
}

void DataLog::AddEntry(Entry entry) {
  const DataMessage& message = entry.message;
  const auto last =
      std::ranges::find(last_numbers_, message.sequencer, &std::pair<uint64_t, uint64_t>::first);
  if (last != last_numbers_.end()) {
    if (message.sequence_number <= last->second) return;
    last->second = message.sequence_number;
  } else {
    if (last_numbers_.size() == kMaxSequencerCount) last_numbers_.erase(last_numbers_.begin());
    last_numbers_.emplace_back(message.sequencer, message.sequence_number);
  }
  size_t byte_count = Serialize(message).size() + kEntryOverheadSize;
  if (entries_.empty() || entries_.back().first.settings != entry.settings)
    byte_count += Serialize(*entry.settings).size();
  byte_count_ += byte_count;
  entries_.emplace_back(std::move(entry), byte_count);
  while (byte_count_ > kMaxByteCount && entries_.size() > 1) RemoveFirstEntry();
}

void DataLog::RemoveExpiredEntries(Timestamp now) {
  while (!entries_.empty() && now - entries_.front().first.time >= kMaxAge) RemoveFirstEntry();
}

void DataLog::RemoveFirstEntry() {
  byte_count_ -= entries_.front().second;
  entries_.pop_front();
  ++begin_index_;
}

std::vector<DataBatch> DataLog::CreateBatches(Timestamp now, uint64_t first_index) const {
  std::vector<DataBatch> batches;
  const CallSettings* settings = nullptr;
  for (uint64_t index = std::max(first_index, begin_index_); index < GetEndIndex(); ++index) {
    const Entry& entry = GetEntry(index);
    if (std::exchange(settings, entry.settings.get()) != entry.settings.get())
      batches.push_back({*entry.settings});
    batches.back().messages.emplace_back(now - entry.time, entry.message);
  }
  return batches;
}

bool IsDataRecipient(const DataMessage& message, const Participant& participant,
                     const ParticipantAccess& access) {
  const bool is_addressed =
      message.recipients.empty() || std::ranges::count(message.recipients, participant.identity) > 0;
  return is_addressed && !access.is_waiting && participant.id != message.sender_id &&
         // Captions reveal what is said.
         (!message.server_message_id || access.Allows(Permission::kSubscribe));
}

}  // namespace ronde
