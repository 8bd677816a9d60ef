#include "cluster/cells/last_directory_write.h"

#include "base/record_format.h"

namespace ronde {
namespace {

// In each cell's etcd.
constexpr std::string_view kLastWriteKey = "/ronde/cells/last-directory-write";
using LastWriteFormat = RecordFormat<DirectoryWrite, 1>;
// A restore of the directory takes longer, so each monitor has the last write before that has ended.
constexpr TimeDelta kMinPublicationInterval = 250ms;

}  // namespace

LastDirectoryWrite::LastDirectoryWrite(std::string cell_name, Scheduler& scheduler, Messenger& messenger,
                                       MetadataStore& cell_store)
    : cell_name_(std::move(cell_name)),
      scheduler_(scheduler),
      messenger_(messenger),
      cell_store_(cell_store),
      publication_timer_(scheduler, [this] { PublishWrite(); }),
      handler_(messenger.RegisterHandler<DirectoryWrite>(
          [this](const MessageSender& sender, const DirectoryWrite& write) {
            messenger_.MarkAsRemote(sender.address);
            MergeWrite(write);
          })),
      watch_(cell_store.WatchPrefix(std::string(kLastWriteKey), [this](const MetadataChanges& changes) {
        for (const MetadataEntry& entry : changes.updated) {
          if (const Result<DirectoryWrite> write = LastWriteFormat::Decode(entry.value, entry.key))
            MergeWrite(*write);
        }
      })) {}

void LastDirectoryWrite::SetCells(const std::vector<CellRecord>& cells) {
  monitor_addresses_.clear();
  for (const CellRecord& cell : cells) {
    if (cell.name != cell_name_ && cell.state != CellState::kRetired)
      std::ranges::copy(cell.monitor_addresses, std::back_inserter(monitor_addresses_));
  }
}

void LastDirectoryWrite::MergeWrite(const DirectoryWrite& write) {
  if (write.IsLaterThan(write_)) write_ = write;
}

void LastDirectoryWrite::RecordWrite(const DirectoryWrite& write) {
  MergeWrite(write);
  SchedulePublication();
}

void LastDirectoryWrite::SchedulePublication() {
  if (write_.revision != 0)
    publication_timer_.StartNoLaterThan(std::max(scheduler_.GetNow(), next_publication_time_));
}

void LastDirectoryWrite::PublishWrite() {
  next_publication_time_ = scheduler_.GetNow() + kMinPublicationInterval;
  cell_store_.ExecuteTransaction({.writes = {{std::string(kLastWriteKey), LastWriteFormat::Encode(write_)}}},
                                 [](const Result<MetadataResponse>&) {});
  for (const SocketAddress& address : monitor_addresses_) messenger_.MarkAsRemote(address);
  messenger_.SendToMany(monitor_addresses_, write_);
}

}  // namespace ronde
