#include "platform/fault_injector.h"

#include <spdlog/spdlog.h>
#include <sys/inotify.h>

#include <map>

#include "base/io/faulty_metadata_store.h"
#include "platform/toml_file.h"

namespace ronde {
namespace {

class PartitionedSocket final : public DatagramSocket {
 public:
  PartitionedSocket(const FaultSettings& settings, std::unique_ptr<DatagramSocket> socket)
      : settings_(settings), socket_(std::move(socket)) {}

  SocketAddress GetLocalAddress() const override { return socket_->GetLocalAddress(); }

  void SetReceiver(Receiver receiver) override {
    socket_->SetReceiver([this, receiver = std::move(receiver)](
                             const SocketAddress& source, MutableByteView datagram, Timestamp arrival_time) {
      if (receiver && !settings_.drop_incoming) receiver(source, datagram, arrival_time);
    });
  }

  MutableByteView QueueMessage(const SocketAddress& destination, size_t size, size_t segment_size) override {
    if (!settings_.drop_outgoing) return socket_->QueueMessage(destination, size, segment_size);
    dropped_message_.resize(size);
    return dropped_message_;
  }

 private:
  const FaultSettings& settings_;
  const std::unique_ptr<DatagramSocket> socket_;
  Bytes dropped_message_;
};

class FaultyDisk final : public Disk {
 public:
  FaultyDisk(const FaultSettings& settings, std::unique_ptr<Disk> disk)
      : settings_(settings), disk_(std::move(disk)) {}

  void WriteFile(std::string name, uint64_t offset, Bytes data, StatusCallback callback) override {
    if (settings_.is_sync_failing && !settings_.is_disk_full)
      failing_ranges_.emplace(name, std::pair(offset, data.size()));
    if (!settings_.is_disk_full) {
      return disk_->WriteFile(std::move(name), offset, std::move(data), std::move(callback));
    }
    // An empty read keeps the failure in order with the file's other operations.
    disk_->ReadFile(name, 0, 0, [name, callback = std::move(callback)](const Result<Bytes>&) {
      errno = ENOSPC;
      callback(MakeSystemError("write", name));
    });
  }
  void SyncFile(std::string name, StatusCallback callback) override {
    const auto [first, last] = failing_ranges_.equal_range(name);
    if (first == last) return disk_->SyncFile(std::move(name), std::move(callback));
    // Linux reports a failed writeback once, and drops its data.
    for (auto range = first; range != last; ++range)
      disk_->WriteFile(name, range->second.first, Bytes(range->second.second), [](const Status&) {});
    failing_ranges_.erase(first, last);
    disk_->SyncFile(name, [name, callback = std::move(callback)](const Status&) {
      errno = EIO;
      callback(MakeSystemError("fdatasync", name));
    });
  }
  void ReadFile(std::string name, uint64_t offset, size_t size,
                std::function<void(Result<Bytes>)> callback) override {
    disk_->ReadFile(std::move(name), offset, size, std::move(callback));
  }
  void RemoveFile(std::string name, StatusCallback callback) override {
    failing_ranges_.erase(name);
    disk_->RemoveFile(std::move(name), std::move(callback));
  }
  void ListFiles(std::function<void(Result<std::vector<FileInfo>>)> callback) override {
    disk_->ListFiles(std::move(callback));
  }

 private:
  const FaultSettings& settings_;
  const std::unique_ptr<Disk> disk_;
  std::multimap<std::string, std::pair<uint64_t, size_t>> failing_ranges_;  // Offset and size, by file name.
};

}  // namespace

std::string FormatFaultSettings(const FaultSettings& settings) {
  return fmt::format(
      "drop_outgoing = {}\ndrop_incoming = {}\ndisk_full = {}\nclock_offset_us = {}\n"
      "metadata_cut = {}\nwatch_stalled = {}\nsync_fails = {}\n",
      settings.drop_outgoing, settings.drop_incoming, settings.is_disk_full, settings.clock_offset.count(),
      settings.is_metadata_cut, settings.is_watch_stalled, settings.is_sync_failing);
}

FaultInjector::FaultInjector(EventLoop& loop, std::filesystem::path fault_file)
    : loop_(loop), fault_file_(std::move(fault_file)), inotify_(inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

Result<std::unique_ptr<FaultInjector>> FaultInjector::Start(EventLoop& loop,
                                                            const std::filesystem::path& fault_file) {
  std::unique_ptr<FaultInjector> injector(new FaultInjector(loop, std::filesystem::absolute(fault_file)));
  const int descriptor = injector->inotify_.GetValue();
  if (descriptor < 0 ||
      inotify_add_watch(descriptor, injector->fault_file_.parent_path().c_str(), IN_MOVED_TO) < 0) {
    return MakeSystemError("watch", fault_file.native());
  }
  if (const Status status = injector->LoadSettings(); !status) return status.GetError();
  injector->watch_ = loop.WatchReadable(descriptor, [descriptor, injector = injector.get()] {
    std::array<char, 4096> events;
    if (read(descriptor, events.data(), events.size()) <= 0) return;
    if (const Status status = injector->LoadSettings(); !status)
      spdlog::error("{}", status.GetError().message);
  });
  return injector;
}

Status FaultInjector::LoadSettings() {
  constexpr int64_t kMaxOffset = TimeDelta(std::chrono::years(100)).count();
  Result<TomlReader> reader = LoadTomlFile(fault_file_);
  if (!reader) return reader.GetError();
  const FaultSettings settings{
      .drop_outgoing = reader->ReadBoolean("drop_outgoing", false),
      .drop_incoming = reader->ReadBoolean("drop_incoming", false),
      .is_disk_full = reader->ReadBoolean("disk_full", false),
      .clock_offset = TimeDelta(reader->ReadInteger("clock_offset_us", -kMaxOffset, kMaxOffset, 0)),
      .is_metadata_cut = reader->ReadBoolean("metadata_cut", false),
      .is_watch_stalled = reader->ReadBoolean("watch_stalled", false),
      .is_sync_failing = reader->ReadBoolean("sync_fails", false)};
  if (Status status = reader->Finish(); !status) return status;
  settings_ = settings;
  loop_.SetWallClockOffset(settings.clock_offset);
  spdlog::info("fault injection settings={:?}", FormatFaultSettings(settings));
  return kOk;
}

std::unique_ptr<DatagramSocket> FaultInjector::WrapPeerSocket(std::unique_ptr<DatagramSocket> socket) const {
  return std::make_unique<PartitionedSocket>(settings_, std::move(socket));
}

std::unique_ptr<MetadataStore> FaultInjector::WrapMetadataStore(std::unique_ptr<MetadataStore> store) const {
  return CreateFaultyMetadataStore(
      loop_,
      {.is_partitioned =
           [this] { return settings_.drop_outgoing || settings_.drop_incoming || settings_.is_metadata_cut; },
       .is_watch_stalled = [this] { return settings_.is_watch_stalled; }},
      std::move(store));
}

std::unique_ptr<Disk> FaultInjector::WrapDisk(std::unique_ptr<Disk> disk) const {
  return std::make_unique<FaultyDisk>(settings_, std::move(disk));
}

}  // namespace ronde
