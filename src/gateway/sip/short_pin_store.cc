#include "gateway/sip/short_pin_store.h"

#include <fmt/ranges.h>

#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"
#include "base/record_format.h"
#include "recording/catalog/catalog_format.h"

namespace ronde {
namespace {

constexpr std::string_view kKeyPrefix = "/ronde/sip-pins/v1/";
// Each new PIN checks this many keys that follow its random key, and as many of the lowest, which follow few
// others. A PIN has up to three keys, so about a tenth of the stored ones has expired.
constexpr int kSweptKeyCount = 32;
constexpr size_t kSweepReadCount = 2;
// All attempts collide only if most PINs of that length are in use.
constexpr int kMaxAttemptCount = 8;
// A lookup is repeated after each concurrent wrong PIN in the cluster.
constexpr int kMaxLookupAttemptCount = 20;
constexpr size_t kMaxLookupCount = 1000;
// No node repeats the issue of a PIN after this time.
constexpr TimeDelta kMaxTombstoneLifetime = kMaxBackupAge;

Error CreateBusyError() { return {ErrorCode::kUnavailable, "too many PINs are being checked: try again"}; }

struct ShortPinRecord {
  CallId call_id;
  WallTime expiry_time;

  RONDE_SERIALIZE(call_id, expiry_time)
};
using ShortPinFormat = RecordFormat<ShortPinRecord, 1>;

// The answer to a request with an idempotency key. It begins like a ShortPinRecord, so the same sweep deletes
// it.
struct PinRequestRecord {
  CallId call_id;
  WallTime expiry_time;
  Bytes seed;

