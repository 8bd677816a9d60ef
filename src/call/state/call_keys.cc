#include "call/state/call_keys.h"

#include <fmt/format.h>

#include <charconv>

#include "base/hash.h"
#include "base/tenant.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

// It sorts directly after its session's key.
constexpr std::string_view kDialogSuffix = "/dialog";
constexpr std::string_view kDialNamePrefix = "dial-";
constexpr std::string_view kMeterPrefix = "/ronde/calls/meters/";
constexpr std::string_view kLiveStreamNamePrefix = "stream-";
constexpr std::string_view kEventNamePrefix = "events-";

std::string_view GetCiphertext(const SessionRecord* session) {
  return session != nullptr && session->dialog ? std::string_view(session->dialog->ciphertext) : "";
}

}  // namespace

std::string GetCallKey(std::string_view prefix, const CallId& call_id) {
  return fmt::format("{}{}", prefix, call_id);
}

std::string GetSessionPrefix(const CallId& call_id) {
  return fmt::format("/ronde/calls/sessions/{}/", call_id);
}

std::string GetDialPrefix(const CallId& call_id) {
  return fmt::format("{}{}", GetSessionPrefix(call_id), kDialNamePrefix);
}

std::string GetDialKey(const CallId& call_id, ParticipantId dial_id) {
  return fmt::format("{}{:x}", GetDialPrefix(call_id), ToInteger(dial_id));
}

std::string GetLiveStreamPrefix(const CallId& call_id) {
  return fmt::format("{}{}", GetSessionPrefix(call_id), kLiveStreamNamePrefix);
}

std::string GetLiveStreamKey(const CallId& call_id, LiveStreamId stream_id) {
  return fmt::format("{}{:x}", GetLiveStreamPrefix(call_id), ToInteger(stream_id));
}

std::string GetOutboxShardPrefix(int shard) { return fmt::format("{}{:02x}/", kOutboxPrefix, shard); }

std::string GetOutboxPrefix(const CallId& call_id) {
  const auto shard = static_cast<int>(ComputeHash(AsBytes(call_id)) % kOutboxShardCount);
  return fmt::format("{}{}/", GetOutboxShardPrefix(shard), call_id);
}

std::string GetOutboxKey(const CallId& call_id, uint64_t sequence) {
  return fmt::format("{}{:016x}", GetOutboxPrefix(call_id), sequence);
}

std::string GetMeterPrefix(std::string_view tenant) {
  return GetCallKey(kMeterPrefix, GetTenantPrefix(tenant));
}

std::string GetMeterKey(const CallId& call_id, uint64_t meter_number) {
  return fmt::format("{}{}/{:016x}", kMeterPrefix, call_id, meter_number);
}

CallId GetCallOfMeter(std::string_view key) {
  return CallId(key.substr(kMeterPrefix.size(), key.rfind('/') - kMeterPrefix.size()));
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
  if (head.meter && head.meter != record.head.meter)
    writes.push_back({GetMeterKey(call_id, head.meter->number), UsageMeterFormat::Encode(*head.meter)});
  for (const UsageMeter& meter : changes.closed_meters)
    writes.push_back({GetMeterKey(call_id, meter.number), UsageMeterFormat::Encode(meter)});
  if (const std::optional<CallSettings>& settings = changes.settings) {
    if (!head.settings_patch) {
      add_write(kCallSettingsPrefix, settings->expiry_time.has_value(),
                CallSettingsFormat::Encode(*settings));
    } else if (!record.head.settings_patch ||
               record.head.settings_patch->base_version != head.settings_patch->base_version) {
      add_write(kCallSettingsPrefix, true, BaseSettingsFormat::Encode(*settings));
    }
    if (settings->creation_time.has_value() != record.settings.creation_time.has_value())
      add_write(kCreatedCallPrefix, settings->creation_time.has_value(), "");
  }
  for (const auto& [participant_id, session] : changes.sessions) {
    const std::string key = fmt::format("{}{:x}", GetSessionPrefix(call_id), ToInteger(participant_id));
    std::optional<SessionRecord> stored = session;
    std::optional<std::string> ciphertext;
    if (stored && stored->dialog) ciphertext = std::exchange(stored->dialog->ciphertext, {});
    writes.push_back({key, stored ? std::optional(SessionFormat::Encode(*stored)) : std::nullopt});
    if (ChangesDialogKey(record, participant_id, session))
      writes.push_back({fmt::format("{}{}", key, kDialogSuffix), std::move(ciphertext)});
  }
  for (const auto& [id, dial] : changes.dials)
    writes.push_back(
        {GetDialKey(call_id, id), dial ? std::optional(DialFormat::Encode(*dial)) : std::nullopt});
  for (const auto& [id, stream] : changes.live_streams)
    writes.push_back({GetLiveStreamKey(call_id, id),
                      stream ? std::optional(LiveStreamFormat::Encode(*stream)) : std::nullopt});
  for (const auto& [sequence, value] : changes.event_entries)
    writes.push_back(
        {fmt::format("{}{}{:016x}", GetSessionPrefix(call_id), kEventNamePrefix, sequence), value});
  return writes;
}

