#pragma once

#include <functional>
#include <limits>
#include <map>

#include "base/counters.h"
#include "base/io/timer.h"
#include "base/result.h"
#include "cluster/membership/membership.h"
#include "cluster/overload/cluster_capacity.h"
#include "cluster/overload/demand_forecast.h"
#include "cluster/overload/excess_estimator.h"
#include "cluster/overload/inferred_load.h"
#include "cluster/overload/link_capacity.h"
#include "cluster/overload/load_shedder.h"

namespace ronde {

// The one owner of a node's overload decisions: whom it admits, how much video it sheds, and which load it
// publishes for placement. A load is a share of a capacity. See docs/operate/overload.md.
class OverloadControl {
 public:
  static constexpr TimeDelta kSampleInterval = 100ms;

  struct Config {
    // Returns the usage since its previous call. Null for a machine without limits.
    std::function<ResourceUsage()> measure_usage;
    std::optional<DataRate> link_rate;
    // Without it the node admits every client and sheds nothing, which shows what its machine carries.
    bool is_enabled = true;
    // See Messenger. May be null.
    std::function<bool()> is_network_congested;
    // The total of pictures for which an encoder was still busy. May be null.
    std::function<uint64_t()> count_skipped_pictures;
    // Bounds the renditions whose cost has not been measured yet.
    int max_starting_rendition_count = std::numeric_limits<int>::max();
  };

  // Each includes the clients whose media has not started yet, and those that new calls will bring.
  struct Loads {
    double packet_path = 0;
    double link = 0;
    double encoder = 0;
    double network = 0;
  };

  OverloadControl(Config config, Scheduler& scheduler, Membership& membership, Counters& counters);

  // Whether a client of `priority` would be admitted now.
  bool HasRoomFor(ClientPriority priority) const { return !FindShortage(priority); }
  // If not, no other node would admit it either.
  bool HasClusterRoomFor(ClientPriority priority) const;
  // Counts a refusal, which is kUnavailable with a retry time. The clients of one call are told to retry at
  // the same time, so that it is admitted as a whole.
  Status AdmitClient(ClientPriority priority, const CallId& call_id);
  // Counts an admitted client until the registration, which must not outlive this object, is destroyed. A
  // browser in a small meeting has a `weight` of about 1.
  Registration AddClient(ClientPriority priority, const CallId& call_id, double weight);
  // Whether the cores have time for one more rendition besides `rendition_count`.
  bool HasRoomForRendition(size_t rendition_count) const;
  // How many of the node's slots its cores can encode, including the `rendition_count` that are in use.
  int CountUsableSlots(int rendition_count) const;
  // Counts a new rendition at the cost of the `previous_count` running ones, until it is measured.
  void AddRendition(size_t previous_count);

  // See LoadShedder. `observer` runs after each sample that leaves or has left a depth above zero.
  double GetSheddingDepth() const { return shedder_.GetDepth(); }
  void SetSheddingObserver(std::function<void()> observer) { shedding_observer_ = std::move(observer); }
  // `observer` runs after each sample that shows more work than the node can do, unless the network is
  // congested.
  void SetExcessObserver(std::function<void(const Excess&)> observer) {
    excess_observer_ = std::move(observer);
  }
  // Returns the client weight that would raise no load above `max_load`, and keeps up to `weight` of it for
  // the next resumes. A node that has just been saturated has none.
  double ReserveWeight(uint64_t reservation_id, double weight, double max_load);
  void ReduceReservation(uint64_t reservation_id, double weight);
  // Whether the node accepts standby connections of that call. One that is much slower than the others takes
  // a share of the calls that matches its speed.
  bool AcceptsStandbys(const CallId& call_id) const;
  // `observer` gets the time for which frames should wait to be sent together: at once, and after each
  // change.
  void SetBatchDelayObserver(std::function<void(TimeDelta)> observer);
  // How many standby connections per second this node's clients may open. Each node's clients open theirs on
  // other nodes, so that is also about the rate at which a node accepts them.
  double GetStandbyRate() const;

