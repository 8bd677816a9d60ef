#include "gateway/sip/used_port_file.h"

#include <spdlog/spdlog.h>

namespace ronde {
namespace {

// A table with one big-endian entry for each pair of ports from port 0, so that a partial write leaves each
// entry valid. An entry is kFree, kInUse, or the end of the quarantine in Unix seconds.
constexpr const char* kFileName = "sip-ports-v1";
using Entry = uint32_t;
constexpr Entry kFree = 0;
constexpr Entry kInUse = std::numeric_limits<Entry>::max();
constexpr size_t kMaxFileSize = sizeof(Entry) << 15;
// Collects the ports of one call, and bounds the syncs.
constexpr TimeDelta kWriteDelay = 50ms;
constexpr TimeDelta kRetryDelay = 5s;

size_t GetOffset(uint16_t rtp_port) { return rtp_port / 2 * sizeof(Entry); }
Entry CreateEntry(WallTime end_time) { return static_cast<Entry>(end_time.time_since_epoch() / 1s + 1); }

}  // namespace

UsedPortFile::UsedPortFile(Scheduler& scheduler, Disk& disk,
                           std::function<void(const std::map<uint16_t, WallTime>&)> on_loaded)
    : scheduler_(scheduler), disk_(disk), timer_(scheduler, [this] { WriteChanges(); }) {
  disk.ReadFile(kFileName, 0, kMaxFileSize,
                guard_.Bind([this, on_loaded = std::move(on_loaded)](const Result<Bytes>& content) {
                  on_loaded(LoadPorts(content));
                }));
}

std::map<uint16_t, WallTime> UsedPortFile::LoadPorts(const Result<Bytes>& content) {
  is_loaded_ = true;
  if (!content && content.GetError().code != ErrorCode::kNotFound)
    spdlog::warn("cannot read file={}: {}", kFileName, content.GetError().message);
  const WallTime now = scheduler_.GetWallTime();
  std::map<uint16_t, WallTime> end_times;
  for (size_t offset = 0; content && offset + sizeof(Entry) <= content->size(); offset += sizeof(Entry)) {
    const auto entry = LoadBigEndian<Entry>(content->data() + offset);
    const auto rtp_port = static_cast<uint16_t>(offset / sizeof(Entry) * 2);
    const WallTime end_time =
        std::min<WallTime>(WallTime(std::chrono::seconds(entry)), now + AnnouncedPorts::kQuarantineDuration);
    if (end_time <= now) continue;
    end_times[rtp_port] = end_time;
    if (entry == kInUse) changes_.try_emplace(rtp_port, CreateEntry(end_time));
  }
  ScheduleWrite();
  return end_times;
}

void UsedPortFile::AddPort(uint16_t rtp_port) { SetEntry(rtp_port, kInUse); }

void UsedPortFile::QuarantinePort(uint16_t rtp_port) {
  SetEntry(rtp_port, CreateEntry(scheduler_.GetWallTime() + AnnouncedPorts::kQuarantineDuration));
}

void UsedPortFile::RemovePort(uint16_t rtp_port) { SetEntry(rtp_port, kFree); }

void UsedPortFile::SetEntry(uint16_t rtp_port, uint32_t entry) {
  changes_[rtp_port] = entry;
  ScheduleWrite();
}

void UsedPortFile::ScheduleWrite() {
  if (is_loaded_ && !is_syncing_ && !changes_.empty())
    timer_.StartNoLaterThan(scheduler_.GetNow() + kWriteDelay);
}

void UsedPortFile::WriteChanges() {
  is_syncing_ = true;
  const auto has_failed = std::make_shared<bool>(false);
  for (const auto& [rtp_port, entry] : changes_) {
    Bytes data(sizeof(Entry));
    StoreBigEndian(data.data(), entry);
    disk_.WriteFile(kFileName, GetOffset(rtp_port), std::move(data),
                    [has_failed](const Status& status) { *has_failed |= !status; });
  }
  disk_.SyncFile(kFileName,
                 guard_.Bind([this, has_failed, written = std::exchange(changes_, {})](const Status& status) {
                   is_syncing_ = false;
                   if (status && !*has_failed) return ScheduleWrite();
                   // Keeps the later change of a port.
                   changes_.insert(written.begin(), written.end());
                   timer_.StartAfter(kRetryDelay);
                 }));
}

}  // namespace ronde
