#include "tests/benchmarks/control_hosts.h"

#include <fmt/format.h>

#include <csignal>

#include "platform/etcd_messages.h"
#include "server/configuration/etcd_certificates.h"
#include "server/local_cluster/process_commands.h"

namespace ronde::tools {
namespace {

constexpr TimeDelta kTimeout = 300s;
constexpr uint16_t kFirstPort = 20000;

}  // namespace

ControlHosts::ControlHosts(EventLoop& loop, int etcd_thread_count)
    : loop_(loop),
      layout_(*PrepareClusterLayout(directory_.GetPath(), {LocalCell()}, kFirstPort, reservations_)),
      member_addresses_(layout_.etcd_client_addresses.begin(), layout_.etcd_client_addresses.end()) {
  const std::filesystem::path tls_directory = directory_.GetPath() / kEtcdTlsDirectoryName;
  RONDE_CHECK(GenerateEtcdCertificates(tls_directory, member_addresses_).IsOk());
  tls_ = *LoadEtcdTls(tls_directory / kEtcdClientDirectoryName);
  for (int index = 0; index < kHostCount; ++index) {
    std::vector<std::string> command =
        MakeEtcdCommand(directory_.GetPath(), layout_, index, EtcdTlsScope::kClientsAndPeers);
    std::ranges::replace(command, "GOMAXPROCS=1", fmt::format("GOMAXPROCS={}", etcd_thread_count));
    members_.emplace_back(std::move(command), directory_.GetPath() / fmt::format("etcd-{}.log", index));
    RONDE_CHECK(members_.back().Start().IsOk());
  }
  store_.emplace(loop_, member_addresses_, tls_);
  FindLeader();
}

void ControlHosts::WriteEntries(std::vector<MetadataWrite> entries) {
  constexpr int kWindowSize = 4;
  int in_flight_count = 0;
  std::function<void()> send_transactions = [&] {
    for (; in_flight_count < kWindowSize && !entries.empty(); ++in_flight_count) {
      const auto begin =
          entries.end() - std::min<ptrdiff_t>(std::ssize(entries), MetadataTransaction::kMaxOperationCount);
      const MetadataTransaction transaction{.writes = {begin, entries.end()}};
      entries.erase(begin, entries.end());
      store_->ExecuteTransaction(transaction, [&, transaction](const Result<MetadataResponse>& response) {
        if (!response) std::ranges::copy(transaction.writes, std::back_inserter(entries));
        --in_flight_count;
        send_transactions();
      });
    }
  };
  send_transactions();
  RONDE_CHECK(loop_.RunUntil([&] { return in_flight_count == 0; }, kTimeout));
}

void ControlHosts::StartMonitors(const std::string& ronde_executable) {
  RONDE_CHECK(WriteWholeFile(directory_.GetPath() / kKeyFileName, FormatClusterKeys(keys_), 0600).IsOk());
  for (int index = 0; index < kHostCount; ++index) {
    const std::filesystem::path path = directory_.GetPath() / fmt::format("monitor-{}.toml", index);
    RONDE_CHECK(WriteWholeFile(path, FormatMonitorConfig({}, layout_, index)).IsOk());
    monitors_.emplace_back(std::vector<std::string>{ronde_executable, "monitor", path},
                           path.native() + ".log");
    RONDE_CHECK(monitors_.back().Start().IsOk());
  }
}

void ControlHosts::KillZone(bool includes_leader) {
  const int first_index = FindLeader() + (includes_leader ? 0 : 1);
  for (const int index : {first_index % kHostCount, (first_index + 1) % kHostCount}) {
    members_.at(index).SendSignal(SIGKILL);
    monitors_.at(index).SendSignal(SIGKILL);
  }
}

int ControlHosts::FindLeader() {
  HttpClient client(loop_, {}, tls_);
  const Timestamp deadline = loop_.GetNow() + kTimeout;
  for (int index = 0;; index = (index + 1) % kHostCount) {
    RONDE_CHECK(loop_.GetNow() < deadline);
    std::optional<bool> is_leader;
    client.SendRequest(member_addresses_[index], MakeStatusRequest(), 1s,
                       [&](const Result<HttpResponse>& response, bool) {
                         is_leader = response && IsLeaderStatus(*response);
                       });
    RONDE_CHECK(loop_.RunUntil([&] { return is_leader.has_value(); }, kTimeout));
    if (is_leader == true) return index;
  }
}

}  // namespace ronde::tools
