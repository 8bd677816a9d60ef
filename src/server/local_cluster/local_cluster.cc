#include "server/local_cluster/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <csignal>
#include <deque>
#include <ranges>
#include <set>
#include <thread>

#include "platform/child_process.h"
#include "platform/etcd_messages.h"
#include "platform/fault_injector.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "server/configuration/etcd_certificates.h"
#include "server/configuration/process_config.h"
#include "server/local_cluster/disk_faults.h"
#include "server/local_cluster/process_commands.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

constexpr TimeDelta kStartTimeout = 60s;
constexpr TimeDelta kStopTimeout = 3s;
constexpr TimeDelta kLeaderTimeout = 2s;
constexpr TimeDelta kRequestTimeout = 250ms;
// The listing asks every cell, which may be far away.
constexpr TimeDelta kCellListTimeout = 3s;
constexpr TimeDelta kRetryInterval = 20ms;
// Go's runtime polls every 20 us after each message, which is a quarter of etcd's CPU time without this
// slack.
constexpr TimeDelta kEtcdTimerSlack = 1ms;

bool WaitUntil(const std::function<bool()>& condition, TimeDelta timeout) {
  const Timestamp deadline = ReadMonotonicClock() + timeout;
  while (!condition()) {
    if (ReadMonotonicClock() >= deadline) return false;
    std::this_thread::sleep_for(kRetryInterval);
  }
  return true;
}

Result<ClusterKeys> LoadOrCreateKeys(const Path& key_file) {
  if (!std::filesystem::exists(key_file)) {
    const Status status = WriteWholeFile(key_file, FormatClusterKeys(GenerateClusterKeys()), 0600);
    if (!status) return status.GetError();
  }
  return LoadClusterKeys(key_file);
}

class ProcessCluster final : public LocalCluster {
 public:
  explicit ProcessCluster(LocalClusterOptions options)
      : options_(std::move(options)), directory_(options_.data_directory), faults_(options_.node_count) {}

  // The nodes need etcd to leave the cluster. The control hosts have nothing to flush, and are killed.
  ~ProcessCluster() override {
    for (ChildProcess& node : nodes_) {
      // The second signal skips the drain. Two equal signals could be delivered as one.
      node.SendSignal(SIGTERM);
      node.SendSignal(SIGINT);
      node.SendSignal(SIGCONT);
    }
    WaitUntil([this] { return std::ranges::none_of(nodes_, &ChildProcess::IsRunning); }, kStopTimeout);
  }

  Status PrepareDirectory() {
    if (Status status = CreateDirectories(directory_ / "logs"); !status) return status;
    Result<FileDescriptor> lock = LockDirectory(directory_);
    if (!lock) return lock.GetError();
    directory_lock_ = *std::move(lock);
    Result<ClusterKeys> keys = LoadOrCreateKeys(directory_ / kKeyFileName);
    if (!keys) return keys.GetError();
    keys_ = *std::move(keys);
    Result<ClusterLayout> layout =
        PrepareClusterLayout(directory_, options_.cells, options_.first_port, port_reservations_);
    if (!layout) return layout.GetError();
    layout_ = *std::move(layout);
    return PrepareEtcdTls();
  }

  Status StartEtcdMembers() {
    for (int index = 0; index < std::ssize(layout_.directory_client_addresses); ++index) {
      directory_members_.emplace_back(
          AddPrefix(layout_.GetCellOfDirectoryMember(index),
                    MakeDirectoryCommand(directory_, layout_, index, options_.enable_etcd_tls)),
          GetLogPath("directory", index));
      directory_members_.back().SetTimerSlack(kEtcdTimerSlack);
    }
    Status status = RestartDirectory();
    for (int index = 0; status && index < CountControlHosts(); ++index) {
      etcd_members_.emplace_back(MakeMemberCommand(index), GetLogPath("etcd", index));
      etcd_members_.back().SetTimerSlack(kEtcdTimerSlack);
      status = AddRondeProcess(monitors_, "monitor", index / kControlHostCount,
                               FormatMonitorConfig(options_, layout_, index));
      if (status) status = etcd_members_[index].Start();
    }
    for (int index = 0; status && index < CountControlHosts(); index += kControlHostCount)
      status = WaitForStart(etcd_members_[index],
                            [&] { return PollEtcdLeader(index / kControlHostCount).has_value(); });
    for (int index = 0; status && index < kControlHostCount; ++index) {
      if (GetEtcdTlsScope(index) == EtcdTlsScope::kClients) status = EnablePeerTls(index);
    }
    return status;
  }