  RONDE_SERIALIZE(call_id, expiry_time, seed)
};
using PinRequestFormat = RecordFormat<PinRequestRecord, 1>;

auto ComputeMac(std::string_view purpose, ByteView input, std::string_view token_key) {
  return ComputeHmacSha256(AsBytes(token_key), AsBytes(fmt::format("sip {} {}", purpose, AsText(input))));
}

std::string FormatKey(ByteView mac) {
  return fmt::format("{}{:02x}", kKeyPrefix, fmt::join(mac.first(16), ""));
}

std::string ComputeKey(std::string_view pin, std::string_view token_key) {
  return FormatKey(ComputeMac("short pin", AsBytes(pin), token_key));
}

// This key prevents a repetition of the issue. The issue itself writes it, so it exists also after a
// revocation that only deletes `pin_key` and reaches no log, as on a node of 0.2.0.
std::string GetTombstoneKey(const std::string& pin_key) { return pin_key + "/revoked"; }

// The value is a ShortPinRecord without a call, so the same sweep deletes it.
MetadataWrite CreateTombstoneWrite(const std::string& pin_key, WallTime expiry_time) {
  return {GetTombstoneKey(pin_key), ShortPinFormat::Encode({"", expiry_time})};
}

std::string ComputeRequestKey(const PinRequest& request, std::string_view token_key) {
  return FormatKey(ComputeMac("pin request", Serialize(request), token_key));
}

std::string DerivePin(ByteView seed, size_t digit_count, std::string_view token_key) {
  return fmt::format("{:019}", LoadBigEndian<uint64_t>(ComputeMac("pin seed", seed, token_key).data()) >> 1)
      .substr(19 - digit_count);
}

}  // namespace

ShortPinStore::ShortPinStore(Scheduler& scheduler, MetadataStore& metadata_store, KeyRing token_key,
                             uint32_t cluster_generation, ChangeHandler on_change, KeyRestorer restore_keys)
    : scheduler_(scheduler),
      metadata_store_(metadata_store),
      token_key_(std::move(token_key)),
      cluster_generation_(cluster_generation),
      on_change_(std::move(on_change)),
      restore_keys_(std::move(restore_keys)) {}

void ShortPinStore::ExecuteAfterRestore(std::vector<std::string> keys, MetadataTransaction transaction,
                                        std::function<void(Error)> on_restore_error,
                                        MetadataStore::Callback callback) {
  restore_keys_(std::move(keys), guard_.Bind([this, transaction = std::move(transaction),
                                              on_restore_error = std::move(on_restore_error),
                                              callback = std::move(callback)](const Status& status) {
    if (!status) return on_restore_error(status.GetError());
    metadata_store_.ExecuteTransaction(transaction, callback);
  }));
}

void ShortPinStore::IssuePin(const PinRequest& request, WallTime expiry_time,
                             std::function<void(Result<IssuedPin>)> callback) {
  StorePin(request, expiry_time, 0, {}, std::move(callback));
}

void ShortPinStore::StorePin(const PinRequest& request, WallTime expiry_time, int attempt_index,
                             std::map<std::string, Revision> expired_revisions,
                             std::function<void(Result<IssuedPin>)> callback) {
  if (attempt_index == kMaxAttemptCount)
    return callback(Error{ErrorCode::kResourceExhausted,
                          fmt::format("too many PINs with digit_count={} are in use", request.digit_count)});
  const std::string current_key(token_key_.GetCurrentKey());
  const Bytes seed = GenerateSecureBytes(16);
  const std::string pin = DerivePin(seed, request.digit_count, current_key);
  const std::string key = ComputeKey(pin, current_key);
  MetadataTransaction transaction{.writes = {{key, ShortPinFormat::Encode({request.call_id, expiry_time})}},
                                  .reads = {{std::string(kKeyPrefix), true, key, kSweptKeyCount},
                                            {std::string(kKeyPrefix), true, "", kSweptKeyCount}}};
  transaction.writes.push_back(CreateTombstoneWrite(key, expiry_time));
  if (!request.idempotency_key.empty())
    transaction.writes.push_back({ComputeRequestKey(request, current_key),
                                  PinRequestFormat::Encode({request.call_id, expiry_time, seed})});
  const PinChange change{{.conditions = {{key}, {GetTombstoneKey(key)}}, .writes = transaction.writes},
                         expiry_time};
  transaction.conditions = {{GetTombstoneKey(key)}};
  std::map<std::string, std::string> token_keys_by_request_key;
  for (const std::string& token_key : token_key_.GetAcceptedKeys()) {
    transaction.conditions.push_back({ComputeKey(pin, token_key)});
    if (request.idempotency_key.empty()) continue;
    const std::string request_key = ComputeRequestKey(request, token_key);
    token_keys_by_request_key[request_key] = token_key;
    transaction.conditions.push_back({request_key, expired_revisions[request_key]});
    transaction.reads.push_back({request_key});
  }
  std::vector<std::string> keys;
  std::ranges::transform(transaction.conditions, std::back_inserter(keys), &MetadataCondition::key);
  const std::function<void(Error)> on_restore_error = callback;
  ExecuteAfterRestore(
      std::move(keys), std::move(transaction), on_restore_error,
      guard_.Bind([=, this, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        // After an unknown outcome, a repeated request can return this PIN.
        if (!response && response.GetError().code != ErrorCode::kResourceExhausted)
          on_change_(change, [](const Status&) {});
        if (!response) return callback(response.GetError());
        for (const auto& entries : std::span(response->reads).first(kSweepReadCount))
          DeleteExpiredPins(entries);
        if (response->conditions_held) {
          // The PIN works also if no disk has it.
          return on_change_(change,
                            guard_.Bind([=](const Status&) { callback(IssuedPin{pin, expiry_time}); }));
        }
        std::map<std::string, Revision> revisions;
        for (const std::vector<MetadataEntry>& entries :
             std::span(response->reads).subspan(kSweepReadCount)) {
          if (entries.empty()) continue;
          const MetadataEntry& entry = entries.front();
          const Result<PinRequestRecord> record = PinRequestFormat::Decode(entry.value, entry.key);
          if (!record) return callback(record.GetError());
          if (record->expiry_time > scheduler_.GetWallTime())
            return callback(IssuedPin{
                DerivePin(record->seed, request.digit_count, token_keys_by_request_key.at(entry.key)),
                record->expiry_time});
          revisions[entry.key] = entry.revision;
        }
        StorePin(request, expiry_time, attempt_index + 1, std::move(revisions), callback);
      }));
}

void ShortPinStore::DeleteExpiredPins(std::span<const MetadataEntry> entries) {
  MetadataTransaction transaction;
  for (const MetadataEntry& entry : entries) {
    const Result<ShortPinRecord> record = ShortPinFormat::Decode(entry.value, entry.key);
    if (!record || record->expiry_time > scheduler_.GetWallTime()) continue;
    transaction.conditions.push_back({entry.key, entry.revision});
    transaction.writes.push_back({entry.key});
  }
  if (!transaction.writes.empty())
    metadata_store_.ExecuteTransaction(std::move(transaction), [](const Result<MetadataResponse>&) {});
}

// The first transaction reads the limit. The second reads the PIN, and counts it as wrong if it is absent. It
// applies only if the limit is unchanged, so concurrent guesses cannot pass it, and right PINs write nothing.
void ShortPinStore::FindCall(std::string_view pin, std::string_view client_key, int wrong_pins_per_minute,
                             std::function<void(Result<CallId>)> callback) {
  Lookup lookup{
      .limit = {wrong_pins_per_minute, client_key, token_key_.GetCurrentKey(), scheduler_.GetWallTime()},
      .callback = std::move(callback),
      .remaining_attempt_count = kMaxLookupAttemptCount};
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    lookup.pin_keys.push_back(ComputeKey(pin, token_key));
  if (lookups_.size() == kMaxLookupCount) return lookup.callback(CreateBusyError());
  lookups_.push_back(std::move(lookup));
  if (lookups_.size() == 1) ExecuteLookup({});
}

void ShortPinStore::ExecuteLookup(MetadataTransaction transaction) {
  const Lookup& lookup = lookups_.front();
  transaction.reads = lookup.limit.ListReads();
  if (lookup.bucket_revision) {
    for (const std::string& key : lookup.pin_keys) {
      transaction.conditions.push_back({key});
      transaction.reads.push_back({key});
    }
  }
  const auto handle_response = [this](const Result<MetadataResponse>& response) {
    HandleLookupResponse(response);
  };
  ExecuteAfterRestore(lookup.bucket_revision ? lookup.pin_keys : std::vector<std::string>(),
                      std::move(transaction), handle_response, guard_.Bind(handle_response));
}

void ShortPinStore::HandleLookupResponse(const Result<MetadataResponse>& response) {
  if (!response) {
    // The others would each wait for the same timeout.
    for (const Lookup& lookup : std::exchange(lookups_, {}))
      lookup.callback(Error{ErrorCode::kUnavailable, response.GetError().message});
    return;
  }
  Lookup& lookup = lookups_.front();
  const Revision revision = PinGuessLimit::GetBucketRevision(response->reads);
  if (lookup.bucket_revision && (response->conditions_held || revision == lookup.bucket_revision))
    return FinishLookup(DecodeCall(std::span(response->reads).last(lookup.pin_keys.size())));
  Result<MetadataTransaction> debit = lookup.limit.CreateDebit(response->reads);
  if (!debit) return FinishLookup(debit.GetError());
  if (lookup.remaining_attempt_count-- == 0) return FinishLookup(CreateBusyError());
  lookup.bucket_revision = revision;
  ExecuteLookup(*std::move(debit));
}

void ShortPinStore::FinishLookup(const Result<CallId>& result) {
  const auto callback = std::move(lookups_.front().callback);
  lookups_.pop_front();
  if (!lookups_.empty()) ExecuteLookup({});
  callback(result);
}

Result<CallId> ShortPinStore::DecodeCall(std::span<const std::vector<MetadataEntry>> reads) const {
  for (const std::vector<MetadataEntry>& entries : reads) {
    if (entries.empty()) continue;
    const Result<ShortPinRecord> record = ShortPinFormat::Decode(entries.front().value, entries.front().key);
    if (!record) return record.GetError();
    if (record->expiry_time > scheduler_.GetWallTime()) return record->call_id;
  }
  return Error{ErrorCode::kNotFound, "the PIN is wrong or has expired"};
}

void ShortPinStore::RevokePin(std::string_view pin, std::function<void(Status)> callback) {
  std::vector<std::string> pin_keys;
  MetadataTransaction transaction;
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    transaction.reads.push_back({pin_keys.emplace_back(ComputeKey(pin, token_key))});
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, pin_keys, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(response.GetError());
        WallTime expiry_time = scheduler_.GetWallTime() + kMaxTombstoneLifetime;
        for (const std::vector<MetadataEntry>& entries : response->reads) {
          if (entries.empty()) continue;
          const Result<ShortPinRecord> record =
              ShortPinFormat::Decode(entries.front().value, entries.front().key);
          if (record) expiry_time = std::min(expiry_time, record->expiry_time);
        }
        StoreRevocation(pin_keys, expiry_time, callback);
      }));
}

