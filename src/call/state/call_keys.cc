#include "call/state/call_keys.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace ronde {

std::string GetCallKey(std::string_view prefix, const CallId& call_id) {
  return fmt::format("{}{}", prefix, call_id);
}

std::string GetSessionPrefix(const CallId& call_id) {
  return fmt::format("/ronde/calls/sessions/{}/", call_id);
}

std::string GetOutboxShardPrefix(int shard) { return fmt::format("{}{:02x}/", kOutboxPrefix, shard); }

std::string GetOutboxPrefix(const CallId& call_id) {
  const auto shard = static_cast<int>(ComputeHash(AsBytes(call_id)) % kOutboxShardCount);
  return fmt::format("{}{}/", GetOutboxShardPrefix(shard), call_id);
}

std::string GetOutboxKey(const CallId& call_id, uint64_t sequence) {
  return fmt::format("{}{:016x}", GetOutboxPrefix(call_id), sequence);
}

std::vector<MetadataWrite> CreateCallWrites(const CallId& call_id, const CallRecord& record,
                                            const CallChanges& changes) {
  std::vector<MetadataWrite> writes;
  const auto add_write = [&](std::string_view prefix, bool exists, std::string value) {
    writes.push_back({GetCallKey(prefix, call_id), exists ? std::optional(std::move(value)) : std::nullopt});
  };
  const CallHead& head = changes.head;
  add_write(kCallHeadPrefix, true, CallHeadFormat::Encode(head));
  if (head.IsActive() != record.head.IsActive() ||
      (head.IsActive() && head.controller != record.head.controller))
    add_write(kActiveCallPrefix, head.IsActive(), ActiveCallFormat::Encode(head.controller));
  if (const std::optional<CallSettings>& settings = changes.settings) {
    add_write(kCallSettingsPrefix, settings->expiry_time.has_value(), CallSettingsFormat::Encode(*settings));
    if (settings->creation_time.has_value() != record.settings.creation_time.has_value())
      add_write(kCreatedCallPrefix, settings->creation_time.has_value(), "");
  }
  for (const auto& [participant_id, session] : changes.sessions) {
    writes.push_back({fmt::format("{}{:x}", GetSessionPrefix(call_id), ToInteger(participant_id)),
                      session ? std::optional(SessionFormat::Encode(*session)) : std::nullopt});
  }
  return writes;
}

std::vector<MetadataRange> CreateCallReads(const CallId& call_id) {
  return {{.key = GetCallKey(kCallHeadPrefix, call_id)}, {.key = GetCallKey(kCallSettingsPrefix, call_id)}};
}

Result<CallRecord> DecodeCallReads(const MetadataResponse& response) {
  CallRecord record;
  for (const MetadataEntry& entry : response.reads.at(0)) {
    Result<CallHead> head = CallHeadFormat::Decode(entry.value, entry.key);
    if (!head) return head.GetError();
    record.head = *std::move(head);
  }
  record.settings.version = record.head.settings_version;
  for (const MetadataEntry& entry : response.reads.at(1)) {
    Result<CallSettings> settings = CallSettingsFormat::Decode(entry.value, entry.key);
    if (!settings) return settings.GetError();
    record.settings = *std::move(settings);
  }
  return record;
}

}  // namespace ronde
