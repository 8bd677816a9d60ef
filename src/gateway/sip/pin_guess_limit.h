#pragma once

#include <span>

#include "base/io/metadata_store.h"
#include "base/units.h"

namespace ronde {

// The cluster's limit of wrong short PINs, for one attempt of one client. It is a leaky bucket in the
// metadata store. The more wrong PINs a client has entered today, the lower is the level at which it is
// refused, so those who keep guessing leave room for the others.
class PinGuessLimit {
 public:
  PinGuessLimit(int wrong_pins_per_minute, std::string_view client_key, std::string_view token_key,
                WallTime now);

  // The bucket, and the client's count.
  std::vector<MetadataRange> ListReads() const { return {{std::string(kBucketKey)}, {client_count_key_}}; }
  // `reads` starts with the results of `ListReads`. It changes with each wrong PIN.
  static Revision GetBucketRevision(std::span<const std::vector<MetadataEntry>> reads);
  // Returns the transaction that counts a wrong PIN, on the condition that `reads` are current. Fails with
  // kResourceExhausted if the client may not guess.
  Result<MetadataTransaction> CreateDebit(std::span<const std::vector<MetadataEntry>> reads) const;

 private:
  static constexpr std::string_view kBucketKey = "/ronde/sip-guesses/v1/cluster";

  int wrong_pins_per_minute_;
  WallTime now_;
  int64_t day_;  // Since the Unix epoch.
  std::string client_count_key_;
};

}  // namespace ronde
