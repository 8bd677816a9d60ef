#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/io/datagram_socket.h"
#include "base/io/disk.h"
#include "base/io/metadata_store.h"
#include "platform/event_loop.h"

namespace ronde {

// The content of a fault file.
struct FaultSettings {
  bool drop_outgoing = false;  // Also cuts etcd in both directions, as TCP needs its acknowledgements.
  bool drop_incoming = false;
  bool is_disk_full = false;
  TimeDelta clock_offset{};
  bool is_metadata_cut = false;
  bool is_watch_stalled = false;  // Transactions are still answered.
  bool is_sync_failing = false;
};

std::string FormatFaultSettings(const FaultSettings& settings);

// Applies the faults in a file to a node's I/O, and reads the file again whenever it is replaced by a
// rename. It exists only in a node whose configuration sets `fault_file`, and outlives the wrappers.
class FaultInjector {
 public:
  static Result<std::unique_ptr<FaultInjector>> Start(EventLoop& loop,
                                                      const std::filesystem::path& fault_file);

  std::unique_ptr<DatagramSocket> WrapPeerSocket(std::unique_ptr<DatagramSocket> socket) const;
  std::unique_ptr<MetadataStore> WrapMetadataStore(std::unique_ptr<MetadataStore> store) const;
  std::unique_ptr<Disk> WrapDisk(std::unique_ptr<Disk> disk) const;

 private:
  FaultInjector(EventLoop& loop, std::filesystem::path fault_file);
  Status LoadSettings();

  EventLoop& loop_;
  const std::filesystem::path fault_file_;
  FaultSettings settings_;
  const FileDescriptor inotify_;
  Registration watch_;
};

}  // namespace ronde