void ShortPinStore::StoreRevocation(const std::vector<std::string>& pin_keys, WallTime expiry_time,
                                    std::function<void(Status)> callback) {
  MetadataTransaction deletion;
  for (const std::string& key : pin_keys) deletion.writes.push_back({key});
  MetadataTransaction revocation = deletion;
  for (const std::string& key : pin_keys) revocation.writes.push_back(CreateTombstoneWrite(key, expiry_time));
  const auto finish = [=, this, callback = std::move(callback)](bool has_tombstone,
                                                                const Result<MetadataResponse>& response) {
    on_change_({revocation, expiry_time, has_tombstone},
               guard_.Bind([callback, response](const Status& status) {
                 callback(response ? status : Status(response.GetError()));
               }));
  };
  const auto delete_keys = [this, deletion, finish] {
    metadata_store_.ExecuteTransaction(deletion, guard_.Bind(std::bind_front(finish, false)));
  };
  // No node repeats an issue before the first restore.
  if (cluster_generation_ == 0) return delete_keys();
  metadata_store_.ExecuteTransaction(
      revocation, guard_.Bind([delete_keys, finish](const Result<MetadataResponse>& response) {
        // A full store accepts only deletions.
        if (!response && response.GetError().code == ErrorCode::kResourceExhausted) return delete_keys();
        finish(response.IsOk(), response);
      }));
}

}  // namespace ronde
