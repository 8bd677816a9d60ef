#include "gateway/sip/pin_guess_limit.h"

#include <fmt/format.h>

#include "base/crypto/hmac.h"
#include "base/record_format.h"

namespace ronde {
namespace {

// A client with N wrong PINs today may fill the bucket to kSharedCapacity + kReservedCapacity / (N + 1). At
// 12 wrong PINs a minute, these are 100 and 400 of them.
constexpr TimeDelta kSharedCapacity = 500s;
constexpr TimeDelta kReservedCapacity = 2000s;
// Clients share this many keys, by a secret hash that changes daily, so no key needs deleting.
constexpr uint32_t kClientKeyCount = 1 << 14;

struct GuessBucket {
  TimeDelta level{};  // The time that it takes to drain, from `update_time`.
  WallTime update_time;

  RONDE_SERIALIZE(level, update_time)
};

struct ClientGuesses {
  int64_t day = 0;
  uint32_t wrong_pin_count = 0;

  RONDE_SERIALIZE(day, wrong_pin_count)
};

template <typename T>
using GuessFormat = RecordFormat<T, 1>;

template <typename T>
Result<T> DecodeEntry(const std::vector<MetadataEntry>& entries) {
  if (entries.empty()) return T();
  return GuessFormat<T>::Decode(entries.front().value, entries.front().key);
}

}  // namespace

PinGuessLimit::PinGuessLimit(int wrong_pins_per_minute, std::string_view client_key,
                             std::string_view token_key, WallTime now)
    : wrong_pins_per_minute_(wrong_pins_per_minute), now_(now), day_(now.time_since_epoch() / 24h) {
  const auto mac =
      ComputeHmacSha256(AsBytes(token_key), AsBytes(fmt::format("sip guesses {} {}", day_, client_key)));
  client_count_key_ =
      fmt::format("/ronde/sip-guesses/v1/clients/{}", LoadBigEndian<uint32_t>(mac.data()) % kClientKeyCount);
}

Revision PinGuessLimit::GetBucketRevision(std::span<const std::vector<MetadataEntry>> reads) {
  return reads[0].empty() ? 0 : reads[0].front().revision;
}

Result<MetadataTransaction> PinGuessLimit::CreateDebit(
    std::span<const std::vector<MetadataEntry>> reads) const {
  const Result<GuessBucket> bucket = DecodeEntry<GuessBucket>(reads[0]);
  if (!bucket) return bucket.GetError();
  const Result<ClientGuesses> client = DecodeEntry<ClientGuesses>(reads[1]);
  if (!client) return client.GetError();
  const uint32_t wrong_pin_count = (client->day == day_ ? client->wrong_pin_count : 0) + 1;
  // A time far ahead is from a wrong clock, and must not stop the bucket from draining.
  const bool has_valid_time = bucket->update_time - now_ < kSharedCapacity;
  const WallTime update_time = has_valid_time ? std::max(bucket->update_time, now_) : now_;
  const TimeDelta elapsed_time = has_valid_time ? update_time - bucket->update_time : bucket->level;
  const TimeDelta level =
      std::max(bucket->level - elapsed_time, 0us) + TimeDelta(60s) / wrong_pins_per_minute_;
  if (level > kSharedCapacity + kReservedCapacity / wrong_pin_count)
    return Error{ErrorCode::kResourceExhausted, "too many wrong PINs: try again later"};
  return MetadataTransaction{
      .conditions = {{std::string(kBucketKey), GetBucketRevision(reads)}},
      .writes = {{std::string(kBucketKey), GuessFormat<GuessBucket>::Encode({level, update_time})},
                 {client_count_key_, GuessFormat<ClientGuesses>::Encode({day_, wrong_pin_count})}}};
}

}  // namespace ronde