bool ChangesDialogKey(const CallRecord& record, ParticipantId participant_id,
                      const std::optional<SessionRecord>& session) {
  return GetCiphertext(record.FindSession(participant_id)) != GetCiphertext(session ? &*session : nullptr);
}

Status DecodeSessionEntry(const MetadataEntry& entry, CallRecord& record) {
  const std::string_view name = std::string_view(entry.key).substr(entry.key.rfind('/') + 1);
  if (name.starts_with(kLiveStreamNamePrefix)) {
    const Result<LiveStreamRecord> stream = LiveStreamFormat::Decode(entry.value, entry.key);
    if (!stream) return stream.GetError();
    record.live_streams[stream->id] = *stream;
    return kOk;
  }
  if (name.starts_with(kEventNamePrefix)) {
    uint64_t sequence = 0;
    std::from_chars(name.data() + kEventNamePrefix.size(), name.data() + name.size(), sequence, 16);
    record.event_entries[sequence] = entry.value;
    return kOk;
  }
  if (name.starts_with(kDialNamePrefix)) {
    const Result<DialRecord> dial = DialFormat::Decode(entry.value, entry.key);
    if (!dial) return dial.GetError();
    record.dials[dial->id] = *dial;
    return kOk;
  }
  if (!entry.key.ends_with(kDialogSuffix)) {
    const Result<SessionRecord> session = SessionFormat::Decode(entry.value, entry.key);
    if (!session) return session.GetError();
    record.SetSession(session->id, *session);
    return kOk;
  }
  const std::string_view session_key(entry.key.data(), entry.key.size() - kDialogSuffix.size());
  const std::string_view id_text = session_key.substr(session_key.rfind('/') + 1);
  uint64_t id = 0;
  std::from_chars(id_text.begin(), id_text.end(), id, 16);
  const SessionRecord* stored = record.FindSession(ParticipantId{id});
  if (stored == nullptr || !stored->dialog)
    return Error{ErrorCode::kDataCorrupted, fmt::format("key={} has no session with a dialog", entry.key)};
  SessionRecord session = *stored;
  session.dialog->ciphertext = entry.value;
  record.SetSession(session.id, session);
  return kOk;
}

bool IsHeadFromBackup(const MetadataEntry& entry, uint32_t generation) {
  const Result<CallHead> head = CallHeadFormat::Decode(entry.value, entry.key);
  return head && GetGeneration(head->controller.incarnation) < generation;
}

std::vector<MetadataRange> CreateCallReads(const CallId& call_id) {
  return {{.key = GetCallKey(kCallHeadPrefix, call_id)}, {.key = GetCallKey(kCallSettingsPrefix, call_id)}};
}

Result<CallRecord> DecodeCallReads(const MetadataResponse& response) {
  if (response.reads.at(0).empty()) return DecodeCallReads(response, CallHead());
  const MetadataEntry& entry = response.reads[0].front();
  Result<CallHead> head = CallHeadFormat::Decode(entry.value, entry.key);
  if (!head) return head.GetError();
  return DecodeCallReads(response, *std::move(head));
}

Result<CallRecord> DecodeCallReads(const MetadataResponse& response, CallHead head) {
  CallRecord record;
  record.head = std::move(head);
  record.settings.version = record.head.settings_version;
  for (const MetadataEntry& entry : response.reads.at(1)) {
    const bool is_base = entry.value.starts_with(static_cast<char>(kBaseSettingsVersion));
    Result<CallSettings> settings = is_base ? BaseSettingsFormat::Decode(entry.value, entry.key)
                                            : CallSettingsFormat::Decode(entry.value, entry.key);
    if (!settings) return settings.GetError();
    record.settings = *std::move(settings);
    const std::optional<SettingsPatch>& patch = record.head.settings_patch;
    if (patch && patch->base_version <= record.settings.version &&
        record.settings.version < patch->excerpt.version)
      patch->ApplyTo(record.settings);
    if (is_base && record.settings.version < record.head.settings_version) {
      return Error{ErrorCode::kDataCorrupted,
                   fmt::format("key={} has version={}, and the head has no patch up to version={}", entry.key,
                               ToInteger(record.settings.version), ToInteger(record.head.settings_version))};
    }
  }
  return record;
}

}  // namespace ronde
