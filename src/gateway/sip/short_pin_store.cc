#include "gateway/sip/short_pin_store.h"

#include <fmt/ranges.h>

#include "base/auth/scoped_keys.h"
#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"
#include "base/record_format.h"
#include "base/tenant.h"

namespace ronde {
namespace {

// Each new PIN checks this many keys that follow its random key, and as many of the lowest, which follow few
// others. A PIN has up to two keys, so about a tenth of the stored ones has expired.
constexpr int kSweptKeyCount = 32;
constexpr size_t kSweepReadCount = 2;
// All attempts collide only if most PINs of that length are in use.
constexpr int kMaxAttemptCount = 8;
// A lookup is repeated after each concurrent wrong PIN in the cluster.
constexpr int kMaxLookupAttemptCount = 20;
constexpr size_t kMaxLookupCount = 1000;

Error CreateBusyError() { return {ErrorCode::kUnavailable, "too many PINs are being checked: try again"}; }

// A PIN, or the answer to a request with an idempotency key. The same sweep deletes both.
struct ShortPinRecord {
  CallId call_id;
  WallTime expiry_time;
  Bytes seed;                // Of an answer.
  Role role = Role::kGuest;  // Of a PIN.
  uint32_t issuer_id = 0;

  // The sweep must not use this: a node's key file can lack a key that was just added.
  bool IsValid(WallTime now, const KeyRing& token_key) const {
    return expiry_time > now && !IsIssuerRemoved(issuer_id, token_key.GetScopedKeys());
  }
  RONDE_SERIALIZE(call_id, expiry_time, seed, role, issuer_id)
};
using ShortPinFormat = RecordFormat<ShortPinRecord, 1>;

auto ComputeMac(std::string_view purpose, ByteView input, std::string_view token_key) {
  return ComputeHmacSha256(AsBytes(token_key), AsBytes(fmt::format("sip {} {}", purpose, AsText(input))));
}

std::string FormatKey(ByteView mac) {
  return fmt::format("{}{:02x}", kShortPinPrefix, fmt::join(mac.first(16), ""));
}

std::string ComputeKey(std::string_view pin, std::string_view token_key) {
  return FormatKey(ComputeMac("short pin", AsBytes(pin), token_key));
}

std::vector<MetadataRange> ListPinReads(const std::vector<std::string>& pin_keys) {
  std::vector<MetadataRange> reads = {{std::string(kPinConfirmationKey)}};
  for (const std::string& key : pin_keys) reads.push_back({key});
  return reads;
}

Error CreateSuspensionError(ErrorCode code) {
  return {code, "the PIN is suspended until the application or an operator confirms it"};
}

std::string ComputeRequestKey(const PinRequest& request, std::string_view token_key) {
  const std::string role_prefix =
      request.role == Role::kGuest ? "" : fmt::format("{} ", GetName(request.role));
  return FormatKey(ComputeMac(role_prefix + "pin request", Serialize(request), token_key));
}

std::string DerivePin(ByteView seed, size_t digit_count, std::string_view token_key) {
  return fmt::format("{:019}", LoadBigEndian<uint64_t>(ComputeMac("pin seed", seed, token_key).data()) >> 1)
      .substr(19 - digit_count);
}

}  // namespace

struct ShortPinStore::StoredPin {
  MetadataEntry entry;
  ShortPinRecord record;
  bool is_suspended = false;
};

ShortPinStore::ShortPinStore(Scheduler& scheduler, MetadataStore& metadata_store, KeyRing token_key,
                             Revision min_revision)
    : scheduler_(scheduler),
      metadata_store_(metadata_store),
      token_key_(std::move(token_key)),
      min_revision_(min_revision) {}

std::vector<std::string> ShortPinStore::ListPinKeys(std::string_view pin) const {
  std::vector<std::string> keys;
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    keys.push_back(ComputeKey(pin, token_key));
  return keys;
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
  MetadataTransaction transaction{
      .writes = {{key, ShortPinFormat::Encode(
                           {request.call_id, expiry_time, {}, request.role, request.issuer_id})}},
      .reads = {{std::string(kShortPinPrefix), true, key, kSweptKeyCount},
                {std::string(kShortPinPrefix), true, "", kSweptKeyCount}}};
  if (!request.idempotency_key.empty())
    transaction.writes.push_back(
        {ComputeRequestKey(request, current_key),
         ShortPinFormat::Encode({request.call_id, expiry_time, seed, Role::kGuest, request.issuer_id})});
  std::map<std::string, std::string> token_keys_by_request_key;
  for (const std::string& token_key : token_key_.GetAcceptedKeys()) {
    transaction.conditions.push_back({ComputeKey(pin, token_key)});
    if (request.idempotency_key.empty()) continue;
    const std::string request_key = ComputeRequestKey(request, token_key);
    token_keys_by_request_key[request_key] = token_key;
    transaction.conditions.push_back({request_key, expired_revisions[request_key]});
    transaction.reads.push_back({request_key});
  }
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([=, this, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(response.GetError());
        for (const auto& entries : std::span(response->reads).first(kSweepReadCount))
          DeleteExpiredPins(entries);
        if (response->conditions_held) return callback(IssuedPin{pin, expiry_time});
        std::map<std::string, Revision> revisions;
        for (const std::vector<MetadataEntry>& entries :
             std::span(response->reads).subspan(kSweepReadCount)) {
          if (entries.empty()) continue;
          const MetadataEntry& entry = entries.front();
          const Result<ShortPinRecord> record = ShortPinFormat::Decode(entry.value, entry.key);
          if (!record) return callback(record.GetError());
          if (record->IsValid(scheduler_.GetWallTime(), token_key_)) {
            const IssuedPin issued{
                DerivePin(record->seed, request.digit_count, token_keys_by_request_key.at(entry.key)),
                record->expiry_time};
            return entry.revision < min_revision_ ? RepeatAnswer(issued, callback) : callback(issued);
          }
          revisions[entry.key] = entry.revision;
        }
        StorePin(request, expiry_time, attempt_index + 1, std::move(revisions), callback);
      }));
}

