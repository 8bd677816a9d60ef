#include "call/controller/settings_files.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "base/record_format.h"
#include "call/controller/settings_cache.h"
#include "cluster/membership/membership_keys.h"

namespace ronde {
namespace {

using CopyFormat = RecordFormat<SettingsCopy, 1>;
constexpr std::string_view kExtension = ".settings";
// Above the limit of a value in the metadata store.
constexpr size_t kMaxFileSize = 2 << 20;
constexpr TimeDelta kRetryDelay = 3s;

// A change by release 0.2.0 keeps `change_time`. After a restore, the backup's settings have a higher
// `version`.
bool IsNewer(const CallSettings& settings, const CallSettings& previous) {
  if (settings.change_time != previous.change_time) return settings.change_time > previous.change_time;
  const auto get_generation = [](Epoch version) { return GetGeneration(Incarnation{ToInteger(version)}); };
  return settings.version > previous.version &&
         get_generation(settings.version) == get_generation(previous.version);
}

}  // namespace

SettingsFiles::SettingsFiles(Scheduler& scheduler, Disk& disk)
    : scheduler_(scheduler), disk_(disk), task_(MaintainFiles()) {}

void SettingsFiles::AddCopy(const CallId& call_id, const CallSettings& settings) {
  if (!settings.change_time) return;
  const Key key{call_id, settings.change_generation};
  Entry& entry = entries_[key];
  if (!IsNewer(settings, entry.settings)) return;
  entry.settings = settings;
  unwritten_keys_.insert(key);
  if (resume_writer_) std::exchange(resume_writer_, nullptr)(true);
}

void SettingsFiles::RemoveExpiredCopies(WallTime now) {
  std::erase_if(entries_, [&](const auto& entry) {
    if (entry.second.settings.expiry_time > now) return false;
    RemoveFile(entry.second.file_name);
    unwritten_keys_.erase(entry.first);
    return true;
  });
}

std::vector<CallId> SettingsFiles::ListCallsBefore(uint32_t generation) const {
  std::multimap<std::optional<WallTime>, CallId, std::greater<>> calls_by_time;
  for (const auto& [key, entry] : entries_) {
    if (key.second < generation) calls_by_time.emplace(entry.settings.change_time, key.first);
  }
  std::vector<CallId> call_ids;
  call_ids.reserve(calls_by_time.size());
  for (const auto& entry : calls_by_time) call_ids.push_back(entry.second);
  return call_ids;
}

std::vector<CallSettings> SettingsFiles::ListCopies(const CallId& call_id, uint32_t generation,
                                                    WallTime now) const {
  std::vector<CallSettings> copies;
  const auto end = entries_.lower_bound({call_id, generation});
  for (auto entry = entries_.lower_bound({call_id, 0}); entry != end; ++entry) {
    if (entry->second.settings.expiry_time > now) copies.push_back(entry->second.settings);
  }
  return copies;
}

bool SettingsFiles::MergeCopies(const CallId& call_id, uint32_t generation, WallTime now,
                                CallSettings& settings) const {
  bool has_changed = false;
  for (const CallSettings& copy : ListCopies(call_id, generation, now))
    has_changed |= settings.MergeCopy(copy);
  return has_changed;
}

Task<Status> SettingsFiles::LoadFiles() {
  Channel<Result<std::vector<FileInfo>>> listings;
  disk_.ListFiles(listings.CreateCallback());
  const Result<std::vector<FileInfo>> files = co_await listings.Receive();
  if (!files) co_return files.GetError();
  Status status = kOk;
  for (const FileInfo& file : *files) {
    if (!file.name.ends_with(kExtension)) continue;
    Channel<Result<Bytes>> reads;
    disk_.ReadFile(file.name, 0, kMaxFileSize, reads.CreateCallback());
    const Result<Bytes> data = co_await reads.Receive();
    if (!data) {
      status = data.GetError();
      continue;
    }
    const auto hash = ByteReader(*data).ReadInteger<uint64_t>();
    const ByteView encoded = ByteView(*data).subspan(std::min(data->size(), sizeof hash));
    // A crash tore the write.
    if (encoded.empty() || ComputeHash(encoded) != hash) {
      RemoveFile(file.name);
      continue;
    }
    const Result<SettingsCopy> copy = CopyFormat::Decode(AsText(encoded), file.name);
    if (!copy) continue;
    Entry& entry = entries_[{copy->call_id, copy->settings.change_generation}];
    if (IsNewer(copy->settings, entry.settings)) {
      entry.settings = copy->settings;
      RemoveFile(std::exchange(entry.file_name, file.name));
    } else if (entry.file_name.empty()) {
      entry.file_name = file.name;
    } else if (entry.file_name != file.name) {
      RemoveFile(file.name);
    }
  }
  co_return status;
}

// The previous file stays until the new one is durable.
Task<Status> SettingsFiles::WriteFile(Key key) {
  const std::string encoded = CopyFormat::Encode({key.first, entries_.at(key).settings});
  const uint64_t hash = ComputeHash(AsBytes(encoded));
  std::string file_name = fmt::format("{:016x}{}", hash, kExtension);
  if (file_name == entries_.at(key).file_name) co_return kOk;
  Bytes data;
  AppendBigEndian(data, hash);
  AppendBytes(data, AsBytes(encoded));
  Channel<Status> completions;
  disk_.WriteFile(file_name, 0, std::move(data), completions.CreateCallback());
  Status status = co_await completions.Receive();
  if (status) {
    disk_.SyncFile(file_name, completions.CreateCallback());
    status = co_await completions.Receive();
  }
  if (status && entries_.contains(key)) std::swap(entries_.at(key).file_name, file_name);
  RemoveFile(file_name);
  co_return status;
}

// One write at a time, so that many changes do not delay the segments.
Task<Status> SettingsFiles::MaintainFiles() {
  while (true) {
    if (!is_loaded_) {
      const Status status = co_await LoadFiles();
      is_loaded_ = status.IsOk();
      is_loading_ = false;
    }
    while (!unwritten_keys_.empty()) {
      const Key key = unwritten_keys_.extract(unwritten_keys_.begin()).value();
      const Status status = co_await WriteFile(key);
      if (status || !entries_.contains(key)) continue;
      unwritten_keys_.insert(key);
      break;
    }
    if (!is_loaded_ || !unwritten_keys_.empty()) {
      co_await SleepFor(scheduler_, kRetryDelay);
      continue;
    }
    Channel<bool> changes;
    resume_writer_ = changes.CreateCallback();
    co_await changes.Receive();
  }
}

void SettingsFiles::RemoveFile(const std::string& file_name) {
  if (!file_name.empty()) disk_.RemoveFile(file_name, [](const Status&) {});
}

}  // namespace ronde
