#pragma once

#include <deque>
#include <map>

#include "base/crypto/key_ring.h"
#include "base/identifiers.h"
#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "gateway/sip/pin_guess_limit.h"

namespace ronde {

inline constexpr size_t kMinShortPinSize = 6;
inline constexpr size_t kMaxShortPinSize = 12;

struct PinRequest {
  CallId call_id;
  size_t digit_count = 0;
  TimeDelta lifetime{};
  // Requests that are equal in all fields get the same PIN until it expires, unless this is empty.
  std::string idempotency_key;

  RONDE_SERIALIZE(call_id, digit_count, lifetime, idempotency_key)
};

struct IssuedPin {
  std::string pin;
  WallTime expiry_time;
};

// The issue or revocation of a PIN. The transactions of one PIN can be repeated, in any order.
struct PinChange {
  MetadataTransaction transaction;
  WallTime expiry_time;
  bool is_applied = true;  // False if the store may lack part of it.

  RONDE_SERIALIZE(transaction, expiry_time, is_applied)
};

// The PINs that a caller enters at the entry screen. Each is too short to carry its call, so it is a key of
// the metadata store. The key is a MAC under the token key: the store shows no PIN, and a rotation revokes
// all.
class ShortPinStore {
 public:
  // Its request is answered after the second argument has been called.
  using ChangeHandler = std::function<void(const PinChange&, std::function<void(Status)>)>;
  // Calls the second argument once the store has the changes of the keys that a restore has undone.
  using KeyRestorer = std::function<void(std::vector<std::string>, std::function<void(Status)>)>;

  ShortPinStore(
      Scheduler& scheduler, MetadataStore& metadata_store, KeyRing token_key, uint32_t cluster_generation = 0,
      ChangeHandler on_change = [](const PinChange&,
                                   const std::function<void(Status)>& callback) { callback(kOk); },
      KeyRestorer restore_keys = [](const std::vector<std::string>&,
                                    const std::function<void(Status)>& callback) { callback(kOk); });

  // Each callback runs once, unless this object is destroyed first.
  void IssuePin(const PinRequest& request, WallTime expiry_time,
                std::function<void(Result<IssuedPin>)> callback);
  // Fails with kNotFound for a wrong or expired PIN. Beyond the PinGuessLimit, it fails with
  // kResourceExhausted for the right one too.
  void FindCall(std::string_view pin, std::string_view client_key, int wrong_pins_per_minute,
                std::function<void(Result<CallId>)> callback);
  void RevokePin(std::string_view pin, std::function<void(Status)> callback);

 private:
  struct Lookup {
    std::vector<std::string> pin_keys;
    PinGuessLimit limit;
    std::function<void(Result<CallId>)> callback;
    int remaining_attempt_count = 0;
    std::optional<Revision> bucket_revision;  // At which the limit has admitted the client.
  };

  // Executes `transaction` after `restore_keys_` has succeeded for `keys`.
  void ExecuteAfterRestore(std::vector<std::string> keys, MetadataTransaction transaction,
                           std::function<void(Error)> on_restore_error, MetadataStore::Callback callback);
  // These apply to the first of `lookups_`.
  void ExecuteLookup(MetadataTransaction transaction);
  void HandleLookupResponse(const Result<MetadataResponse>& response);
  void FinishLookup(const Result<CallId>& result);
  Result<CallId> DecodeCall(std::span<const std::vector<MetadataEntry>> reads) const;
  // `expired_revisions` has the keys of the expired records of `request`, which do not prevent a new PIN.
  void StorePin(const PinRequest& request, WallTime expiry_time, int attempt_index,
                std::map<std::string, Revision> expired_revisions,
                std::function<void(Result<IssuedPin>)> callback);
  void StoreRevocation(const std::vector<std::string>& pin_keys, WallTime expiry_time,
                       std::function<void(Status)> callback);
  void DeleteExpiredPins(std::span<const MetadataEntry> entries);

  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  const KeyRing token_key_;
  const uint32_t cluster_generation_;
  const ChangeHandler on_change_;
  const KeyRestorer restore_keys_;
  // One runs at a time: of concurrent wrong PINs, only one could be counted.
  std::deque<Lookup> lookups_;
  CallbackGuard guard_;
};

}  // namespace ronde
