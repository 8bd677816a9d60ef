#pragma once

#include <deque>
#include <map>

#include "base/auth/permissions.h"
#include "base/crypto/key_ring.h"
#include "base/identifiers.h"
#include "base/io/metadata_store.h"
#include "base/io/scheduler.h"
#include "gateway/sip/pin_guess_limit.h"

namespace ronde {

inline constexpr size_t kMinShortPinSize = 6;
inline constexpr size_t kMaxShortPinSize = 12;
inline constexpr std::string_view kShortPinPrefix = "/ronde/sip-pins/v1/";
// Empty. Writing it confirms every stored PIN.
inline constexpr std::string_view kPinConfirmationKey = "/ronde/sip-pin-confirmation";

struct PinRequest {
  CallId call_id;
  size_t digit_count = 0;
  TimeDelta lifetime{};
  // Requests that are equal in all fields get the same PIN until it expires, unless this is empty.
  std::string idempotency_key;
  Role role = Role::kGuest;  // Not serialized, so that the requests of release 0.2 keep their keys.
  uint32_t issuer_id = 0;    // Likewise. The PIN expires with the removal of that key.

  RONDE_SERIALIZE(call_id, digit_count, lifetime, idempotency_key)
};

// What a right PIN admits to.
struct PinGrant {
  CallId call_id;
  Role role = Role::kGuest;
  WallTime expiry_time;
};

struct IssuedPin {
  std::string pin;
  WallTime expiry_time;
};

// The PINs that a caller enters at the entry screen. Each is too short to carry its call, so it is a key of
// the metadata store. The key is a MAC under the token key: the store shows no PIN, and a rotation revokes
// those that `ConfirmPin` has not stored under the new key.
class ShortPinStore {
 public:
  // A PIN that was last written before `min_revision` is suspended: it admits nobody until it is confirmed.
  ShortPinStore(Scheduler& scheduler, MetadataStore& metadata_store, KeyRing token_key,
                Revision min_revision = 0);

  void SetMinRevision(Revision min_revision) { min_revision_ = min_revision; }

  // Each callback runs once, unless this object is destroyed first.
  void IssuePin(const PinRequest& request, WallTime expiry_time,
                std::function<void(Result<IssuedPin>)> callback);
  // Fails with kNotFound for a wrong or expired PIN. Beyond the PinGuessLimit, it fails with
  // kResourceExhausted for the right one too. Fails with kUnavailable for a suspended PIN.
  void FindCall(std::string_view pin, std::string_view client_key, int wrong_pins_per_minute,
                std::function<void(Result<PinGrant>)> callback);
  // These treat a PIN of another tenant as a wrong one, unless `tenant` is empty.
  void RevokePin(std::string_view pin, std::function<void(Status)> callback, const std::string& tenant = {});
  // Fails with kNotFound for a wrong or expired PIN, and with kConflict for one of another call.
  void ConfirmPin(std::string_view pin, const CallId& call_id,
                  std::function<void(Result<IssuedPin>)> callback, const std::string& tenant = {});
  void ConfirmAllPins(std::function<void(Status)> callback);

 private:
  struct StoredPin;
  struct Lookup {
    std::vector<std::string> pin_keys;
    PinGuessLimit limit;
    std::function<void(Result<PinGrant>)> callback;
    int remaining_attempt_count = 0;
    std::optional<Revision> bucket_revision;  // At which the limit has admitted the client.
  };

  // These apply to the first of `lookups_`.
  void ExecuteLookup(MetadataTransaction transaction);
  void HandleLookupResponse(const Result<MetadataResponse>& response);
  void FinishLookup(const Result<PinGrant>& result);
  std::vector<std::string> ListPinKeys(std::string_view pin) const;
  // `reads` are the results of `ListPinReads`.
  Result<StoredPin> DecodePin(std::span<const std::vector<MetadataEntry>> reads,
                              std::string_view tenant = {}) const;
  // Answers a repeated request with `pin`, unless that is suspended.
  void RepeatAnswer(const IssuedPin& pin, std::function<void(Result<IssuedPin>)> callback);
  // `expired_revisions` has the keys of the expired records of `request`, which do not prevent a new PIN.
  void StorePin(const PinRequest& request, WallTime expiry_time, int attempt_index,
                std::map<std::string, Revision> expired_revisions,
                std::function<void(Result<IssuedPin>)> callback);
  void CommitWrites(MetadataTransaction transaction, std::function<void(Status)> callback);
  void DeleteExpiredPins(std::span<const MetadataEntry> entries);

  Scheduler& scheduler_;
  MetadataStore& metadata_store_;
  const KeyRing token_key_;
  Revision min_revision_;
  // One runs at a time: of concurrent wrong PINs, only one could be counted.
  std::deque<Lookup> lookups_;
  CallbackGuard guard_;
};

}  // namespace ronde
