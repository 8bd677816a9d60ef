#include "cluster/cells/directory_client.h"

#include "cluster/cells/directory_protocol.h"
#include "cluster/cells/monitor_probe.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

// A probe precedes each transaction, so that a failed monitor costs this long, and not a commit's timeout.
constexpr TimeDelta kProbeTimeout = 100ms;
// Outlasts the monitor's own timeout.
constexpr TimeDelta kTransactionTimeout = 1500ms;
constexpr TimeDelta kResetInterval = 60s;
// Covers the time from a read of the cell table to its write.
constexpr TimeDelta kRemoteMonitorLifetime = 1s;

}  // namespace

Error MakeDirectoryError(const std::string& detail) {
  return {ErrorCode::kUnavailable, "the directory is unavailable: " + detail, 1s, "directory_unavailable"};
}

DirectoryClient::DirectoryClient(Scheduler& scheduler, Messenger& messenger,
                                 std::vector<SocketAddress> monitor_addresses, const CellTable& table,
                                 Counters& counters)
    : scheduler_(scheduler),
      messenger_(messenger),
      monitor_addresses_(std::move(monitor_addresses)),
      table_(table),
      counters_(counters),
      tasks_(scheduler) {}

void DirectoryClient::ExecuteTransaction(MetadataTransaction transaction, MetadataStore::Callback callback,
                                         bool is_rebuild) {
  counters_.Increment("directory_transactions");
  tasks_.AddTask(SendTransaction(std::move(transaction), is_rebuild),
                 [this, callback = std::move(callback)](Result<MetadataResponse> response) {
                   if (response) return callback(std::move(response));
                   counters_.Increment("directory_errors");
                   callback(MakeDirectoryError(response.GetError().message));
                 });
}

Task<bool> DirectoryClient::AreMonitorsSilent() {
  Channel<Status> probes;
  for (const SocketAddress& address : monitor_addresses_)
    messenger_.Call(address, DirectoryProbe(), kProbeTimeout, probes.CreateCallback());
  for (size_t index = 0; index < monitor_addresses_.size(); ++index) {
    const Status status = co_await probes.Receive();
    if (HasMonitorAnswered(status)) co_return false;
  }
  co_return true;
}

Task<Result<MetadataResponse>> DirectoryClient::ReadThroughOtherCells(MetadataTransaction read) {
  using Answer = std::pair<SocketAddress, Result<MetadataResponse>>;
  Channel<Answer> answers;
  const std::vector<CellId> cell_ids = table_.ListOtherCells();
  for (const CellId cell_id : cell_ids) {
    const std::vector<SocketAddress>& addresses = table_.FindCell(cell_id)->monitor_addresses;
    const SocketAddress& address = addresses[scheduler_.GenerateRandom() % addresses.size()];
    messenger_.MarkAsRemote(address);
    messenger_.Call(
        address, DirectoryRequest{read}, kTransactionTimeout,
        [address, callback = answers.CreateCallback()](Result<MetadataResponse> response) mutable {
          callback(Answer(address, std::move(response)));
        });
  }
  for (size_t index = 0; index < cell_ids.size(); ++index) {
    Answer answer = co_await answers.Receive();
    if (!answer.second) continue;
    remote_monitor_ = answer.first;
    remote_monitor_expiry_time_ = scheduler_.GetNow() + kRemoteMonitorLifetime;
    co_return std::move(answer.second);
  }
  co_return Error{ErrorCode::kUnavailable,
                  "no monitor of this cell answers, and none of another cell reaches it"};
}

Task<Result<MetadataResponse>> DirectoryClient::SendThroughOtherCell(MetadataTransaction transaction) {
  if (transaction.writes.empty()) co_return co_await ReadThroughOtherCells(transaction);
  if (scheduler_.GetNow() >= remote_monitor_expiry_time_) {
    const MetadataTransaction read{.priority = transaction.priority};
    const Result<MetadataResponse> response = co_await ReadThroughOtherCells(read);
    if (!response) co_return response;
  }
  Channel<Result<MetadataResponse>> responses;
  messenger_.Call(remote_monitor_, DirectoryRequest{std::move(transaction)}, kTransactionTimeout,
                  responses.CreateCallback());
  co_return co_await responses.Receive();
}

Task<Result<MetadataResponse>> DirectoryClient::SendTransaction(MetadataTransaction transaction,
                                                                bool is_rebuild) {
  if (transaction.priority == MetadataPriority::kUrgent && !is_rebuild) {
    bool are_monitors_silent =
        scheduler_.GetNow() < remote_monitor_expiry_time_ && !transaction.writes.empty();
    if (!are_monitors_silent) are_monitors_silent = co_await AreMonitorsSilent();
    if (are_monitors_silent) co_return co_await SendThroughOtherCell(transaction);
  }
  if (scheduler_.GetNow() >= reset_time_) monitor_index_ = 0;
  size_t index = monitor_index_;
  const auto select_next_monitor = [&] {
    monitor_index_ = index = (index + 1) % monitor_addresses_.size();
    reset_time_ = scheduler_.GetNow() + kResetInterval;
  };
  for (size_t attempt_count = 1;; ++attempt_count) {
    Channel<Status> probes;
    messenger_.Call(monitor_addresses_[index], DirectoryProbe{is_rebuild}, kProbeTimeout,
                    probes.CreateCallback());
    const Status status = co_await probes.Receive();
    if (status) break;
    if (attempt_count == monitor_addresses_.size()) co_return status.GetError();
    select_next_monitor();
  }
  Channel<Result<MetadataResponse>> responses;
  messenger_.Call(monitor_addresses_[index], DirectoryRequest{std::move(transaction), is_rebuild},
                  kTransactionTimeout, responses.CreateCallback());
  Result<MetadataResponse> response = co_await responses.Receive();
  if (!response) select_next_monitor();
  co_return response;
}

}  // namespace ronde