void ShortPinStore::RepeatAnswer(const IssuedPin& pin, std::function<void(Result<IssuedPin>)> callback) {
  metadata_store_.ExecuteTransaction(
      {.reads = ListPinReads(ListPinKeys(pin.pin))},
      guard_.Bind([this, pin, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(response.GetError());
        const Result<StoredPin> stored = DecodePin(response->reads);
        if (stored && stored->is_suspended) return callback(CreateSuspensionError(ErrorCode::kConflict));
        callback(pin);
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
                             std::function<void(Result<PinGrant>)> callback) {
  Lookup lookup{
      .pin_keys = ListPinKeys(pin),
      .limit = {wrong_pins_per_minute, client_key, token_key_.GetCurrentKey(), scheduler_.GetWallTime()},
      .callback = std::move(callback),
      .remaining_attempt_count = kMaxLookupAttemptCount};
  if (lookups_.size() == kMaxLookupCount) return lookup.callback(CreateBusyError());
  lookups_.push_back(std::move(lookup));
  if (lookups_.size() == 1) ExecuteLookup({});
}

void ShortPinStore::ExecuteLookup(MetadataTransaction transaction) {
  const Lookup& lookup = lookups_.front();
  transaction.reads = lookup.limit.ListReads();
  if (lookup.bucket_revision) {
    for (const std::string& key : lookup.pin_keys) transaction.conditions.push_back({key});
    std::ranges::copy(ListPinReads(lookup.pin_keys), std::back_inserter(transaction.reads));
  }
  metadata_store_.ExecuteTransaction(
      std::move(transaction), guard_.Bind(std::bind_front(&ShortPinStore::HandleLookupResponse, this)));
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
  if (lookup.bucket_revision && (response->conditions_held || revision == lookup.bucket_revision)) {
    const Result<StoredPin> stored = DecodePin(std::span(response->reads).last(1 + lookup.pin_keys.size()));
    if (!stored) return FinishLookup(stored.GetError());
    if (stored->is_suspended) return FinishLookup(CreateSuspensionError(ErrorCode::kUnavailable));
    return FinishLookup(PinGrant{stored->record.call_id, stored->record.role, stored->record.expiry_time});
  }
  Result<MetadataTransaction> debit = lookup.limit.CreateDebit(response->reads);
  if (!debit) return FinishLookup(debit.GetError());
  if (lookup.remaining_attempt_count-- == 0) return FinishLookup(CreateBusyError());
  lookup.bucket_revision = revision;
  ExecuteLookup(*std::move(debit));
}

void ShortPinStore::FinishLookup(const Result<PinGrant>& result) {
  const auto callback = std::move(lookups_.front().callback);
  lookups_.pop_front();
  if (!lookups_.empty()) ExecuteLookup({});
  callback(result);
}

Result<ShortPinStore::StoredPin> ShortPinStore::DecodePin(std::span<const std::vector<MetadataEntry>> reads,
                                                          std::string_view tenant) const {
  const Revision confirmation_revision = reads.front().empty() ? 0 : reads.front().front().revision;
  for (const std::vector<MetadataEntry>& entries : reads.subspan(1)) {
    if (entries.empty()) continue;
    const MetadataEntry& entry = entries.front();
    const Result<ShortPinRecord> record = ShortPinFormat::Decode(entry.value, entry.key);
    if (!record) return record.GetError();
    if (record->IsValid(scheduler_.GetWallTime(), token_key_) &&
        record->call_id.starts_with(GetTenantPrefix(tenant)))
      return StoredPin{entry, *record, std::max(entry.revision, confirmation_revision) < min_revision_};
  }
  return Error{ErrorCode::kNotFound, "the PIN is wrong or has expired"};
}

void ShortPinStore::RevokePin(std::string_view pin, std::function<void(Status)> callback,
                              const std::string& tenant) {
  if (tenant.empty()) {
    MetadataTransaction deletion;
    for (std::string& key : ListPinKeys(pin)) deletion.writes.push_back({std::move(key)});
    return CommitWrites(std::move(deletion), std::move(callback));
  }
  const auto revoke = [this, pin = std::string(pin), tenant,
                       callback = std::move(callback)](const Result<MetadataResponse>& response) {
    if (!response) return callback(response.GetError());
    const Result<StoredPin> stored = DecodePin(response->reads, tenant);
    if (!stored)
      return callback(stored.GetError().code == ErrorCode::kNotFound ? Status(kOk) : stored.GetError());
    // The next read shows the result.
    CommitWrites(
        {.conditions = {{stored->entry.key, stored->entry.revision}}, .writes = {{stored->entry.key}}},
        [=, this](const Status& status) { status ? RevokePin(pin, callback, tenant) : callback(status); });
  };
  metadata_store_.ExecuteTransaction({.reads = ListPinReads(ListPinKeys(pin))}, guard_.Bind(revoke));
}

void ShortPinStore::ConfirmPin(std::string_view pin, const CallId& call_id,
                               std::function<void(Result<IssuedPin>)> callback, const std::string& tenant) {
  const auto confirm = [this, pin = std::string(pin), call_id, tenant,
                        callback = std::move(callback)](const Result<MetadataResponse>& response) {
    const Result<StoredPin> stored = response ? DecodePin(response->reads, tenant) : response.GetError();
    if (!stored) return callback(stored.GetError());
    if (stored->record.call_id != call_id)
      return callback(Error{ErrorCode::kConflict, fmt::format("the PIN is not one of call_id={}", call_id)});
    const MetadataEntry& entry = stored->entry;
    const std::string current_key = ComputeKey(pin, token_key_.GetCurrentKey());
    if (!stored->is_suspended && entry.key == current_key)
      return callback(IssuedPin{pin, stored->record.expiry_time});
    MetadataTransaction transaction{{{entry.key, entry.revision}}, {{entry.key, entry.value}}};
    // Both keys stay, since the nodes do not take a rotation's steps at the same time.
    if (entry.key != current_key) transaction.writes.push_back({current_key, entry.value});
    // The second read shows the result, which is a revocation if that came first.
    CommitWrites(std::move(transaction), [=, this](const Status& status) {
      status ? ConfirmPin(pin, call_id, callback, tenant) : callback(status.GetError());
    });
  };
  metadata_store_.ExecuteTransaction({.reads = ListPinReads(ListPinKeys(pin))}, guard_.Bind(confirm));
}

void ShortPinStore::ConfirmAllPins(std::function<void(Status)> callback) {
  CommitWrites({.writes = {{std::string(kPinConfirmationKey), ""}}}, std::move(callback));
}

void ShortPinStore::CommitWrites(MetadataTransaction transaction, std::function<void(Status)> callback) {
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([callback = std::move(callback)](const Result<MetadataResponse>& response) {
        callback(response ? Status(kOk) : response.GetError());
      }));
}

}  // namespace ronde