  // Before etcd has a leader, the monitors' retries would queue up as TLS handshakes that one core cannot
  // work off. The first cell may have calls from before it had a directory, so it registers before the
  // others.
  Status StartCells() {
    Status status = StartCellRange(0, 1);
    if (status) status = StartCellRange(1, static_cast<int>(layout_.cells.size()));
    for (int index = 0; status && layout_.HasDirectory() && index < std::ssize(layout_.cells); ++index) {
      if (retired_cells_.contains(index)) continue;
      const int node_index = layout_.GetFirstNode(index);
      status = WaitForStart(nodes_[node_index], [&] { return HaveCellsJoined(node_index); });
    }
    return status;
  }

  const ClusterKeys& GetKeys() const override { return keys_; }
  const std::vector<SocketAddress>& GetHttpAddresses() const override { return layout_.http_addresses; }
  const std::vector<SocketAddress>& GetSipAddresses() const override { return layout_.sip_addresses; }
  const std::vector<SocketAddress>& GetEtcdAddresses() const override {
    return layout_.etcd_client_addresses;
  }

  ClusterUsage MeasureUsage() override {
    ClusterUsage usage;
    for (ChildProcess& node : nodes_) {
      usage.node_cpu_time += node.MeasureCpuTime();
      usage.max_node_memory_bytes = std::max(usage.max_node_memory_bytes, node.MeasurePeakMemoryBytes());
    }
    for (auto* processes : {&directory_members_, &etcd_members_, &monitors_}) {
      for (ChildProcess& process : *processes) usage.control_host_cpu_time += process.MeasureCpuTime();
    }
    return usage;
  }

  std::vector<std::string> PollUnexpectedExits() override {
    std::vector<std::string> descriptions;
    for (auto* processes : {&directory_members_, &etcd_members_, &monitors_, &nodes_}) {
      for (ChildProcess& process : *processes) {
        if (auto description = process.PollUnexpectedExit()) descriptions.push_back(*std::move(description));
      }
    }
    return descriptions;
  }

  pid_t GetNodeProcessId(int node_index) override { return nodes_.at(node_index).GetProcessId(); }
  void KillNode(int node_index) override {
    if (options_.should_kill_watchdogs) return nodes_.at(node_index).KillGroup();
    nodes_.at(node_index).SendSignal(SIGKILL);
  }
  void DrainNode(int node_index) override { nodes_.at(node_index).SendSignal(SIGTERM); }
  void PauseNode(int node_index) override { nodes_.at(node_index).SendSignal(SIGSTOP); }
  void ResumeNode(int node_index) override { nodes_.at(node_index).SendSignal(SIGCONT); }

  Status RestartNode(int node_index, RestartDisk disk) override {
    nodes_.at(node_index).KillAndWait();
    if (disk != RestartDisk::kKept) {
      Status status = ReplaceDirectory(directory_ / GetNodeDiskPath(node_index),
                                       disk == RestartDisk::kSnapshot ? GetSnapshotPath(node_index) : Path());
      if (!status) return status;
    }
    return nodes_[node_index].Start();
  }

  Status UpdateNodeFaults(int node_index, const std::function<void(FaultSettings&)>& update) override {
    update(faults_.at(node_index));
    return WriteFaultFile(node_index);
  }

  Status SnapshotNodeDisk(int node_index) override {
    return ReplaceDirectory(GetSnapshotPath(node_index), directory_ / GetNodeDiskPath(node_index));
  }

