#include "recording/catalog/purge_time.h"

#include <charconv>

namespace ronde {
namespace {

// The prefix is the key that release 0.2.0 stored. Both values are decimal microseconds.
constexpr std::string_view kPurgeTimePrefix = "recording-purge-time";
constexpr std::string_view kPurgeTimeKey = "recording-purge-time/2";

}  // namespace

Task<Result<WallTime>> ReadPurgeTime(RecordingCatalog& catalog) {
  MetadataTransaction transaction;
  transaction.reads = {{std::string(kPurgeTimePrefix), true}};
  const Result<MetadataResponse> response = co_await catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  WallTime purge_time = WallTime::min();
  for (const MetadataEntry& entry : response->reads.at(0)) {
    int64_t time_us = 0;
    std::from_chars(entry.value.data(), entry.value.data() + entry.value.size(), time_us);
    purge_time = std::max(purge_time, WallTime(TimeDelta(time_us)));
  }
  co_return purge_time;
}

Task<Status> StorePurgeTime(RecordingCatalog& catalog, WallTime time) {
  MetadataTransaction transaction;
  transaction.writes = {{std::string(kPurgeTimeKey), std::to_string(time.time_since_epoch().count())}};
  const Result<MetadataResponse> response = co_await catalog.ExecuteTransaction(transaction);
  if (!response) co_return response.GetError();
  co_return kOk;
}

}  // namespace ronde
