#pragma once

#include "base/io/disk.h"
#include "gateway/sip/announced_ports.h"

namespace ronde {

// The ports that rooms have got from this node and have not released, on the node's disk. A metadata store
// that is restored from a backup lacks the latest ones. No call waits for the disk.
class UsedPortFile {
 public:
  // `on_loaded` gets the end of the quarantine of each port of an earlier incarnation.
  UsedPortFile(Scheduler& scheduler, Disk& disk,
               std::function<void(const std::map<uint16_t, WallTime>&)> on_loaded);

  bool IsLoaded() const { return is_loaded_; }
  void AddPort(uint16_t rtp_port);
  void QuarantinePort(uint16_t rtp_port);
  void RemovePort(uint16_t rtp_port);

 private:
  std::map<uint16_t, WallTime> LoadPorts(const Result<Bytes>& content);
  void SetEntry(uint16_t rtp_port, uint32_t entry);
  void ScheduleWrite();
  void WriteChanges();

  Scheduler& scheduler_;
  Disk& disk_;
  std::map<uint16_t, uint32_t> changes_;  // The entries that are not written yet, by port.
  bool is_loaded_ = false;
  bool is_syncing_ = false;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