  Result<int> CorruptNodeDisk(int node_index, uint64_t seed) override {
    return CorruptFiles(directory_ / GetNodeDiskPath(node_index), seed);
  }

  Result<int> FindEtcdLeader(int cell_index) override {
    std::optional<int> leader_index;
    if (WaitUntil([&] { return (leader_index = PollEtcdLeader(cell_index)).has_value(); }, kLeaderTimeout))
      return *leader_index;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("etcd had no leader for {} s", ToSeconds(kLeaderTimeout))};
  }

  void KillControlHost(int host_index) override { SignalControlHost(host_index, SIGKILL); }
  void PauseControlHost(int host_index) override { SignalControlHost(host_index, SIGSTOP); }
  void ResumeControlHost(int host_index) override { SignalControlHost(host_index, SIGCONT); }
  void SetEtcdMemberPaused(int host_index, bool is_paused) override {
    etcd_members_.at(host_index).SendSignal(is_paused ? SIGSTOP : SIGCONT);
  }

  Status RestartControlHost(int host_index) override {
    const Status status = etcd_members_.at(host_index).Start();
    return status ? monitors_.at(host_index).Start() : status;
  }

  void KillDirectory() override {
    for (ChildProcess& member : directory_members_) member.SendSignal(SIGKILL);
  }

  Status RestartDirectory() override {
    for (ChildProcess& member : directory_members_) {
      if (Status status = member.Start(); !status) return status;
    }
    return kOk;
  }

 private:
  int CountControlHosts() const { return static_cast<int>(layout_.monitor_addresses.size()); }

  std::vector<std::string> AddPrefix(int cell_index, std::vector<std::string> command) const {
    const std::vector<std::string>& prefix = layout_.cells[cell_index].command_prefix;
    command.insert(command.begin(), prefix.begin(), prefix.end());
    return command;
  }

  std::vector<std::string> MakeMemberCommand(int host_index) const {
    return AddPrefix(host_index / kControlHostCount,
                     MakeEtcdCommand(directory_, layout_, host_index, GetEtcdTlsScope(host_index)));
  }

  Status StartCellRange(int begin_index, int end_index) {
    Status status = kOk;
    for (int index = begin_index * kControlHostCount; status && index < end_index * kControlHostCount;
         ++index)
      status = monitors_[index].Start();
    const auto node_indexes =
        std::views::iota(layout_.GetFirstNode(begin_index), layout_.GetFirstNode(end_index));
    for (const int index : node_indexes) {
      if (status) status = CreateDirectories(directory_ / GetNodeDiskPath(index));
      if (status)
        status = AddRondeProcess(nodes_, "node", layout_.GetCellOfNode(index),
                                 FormatNodeConfig(options_, layout_, index));
      if (status && options_.enable_fault_injection) status = WriteFaultFile(index);
      if (status) status = nodes_[index].Start();
    }
    for (const int index : node_indexes) {
      const int cell_index = layout_.GetCellOfNode(index);
      const auto has_started = [&] { return ReadFromNode(index, "/readyz") || IsCellRetired(cell_index); };
      if (status) status = WaitForStart(nodes_[index], has_started);
    }
    // They never become ready, and a command would take them for the cluster.
    for (const int index : node_indexes) {
      if (status && retired_cells_.contains(layout_.GetCellOfNode(index))) nodes_[index].KillAndWait();
    }
    return status;
  }

  bool IsCellRetired(int cell_index) {
    if (!layout_.HasDirectory()) return false;
    if (retired_cells_.contains(cell_index)) return true;
    const std::optional<std::string> body =
        ReadFromNode(layout_.GetFirstNode(cell_index), "/v1/cells", kCellListTimeout);
    if (!body) return false;
    const boost::json::array cells = boost::json::parse(*body).at("cells").as_array();
    for (const boost::json::value& cell : cells) {
      if (cell.at("name").as_string() == layout_.GetCellName(cell_index) && cell.at("state") == "retired")
        retired_cells_.insert(cell_index);
    }
    return retired_cells_.contains(cell_index);
  }

  std::optional<std::string> ReadFromNode(int node_index, std::string target,
                                          TimeDelta timeout = kRequestTimeout) {
    const Result<HttpResponse> response = http_client_.SendRequestAndWait(
        layout_.http_addresses[node_index], {"GET", std::move(target), "Bearer " + keys_.api_key}, timeout);
    return response && response->status == 200 ? std::optional(response->body) : std::nullopt;
  }

  bool HaveCellsJoined(int node_index) {
    const std::optional<std::string> body = ReadFromNode(node_index, "/v1/cells", kCellListTimeout);
    if (!body) return false;
    const boost::json::array cells = boost::json::parse(*body).at("cells").as_array();
    return cells.size() == layout_.cells.size() &&
           std::ranges::none_of(cells,
                                [](const boost::json::value& cell) { return cell.at("state") == "joining"; });
  }

  Path GetLogPath(std::string_view role, size_t index) const {
    return directory_ / "logs" / fmt::format("{}-{}.log", role, index);
  }

  // Exists once etcd's data has an https URL for the member.
  Path GetPeerTlsMarkerPath(int host_index) const {
    return directory_ / kEtcdTlsDirectoryName / fmt::format("etcd-{}.peer-tls", host_index);
  }

  EtcdTlsScope GetEtcdTlsScope(int host_index) const {
    if (!options_.enable_etcd_tls) return EtcdTlsScope::kNone;
    return exists(GetPeerTlsMarkerPath(host_index)) ? EtcdTlsScope::kClientsAndPeers : EtcdTlsScope::kClients;
  }

  Status PrepareEtcdTls() {
    etcd_client_.emplace(loop_);
    if (!options_.enable_etcd_tls) return kOk;
    const Path tls_directory = directory_ / kEtcdTlsDirectoryName;
    Status status = GenerateEtcdCertificates(
        tls_directory, {layout_.etcd_client_addresses.begin(), layout_.etcd_client_addresses.end()});
    for (int index = 0; status && index < CountControlHosts(); ++index) {
      const bool is_cell_new =
          !exists(directory_ / fmt::format("etcd-{}", index - index % kControlHostCount));
      if (is_cell_new) status = WriteWholeFile(GetPeerTlsMarkerPath(index), "");
    }
    if (!status) return status;
    const auto tls = LoadEtcdTls(tls_directory / kEtcdClientDirectoryName);
    if (!tls) return tls.GetError();
    etcd_client_.emplace(loop_, std::map<std::string, std::string>(), *tls);
    return kOk;
  }

  // Migrates one member of a cluster that was created without TLS. It can be repeated after an interruption.
  Status EnablePeerTls(int host_index) {
    const auto update_peer_url = [&] {
      const Result<HttpResponse> status = etcd_client_->SendRequestAndWait(
          layout_.etcd_client_addresses[host_index], MakeStatusRequest(), kLeaderTimeout);
      const auto request = status
                               ? MakeMemberUpdateRequest(
                                     *status, "https://" + layout_.etcd_peer_addresses[host_index].ToString())
                               : std::nullopt;
      const std::optional<int> leader_index = PollEtcdLeader(0);
      if (!request || !leader_index) return false;
      const Result<HttpResponse> response = etcd_client_->SendRequestAndWait(
          layout_.etcd_client_addresses[*leader_index], *request, kLeaderTimeout);
      return response && response->status == 200;
    };
    Status status = WaitForStart(etcd_members_[host_index], update_peer_url);
    if (status) status = WriteWholeFile(GetPeerTlsMarkerPath(host_index), "");
    if (!status) return status;
    etcd_members_[host_index].KillAndWait();
    etcd_members_[host_index].SetCommand(MakeMemberCommand(host_index));
    return etcd_members_[host_index].Start();
  }

  Path GetSnapshotPath(int node_index) const {
    return directory_ / (GetNodeDiskPath(node_index) + "-snapshot");
  }

  Status AddRondeProcess(std::deque<ChildProcess>& processes, const std::string& role, int cell_index,
                         std::string_view config) {
    const Path config_path = directory_ / fmt::format("{}-{}.toml", role, processes.size());
    std::vector<std::string> command = {options_.ronde_executable, role, config_path};
    // As in the systemd unit. See journal/decisions/forwarding_regression.md.
    if (&processes == &nodes_) command.insert(command.begin(), {"env", "MIMALLOC_LARGE_OS_PAGES=1"});
    if (&processes == &nodes_ && !options_.node_core_lists.empty())
      command.insert(command.begin(),
                     {"taskset", "--cpu-list", options_.node_core_lists.at(processes.size())});
    processes.emplace_back(AddPrefix(cell_index, std::move(command)), GetLogPath(role, processes.size()));
    return WriteWholeFile(config_path, config);
  }

  Status WriteFaultFile(int node_index) {
    if (!options_.enable_fault_injection) {
      return Error{ErrorCode::kInvalidArgument, "the cluster was started with enable_fault_injection=false"};
    }
    return WriteWholeFile(directory_ / GetNodeFaultFilePath(node_index),
                          FormatFaultSettings(faults_[node_index]));
  }

  void SignalControlHost(int host_index, int signal_number) {
    etcd_members_.at(host_index).SendSignal(signal_number);
    monitors_.at(host_index).SendSignal(signal_number);
  }

  std::optional<int> PollEtcdLeader(int cell_index) {
    for (int index = cell_index * kControlHostCount; index < (cell_index + 1) * kControlHostCount; ++index) {
      const Result<HttpResponse> response = etcd_client_->SendRequestAndWait(
          layout_.etcd_client_addresses[index], MakeStatusRequest(), kRequestTimeout);
      if (response && IsLeaderStatus(*response)) return index;
    }
    return std::nullopt;
  }

  // Fails as soon as any process exits.
  Status WaitForStart(const ChildProcess& process, const std::function<bool()>& is_ready) {
    std::vector<std::string> exits;
    if (!WaitUntil([&] { return !(exits = PollUnexpectedExits()).empty() || is_ready(); }, kStartTimeout)) {
      return Error{ErrorCode::kTimeout, fmt::format("the cluster was not ready after {} s. End of {}:\n{}",
                                                    ToSeconds(kStartTimeout), process.GetLogPath().native(),
                                                    process.ReadLogTail())};
    }
    return exits.empty() ? Status(kOk) : Error{ErrorCode::kUnavailable, exits.front()};
  }

  const LocalClusterOptions options_;
  const Path directory_;
  std::vector<FaultSettings> faults_;
  FileDescriptor directory_lock_;
  PortReservations port_reservations_;
  ClusterKeys keys_;
  ClusterLayout layout_;
  EventLoop loop_;
  HttpClient http_client_{loop_};
  std::optional<HttpClient> etcd_client_;
  std::deque<ChildProcess> directory_members_;
  std::deque<ChildProcess> etcd_members_;
  std::deque<ChildProcess> monitors_;
  std::deque<ChildProcess> nodes_;
  std::set<int> retired_cells_;
};

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::Start(const LocalClusterOptions& options) try {
  RONDE_CHECK(options.node_count > 0 && options.zone_count > 0);
  LocalClusterOptions resolved_options = options;
  resolved_options.data_directory = std::filesystem::absolute(options.data_directory);
  resolved_options.ronde_executable = std::filesystem::canonical(options.ronde_executable);
  if (options.cells.empty()) resolved_options.cells = {{.node_count = options.node_count}};
  resolved_options.node_count = 0;
  for (const LocalCell& cell : resolved_options.cells) resolved_options.node_count += cell.node_count;
  auto cluster = std::make_unique<ProcessCluster>(std::move(resolved_options));
  Status status = cluster->PrepareDirectory();
  if (status) status = cluster->StartEtcdMembers();
  if (status) status = cluster->StartCells();
  if (!status) return status.GetError();
  return {std::move(cluster)};
} catch (const std::filesystem::filesystem_error& error) {
  return Error{ErrorCode::kUnavailable, error.what()};
}

}  // namespace ronde