  double GetClientWeight() const { return client_weight_; }
  Loads GetLoads() const { return PredictLoads(client_weight_ + growth_weight_); }
  // The highest load that a lost zone would raise, and at least 1 while video is shed.
  double GetNodeLoad() const;
  // From the loads that the nodes have published. It is up to 200 ms old.
  const ClusterCapacity& GetClusterCapacity() const;
  std::optional<DataRate> GetLinkRate() const { return link_capacity_.GetRate(); }

 private:
  struct Shortage {
    std::string_view resource;
    double load = 0;
    double limit = 0;
    // Only the forecast exceeds the limit, so a measurement may soon admit the client.
    bool is_predicted = false;
  };

  struct NewCall {
    Timestamp start_time;
    double client_weight = 0;  // Of its first client.
    int client_count = 0;
    Timestamp join_time;  // Of its latest client.

    double GetGrowthWeight(Timestamp now) const;
  };

  struct Reservation {
    uint64_t id = 0;
    double weight = 0;
    Timestamp expiry_time;
  };

  Loads PredictLoads(double client_weight) const;
  // The highest load, that of all cores included, for a reservation.
  double PredictHighestLoad(double client_weight) const;
  std::optional<Shortage> FindShortage(ClientPriority priority) const;
  TimeDelta SelectRetryPeriod(ClientPriority priority, const Shortage& shortage);
  // The load per weight if one core did all the work, or zero if it is unknown.
  double MeasureCoreCost() const;
  double GetMinClientCost() const;
  double GetLinkShare(double bits_per_second) const;
  int CountStartingRenditions() const;
  // The share of all cores that the packet path will take once its clients' media has started.
  double PredictPacketPathCoreShare() const;
  // The encoder load up to which renditions are admitted.
  double GetEncoderLimit() const;
  // The share of all cores that the running renditions and the packet path would take after a zone's loss.
  double PredictCoreLoadAfterLoss() const;
  double EstimateRenditionCost(size_t rendition_count) const;
  void UpdateInferredLoads(const ResourceUsage& usage);
  void UpdateBatchDelay();
  void UpdateExcess(const ResourceUsage& usage, double bit_rate, bool has_skipped_pictures);
  void TakeSample();

  const Config config_;
  Scheduler& scheduler_;
  Membership& membership_;
  Counters& counters_;
  double client_weight_ = 0;
  std::map<CallId, NewCall> new_calls_;
  double surge_weight_ = 0;   // Of recent resumes. It decays.
  double growth_weight_ = 0;  // The sum for `new_calls_`.
  TimeDelta time_without_queue_ = 1h;
  double packet_path_core_count_ = 1;
  double nominal_core_count_ = 1;  // The same without contention.
  DemandForecast packet_path_;
  DemandForecast link_;  // In bits per second.
  DemandForecast encoder_;
  DemandForecast encoder_core_share_;
  DemandForecast packet_path_core_share_;
  std::vector<Timestamp> rendition_start_times_;
  double settled_rendition_cost_ = 0;
  Timestamp rendition_cost_expiry_time_;
  LinkCapacity link_capacity_;
  InferredLoad network_;
  InferredLoad shared_cores_;  // Of the encoders and the packet path together.
  uint64_t skipped_picture_count_ = 0;
  Timestamp skipped_picture_time_ = Timestamp::min();
  LoadShedder shedder_;
  std::function<void()> shedding_observer_;
  ExcessEstimator excess_estimator_;
  std::function<void(const Excess&)> excess_observer_;
  Timestamp excess_time_ = Timestamp::min();
  bool is_input_waiting_ = false;
  std::deque<Reservation> reservations_;  // The oldest first.
  TimeDelta batch_delay_{};
  std::function<void(TimeDelta)> batch_delay_observer_;
  Timestamp sample_time_;
  mutable ClusterCapacity cluster_capacity_;
  mutable Timestamp cluster_capacity_expiry_time_;
  // When the refusals so far would end if they were paced to their share of the packet path.
  Timestamp refusal_end_time_;
  int capacity_ = 0;  // See NodeLoad.
  Timer sample_timer_;
};

}  // namespace ronde
