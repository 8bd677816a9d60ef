#include "cluster/membership/stored_quorum_size.h"

#include <charconv>

namespace ronde {
namespace {

// Outside the prefix that the nodes watch.
constexpr std::string_view kQuorumSizePrefix = "/ronde/quorum-sizes/";
constexpr TimeDelta kMinWriteInterval = 200ms;

// Zero if the value is malformed.
uint32_t ParseSize(const MetadataEntry& entry) {
  const std::string_view text = entry.value;
  uint32_t size = 0;
  std::from_chars(text.begin(), text.end(), size);
  return size;
}

// The smallest size in the last written majority of `entries`, which must not be empty. Any majority includes
// a monitor that granted a node's last renewal, and so has its declaration.
uint32_t ComputeMajoritySize(std::vector<MetadataEntry> entries) {
  std::ranges::stable_sort(entries, std::greater(), &MetadataEntry::revision);
  entries.resize(entries.size() / 2 + 1);
  return ParseSize(std::ranges::min(entries, {}, ParseSize));
}

}  // namespace

StoredQuorumSize::StoredQuorumSize(const SocketAddress& monitor_address, Scheduler& scheduler,
                                   MetadataStore& metadata_store)
    : key_(std::string(kQuorumSizePrefix) + monitor_address.ToString()),
      scheduler_(scheduler),
      metadata_store_(metadata_store) {}

MetadataRange StoredQuorumSize::GetRange() const {
  return {std::string(kQuorumSizePrefix), /*is_prefix=*/true};
}

void StoredQuorumSize::HandleRead(const std::vector<MetadataEntry>& entries) {
  ReadOwnEntry(entries);
  assumed_size_ = size_;
  // The cluster may have grown while this monitor was down.
  if (size_) assumed_size_ = std::max(*size_, ComputeMajoritySize(entries));
}

void StoredQuorumSize::ReadOwnEntry(const std::vector<MetadataEntry>& entries) {
  size_.reset();
  revision_ = 0;
  const auto entry = std::ranges::find(entries, key_, &MetadataEntry::key);
  if (entry == entries.end()) return;
  revision_ = entry->revision;
  size_ = ParseSize(*entry);
}

void StoredQuorumSize::UpdateSize(uint32_t size) {
  if ((size == size_ && pending_write_revision_ != revision_) || scheduler_.GetNow() < next_write_time_)
    return;
  next_write_time_ = Timestamp::max();
  pending_write_revision_ = revision_;
  metadata_store_.ExecuteTransaction(
      {.conditions = {{key_, revision_}}, .writes = {{key_, std::to_string(size)}}, .reads = {{key_}}},
      guard_.Bind([this](const Result<MetadataResponse>& response) {
        next_write_time_ = scheduler_.GetNow() + kMinWriteInterval;
        if (response) ReadOwnEntry(response->reads.at(0));
      }));
}

}  // namespace ronde
