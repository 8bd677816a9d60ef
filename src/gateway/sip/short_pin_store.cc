#include "gateway/sip/short_pin_store.h"

#include <fmt/ranges.h>

#include "base/crypto/hmac.h"
#include "base/crypto/secure_random.h"
#include "base/record_format.h"

namespace ronde {
namespace {

constexpr std::string_view kKeyPrefix = "/ronde/sip-pins/v1/";
// Each new PIN checks this many others, which follow its random key. So about one stored PIN in this many has
// expired.
constexpr int kSweptKeyCount = 8;
// All attempts collide only if most PINs of that length are in use.
constexpr int kMaxAttemptCount = 8;

struct ShortPinRecord {
  CallId call_id;
  WallTime expiry_time;

  RONDE_SERIALIZE(call_id, expiry_time)
};
using ShortPinFormat = RecordFormat<ShortPinRecord, 1>;

std::string ComputeKey(std::string_view pin, std::string_view token_key) {
  const auto mac = ComputeHmacSha256(AsBytes(token_key), AsBytes(fmt::format("sip short pin {}", pin)));
  return fmt::format("{}{:02x}", kKeyPrefix, fmt::join(ByteView(mac).first(16), ""));
}

std::string GeneratePin(size_t digit_count) {
  return fmt::format("{:019}", LoadBigEndian<uint64_t>(GenerateSecureBytes(8).data()) >> 1)
      .substr(19 - digit_count);
}

}  // namespace

ShortPinStore::ShortPinStore(Scheduler& scheduler, MetadataStore& metadata_store, KeyRing token_key)
    : scheduler_(scheduler), metadata_store_(metadata_store), token_key_(std::move(token_key)) {}

void ShortPinStore::IssuePin(const CallId& call_id, size_t digit_count, WallTime expiry_time,
                             std::function<void(Result<std::string>)> callback) {
  StorePin(ShortPinFormat::Encode({call_id, expiry_time}), digit_count, 0, std::move(callback));
}

void ShortPinStore::StorePin(std::string value, size_t digit_count, int attempt_index,
                             std::function<void(Result<std::string>)> callback) {
  if (attempt_index == kMaxAttemptCount)
    return callback(Error{ErrorCode::kResourceExhausted,
                          fmt::format("too many PINs with digit_count={} are in use", digit_count)});
  const std::string pin = GeneratePin(digit_count);
  const std::string key = ComputeKey(pin, token_key_.GetCurrentKey());
  MetadataTransaction transaction{.writes = {{key, value}},
                                  .reads = {{std::string(kKeyPrefix), true, key, kSweptKeyCount}}};
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    transaction.conditions.push_back({ComputeKey(pin, token_key)});
  metadata_store_.ExecuteTransaction(
      std::move(transaction), guard_.Bind([=, this, value = std::move(value), callback = std::move(callback)](
                                              const Result<MetadataResponse>& response) {
        if (!response) return callback(response.GetError());
        DeleteExpiredPins(response->reads.front());
        response->conditions_held ? callback(pin) : StorePin(value, digit_count, attempt_index + 1, callback);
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

void ShortPinStore::FindCall(std::string_view pin, std::function<void(Result<CallId>)> callback) {
  MetadataTransaction transaction;
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    transaction.reads.push_back({ComputeKey(pin, token_key)});
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([this, callback = std::move(callback)](const Result<MetadataResponse>& response) {
        if (!response) return callback(response.GetError());
        for (const std::vector<MetadataEntry>& entries : response->reads) {
          if (entries.empty()) continue;
          const Result<ShortPinRecord> record =
              ShortPinFormat::Decode(entries.front().value, entries.front().key);
          if (!record) return callback(record.GetError());
          if (record->expiry_time > scheduler_.GetWallTime()) return callback(record->call_id);
        }
        callback(Error{ErrorCode::kNotFound, "the PIN is wrong or has expired"});
      }));
}

void ShortPinStore::RevokePin(std::string_view pin, std::function<void(Status)> callback) {
  MetadataTransaction transaction;
  for (const std::string& token_key : token_key_.GetAcceptedKeys())
    transaction.writes.push_back({ComputeKey(pin, token_key)});
  metadata_store_.ExecuteTransaction(
      std::move(transaction),
      guard_.Bind([callback = std::move(callback)](const Result<MetadataResponse>& response) {
        callback(response ? kOk : Status(response.GetError()));
      }));
}

}  // namespace ronde
