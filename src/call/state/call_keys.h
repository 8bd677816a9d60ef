#pragma once

// The keys and values of calls in the metadata store:
//
//   heads/<call_id>                      CallHead
//   settings/<call_id>                   CallSettings, until they expire; the head can have a patch
//   sessions/<call_id>/<participant_id>  SessionRecord
//   sessions/<...>/dialog                its dialog's ciphertext, which a claim leaves as it is
//   sessions/<call_id>/dial-<dial_id>    DialRecord, which is read with the sessions
//   sessions/<call_id>/stream-<id>       LiveStreamRecord, likewise
//   sessions/<call_id>/events-<sequence> OutboxEntry, likewise; see `RouteEvents`
//   outbox/<shard>/<call_id>/<sequence>  OutboxEntry, until webhook delivery deletes it
//   meters/<call_id>/<number>            the head's UsageMeter; a closed one, until the totals have it
//   active/<call_id>                     the controller, while `CallHead::IsActive`
//   created/<call_id>                    empty, while the settings have a `creation_time`
//
// The last two are indexes, and change in the transaction that changes what they index.

#include "base/io/metadata_store.h"
#include "base/record_format.h"
#include "call/state/call_changes.h"

namespace ronde {

inline constexpr std::string_view kCallHeadPrefix = "/ronde/calls/heads/";
inline constexpr std::string_view kCallSettingsPrefix = "/ronde/calls/settings/";
inline constexpr std::string_view kOutboxPrefix = "/ronde/calls/outbox/";
inline constexpr std::string_view kActiveCallPrefix = "/ronde/calls/active/";
inline constexpr std::string_view kCreatedCallPrefix = "/ronde/calls/created/";

using CallHeadFormat = RecordFormat<CallHead, 1>;
using CallSettingsFormat = RecordFormat<CallSettings, 1>;
// Of settings that are incomplete without `CallHead::settings_patch`.
inline constexpr uint8_t kBaseSettingsVersion = 2;
using BaseSettingsFormat = RecordFormat<CallSettings, kBaseSettingsVersion>;
using SessionFormat = RecordFormat<SessionRecord, 1>;
using DialFormat = RecordFormat<DialRecord, 1>;
using LiveStreamFormat = RecordFormat<LiveStreamRecord, 1>;
using OutboxFormat = RecordFormat<OutboxEntry, 1>;
using UsageMeterFormat = RecordFormat<UsageMeter, 1>;
using ActiveCallFormat = RecordFormat<NodeIdentity, 1>;

// `prefix` is one of the above.
std::string GetCallKey(std::string_view prefix, const CallId& call_id);
std::string GetSessionPrefix(const CallId& call_id);
std::string GetDialPrefix(const CallId& call_id);
std::string GetDialKey(const CallId& call_id, ParticipantId dial_id);
std::string GetLiveStreamPrefix(const CallId& call_id);
std::string GetLiveStreamKey(const CallId& call_id, LiveStreamId stream_id);
// The calls' hashes spread them over this many shards, which have two hexadecimal digits.
inline constexpr int kOutboxShardCount = 256;
std::string GetOutboxShardPrefix(int shard);
std::string GetOutboxPrefix(const CallId& call_id);
// The keys of a call sort by `sequence`.
std::string GetOutboxKey(const CallId& call_id, uint64_t sequence);
std::string GetMeterPrefix(std::string_view tenant);
std::string GetMeterKey(const CallId& call_id, uint64_t meter_number);
CallId GetCallOfMeter(std::string_view key);

// Exceeds each sequence number that a call has used up to `epoch`, also before its head was deleted, because
// a transaction uses fewer than 1,024.
inline uint64_t GetMinSequence(Epoch epoch) { return ToInteger(epoch) << 10; }
// Exceeds the numbers that the call has used in another cell, whose revisions are unrelated.
inline uint64_t GetMinSequence(WallTime now) {
  return static_cast<uint64_t>(now.time_since_epoch().count()) << 8;
}

// Returns the writes that turn the stored `record` into the result of `changes`, without events and records
// of recordings.
std::vector<MetadataWrite> CreateCallWrites(const CallId& call_id, const CallRecord& record,
                                            const CallChanges& changes);

// Whether replacing the participant's session in `record` with `session` writes or deletes its dialog key.
bool ChangesDialogKey(const CallRecord& record, ParticipantId participant_id,
                      const std::optional<SessionRecord>& session);
// Adds an entry under the session prefix to `record`. Call it in the order of the keys.
Status DecodeSessionEntry(const MetadataEntry& entry, CallRecord& record);

// Whether the head in `entry` has not been written since the restore that began `generation`.
bool IsHeadFromBackup(const MetadataEntry& entry, uint32_t generation);

// Reads a call's head and its settings.
std::vector<MetadataRange> CreateCallReads(const CallId& call_id);
// Returns a record without sessions. `response` starts with the results of `CreateCallReads`.
Result<CallRecord> DecodeCallReads(const MetadataResponse& response);
// Likewise, with the head of another cell's copy.
Result<CallRecord> DecodeCallReads(const MetadataResponse& response, CallHead head);

}  // namespace ronde
