#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <random>
#include <thread>

#include "base/io/socket_address.h"
#include "platform/file_descriptor.h"
#include "tools/loadgen/region_conditions.h"

namespace ronde::tools {

// A network namespace for each region, and a thread that passes IP packets between them with the links' delay
// and loss. Each region has one address. The creating thread moves to a further namespace, which reaches
// every region without delay, also during a partition.
class RegionNetwork {
 public:
  // Needs root, or a user namespace. `layout` must outlive the result.
  static Result<std::unique_ptr<RegionNetwork>> Create(const DeploymentLayout& layout);

  // With port zero.
  static SocketAddress GetRegionAddress(int region_index);
  static SocketAddress GetObserverAddress();

  // The arguments that run a command in the region.
  std::vector<std::string> CreateCommandPrefix(int region_index) const;
  // Moves the calling thread, and those that it starts from then on. Thread-safe, like the next two.
  void EnterRegion(int region_index) const;
  // See RegionConditions.
  void SetFault(uint32_t event_index, const WorkloadEvent& event, bool is_active);
  // The IP bytes that have been passed from one region to another.
  uint64_t CountBytes() const { return byte_count_; }

 private:
  struct Site {
    FileDescriptor network_namespace;
    FileDescriptor tunnel;
  };
  struct Packet {
    Timestamp arrival_time;
    Bytes data;
  };

  explicit RegionNetwork(const DeploymentLayout& layout);

  // Moves the calling thread to a new namespace that has `address`.
  Status AddSite(const SocketAddress& address);
  void ForwardPackets(const std::stop_token& stop_token);
  void RoutePacket(int source_index, ByteView packet);
  // Returns when the next packet is due.
  Timestamp DeliverDuePackets();
  void WritePacket(size_t site_index, ByteView packet) const;

  const int region_count_;
  std::vector<Site> sites_;  // The regions, then the observer.
  std::mutex conditions_mutex_;
  RegionConditions conditions_;
  std::atomic<uint64_t> byte_count_ = 0;
  // Only `thread_` uses these. There is a queue for each source and destination region.
  std::vector<std::deque<Packet>> queues_;
  std::mt19937_64 random_engine_{std::random_device()()};
  std::jthread thread_;
};

}  // namespace ronde::tools
