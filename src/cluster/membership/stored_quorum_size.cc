#include "cluster/membership/stored_quorum_size.h"

#include <charconv>

namespace ronde {
namespace {

// Outside the prefix that the nodes watch.
constexpr std::string_view kQuorumSizePrefix = "/ronde/quorum-sizes/";
constexpr TimeDelta kMinWriteInterval = 200ms;

}  // namespace

StoredQuorumSize::StoredQuorumSize(const SocketAddress& monitor_address, Scheduler& scheduler,
                                   MetadataStore& metadata_store)
    : key_(std::string(kQuorumSizePrefix) + monitor_address.ToString()),
      scheduler_(scheduler),
      metadata_store_(metadata_store) {}

void StoredQuorumSize::HandleRead(const std::vector<MetadataEntry>& entries) {
  size_.reset();
  revision_ = 0;
  if (entries.empty()) return;
  revision_ = entries.front().revision;
  const std::string_view text = entries.front().value;
  std::from_chars(text.begin(), text.end(), size_.emplace());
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
        if (response) HandleRead(response->reads.at(0));
      }));
}

}  // namespace ronde
