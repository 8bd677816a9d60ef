#include "cluster/overload/overload_control.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/failover_budget.h"
#include "base/hash.h"
#include "base/io/backoff.h"

namespace ronde {
namespace {

// More packets would take time that running renditions need.
constexpr double kEncoderLimit = 0.9;
// From here on, the encoders would skip pictures.
constexpr double kMaxCoreLoadAfterLoss = 0.96;
// Until the median of the encoder load includes a new rendition.
constexpr TimeDelta kRenditionSettlingTime = 1100ms;
// A rendition costs less until its senders have resumed.
constexpr TimeDelta kRenditionInputTimeout = 3s;
// Shedding cannot make room for a resume any more, and another node may be faster.
constexpr TimeDelta kMaxResumeQueueDelay = 200ms;
constexpr double kMaxResumeDepth = 3;
// The joins that have waited in that queue were abandoned, and would replace sessions that are still in use.
constexpr TimeDelta kQueueDrainTime = 400ms;

// Assumed per weight until it is measured. A higher cost admits a burst on an idle node in smaller steps.
constexpr double kMinCoreCost = 1.0 / 620;
constexpr double kMinBitRateCost = 1.2e6;
// A lower load is mostly the fixed work of a node.
constexpr double kMinMeasuredLoad = 0.08;
// A lower load is mostly handshakes and small batches, so it overstates what further clients cost.
constexpr double kMinExtrapolatedLoad = 0.35;
// A higher load per weight is caused by other processes, so refusals and shedding would not lower it.
constexpr double kMaxLoadPerWeight = 1.0 / 12;
// Beyond this, the main thread limits the packet path.
constexpr double kMaxAssumedCoreCount = 6;

// The first participant of a call reserves room for this many, and the reservation fades after half of this
// time. Otherwise a burst would fill the node with parts of calls.
constexpr double kMeanCallSize = 6;
constexpr TimeDelta kCallGrowthDuration = 8s;
// It fades over this time after each later participant, so that small calls do not hold room that they never
// use.
constexpr TimeDelta kMaxJoinInterval = 2s;
// Most calls stay smaller than their reservations. So those may exceed the cluster's limit by this much, and
// fill a node up to the second load.
constexpr double kGrowthAllowance = 0.08;
constexpr double kMaxReservedNodeLoad = 0.85;

// Sheds after 2 s of congestion. A burst of resumes ends sooner, and shedding costs messages.
constexpr double kNetworkLoadIncrease = 0.008;
constexpr double kSharedCoreLoadIncrease = 0.25;
// Shedding needs four samples in a row, so a single skipped picture has no effect.
constexpr TimeDelta kSkippedPictureHoldTime = 250ms;
// Below this load of the packet path, shedding frees no time worth the video.
constexpr double kMinSharedPacketPathLoad = 0.15;
// Beyond it viewers lose tiles, which is worse than a skipped picture; see
// journal/decisions/overload_shedding.md.
constexpr double kMaxSharedCoreDepth = 1.9;

constexpr TimeDelta kResumeRetryDelay = 400ms;
constexpr TimeDelta kMinRetryDelay = 1s;
constexpr TimeDelta kPredictedRetryPeriod = 2s;
constexpr TimeDelta kMeasuredRetryPeriod = 8s;
// For new calls in a lasting congestion, to which each attempt adds a handshake and an offer.
constexpr TimeDelta kCongestedRetryPeriod = 32s;
// A refusal, with its handshake, takes as much of the packet path as serving a browser for this long.
constexpr TimeDelta kRefusalCost = 200ms;
// Beyond this load, retries are spread over a longer period. A lower one leaves freed capacity unused for
// longer.
constexpr double kMaxRefusalLoad = 0.03;
// The same while frames are batched, when the node is far from admitting a call.
constexpr double kMaxBatchingRefusalLoad = 0.005;
constexpr int kRetryPeriodPerBacklog = 4;
// Of the load that resumed clients are about to add, per sample, as the measurements take over.
constexpr double kSurgeDecay = 0.85;
// A resume starts with keyframes. Full cores only delay them, but a full link drops them.
constexpr double kLinkSurgeFactor = 1.5;
// Batches grow with the load, so full cores still serve everyone. Only their queue starts shedding.
constexpr double kMaxHarmlessLoad = LoadShedder::kTargetLoad - 0.01;
// Above the load that admission allows, as after a failure, frames wait this long to share messages. A longer
// delay saves little more, and adds jitter to audio.
constexpr TimeDelta kBatchDelay = 20ms;
// Batching leaves at least this share of the measured load. It ends at the admission limit, and starts that
// much higher, so it neither oscillates nor makes room for new clients.
constexpr double kMinBatchedLoadShare = 0.78;
// With batching, the cores carry a predicted load up to this, so no video is shed ahead of it.
constexpr double kMaxBatchedLoad = 1.1;
// A standby's handshakes take as much of the packet path as serving a browser for this long, and at least the
// second time on the main thread.
constexpr TimeDelta kStandbyCost = 1500ms;
constexpr TimeDelta kMinStandbyDuration = 1ms;
// They take half of the headroom below the first load, and at least the second load.
constexpr double kMaxLoadWithStandbys = 0.85;
constexpr double kMinStandbyLoad = 0.01;
// While input waits for longer, no standby is allowed, and full cores that shed video go on doing so.
constexpr TimeDelta kMaxIdleQueueDelay = 5ms;
constexpr TimeDelta kClusterCapacityLifetime = 200ms;
// A phone without a standby connection has resumed by then.
constexpr TimeDelta kReservationLifetime = 1500ms;
// The forecasts are wrong until a saturated node has measured its new costs, so it asks for no work
// meanwhile.
constexpr TimeDelta kExcessHoldTime = 10s;
// Below this share of its cores, other processes take the time that the encoders lack.
constexpr double kMinUncontendedShare = 0.6;
// The cost of a client also varies with the calls, by up to this factor.
constexpr double kMinSlowCostRatio = 2;

constexpr std::array<std::string_view, 3> kClassNames = {"new_calls", "joins", "resumes"};

int ToLoadPercent(double load) { return static_cast<int>(std::lround(100 * std::min(load, 2.0))); }

}  // namespace

OverloadControl::OverloadControl(Config config, Scheduler& scheduler, Membership& membership,
                                 Counters& counters)
    : config_(std::move(config)),
      scheduler_(scheduler),
      membership_(membership),
      counters_(counters),
      link_capacity_(config_.link_rate),
      network_(kNetworkLoadIncrease),
      shared_cores_(kSharedCoreLoadIncrease, kFailoverDeadline / kSampleInterval),
      sample_time_(scheduler.GetNow()),
      sample_timer_(scheduler, [this] { TakeSample(); }, Timer::Priority::kUrgent) {
  for (const std::string_view name : kClassNames)
    counters.GetCounter(fmt::format("overload_refused_{}", name));
  if (!config_.measure_usage) return;
  packet_path_core_count_ = nominal_core_count_ = config_.measure_usage().packet_path_core_count;
  const double link_capacity =
      config_.link_rate ? static_cast<double>(config_.link_rate->GetBitsPerSecond()) / kMinBitRateCost
                        : HUGE_VAL;
  capacity_ = static_cast<int>(std::min(packet_path_core_count_ / kMinCoreCost, link_capacity));
  sample_timer_.StartAfter(kSampleInterval);
}

double OverloadControl::GetLinkShare(double bits_per_second) const {
  const std::optional<DataRate> rate = link_capacity_.GetRate();
  return rate ? bits_per_second / static_cast<double>(std::max<int64_t>(rate->GetBitsPerSecond(), 1)) : 0;
}

// A call's cost grows with the square of its size.
double OverloadControl::NewCall::GetGrowthWeight(Timestamp now) const {
  const double missing_count = std::max(kMeanCallSize - client_count * client_count / kMeanCallSize, 0.0);
  double remaining_share = 2 * (1 - ToSeconds(now - start_time) / ToSeconds(kCallGrowthDuration));
  if (client_count > 1)
    remaining_share = std::min(remaining_share, 1 - ToSeconds(now - join_time) / ToSeconds(kMaxJoinInterval));
  return client_weight * missing_count * std::clamp(remaining_share, 0.0, 1.0);
}

double OverloadControl::MeasureCoreCost() const {
  return packet_path_.GetUsage() >= kMinMeasuredLoad ? packet_path_.GetLowestCost() : 0;
}

// A node without clients would otherwise attract a whole burst, and admit it at the assumed cost.
double OverloadControl::GetMinClientCost() const {
  double core_cost = MeasureCoreCost();
  if (core_cost == 0) {
    core_cost = kMinCoreCost * GetClusterCapacity().client_cost_percent / 100;
    if (packet_path_.GetSettledWeight() >= kMeanCallSize)
      core_cost = std::min(core_cost, packet_path_.GetLowestCost());
  }
  // At a low load, one thread does the work that the others will share.
  return std::max(core_cost, kMinCoreCost) / std::min(packet_path_core_count_, kMaxAssumedCoreCount);
}

OverloadControl::Loads OverloadControl::PredictLoads(double client_weight) const {
  if (!config_.measure_usage) return {};
  const double min_cost = GetMinClientCost();
  const double usage = packet_path_.GetUsage();
  const double max_load = usage < kMinExtrapolatedLoad ? usage + min_cost * client_weight : HUGE_VAL;
  return {std::min(packet_path_.PredictUsage(client_weight, min_cost), max_load),
          GetLinkShare(link_.PredictUsage(client_weight, kMinBitRateCost)), encoder_.GetUsage(),
          network_.GetLoad()};
}

double OverloadControl::GetNodeLoad() const {
  const Loads loads = GetLoads();
  return std::max({loads.packet_path, loads.link, shedder_.GetDepth() > 0 ? 1.0 : 0.0});
}

const ClusterCapacity& OverloadControl::GetClusterCapacity() const {
  if (scheduler_.GetNow() >= cluster_capacity_expiry_time_) {
    cluster_capacity_expiry_time_ = scheduler_.GetNow() + kClusterCapacityLifetime;
    cluster_capacity_ = MeasureClusterCapacity(membership_);
  }
  return cluster_capacity_;
}

bool OverloadControl::HasClusterRoomFor(ClientPriority priority) const {
  return !config_.is_enabled ||
         GetClusterCapacity().mean_load <= GetClusterCapacity().GetAdmissionLimit(priority);
}

std::optional<OverloadControl::Shortage> OverloadControl::FindShortage(ClientPriority priority) const {
  if (!config_.is_enabled) return std::nullopt;
  if (priority == ClientPriority::kResume) {
    if (time_without_queue_ >= kQueueDrainTime) return std::nullopt;
    return Shortage{"packet path", 1, 1};
  }
  const ClusterCapacity& cluster = GetClusterCapacity();
  const double cluster_limit = cluster.GetAdmissionLimit(priority);
  const double limit = cluster.GetNodeAdmissionLimit(priority);
  // A join takes what its call has reserved.
  const Loads loads = PredictLoads(client_weight_);
  const Loads full_loads = GetLoads();
  const double full_load = std::max(full_loads.packet_path, full_loads.link);
  if (loads.packet_path > limit)
    return Shortage{"packet path", loads.packet_path, limit, packet_path_.GetUsage() <= cluster_limit};
  if (loads.link > limit)
    return Shortage{"link", loads.link, limit, GetLinkShare(link_.GetUsage()) <= cluster_limit};
  const bool is_new_call = priority == ClientPriority::kNewCall;
  if (const double full_limit = std::max(kMaxReservedNodeLoad, limit); is_new_call && full_load > full_limit)
    return Shortage{"node with its new calls", full_load, full_limit, true};
  if (loads.network > limit) return Shortage{"network", loads.network, limit};
  if (shedder_.GetDepth() > 0) return Shortage{"capacity", 1, limit, true};
  if (loads.encoder > kEncoderLimit) return Shortage{"encoding time", loads.encoder, kEncoderLimit};
  if (const double core_load = PredictCoreLoadAfterLoss(); core_load > kMaxCoreLoadAfterLoss)
    return Shortage{"cores after a zone's loss", core_load, kMaxCoreLoadAfterLoss};
  if (const double mean_load =
          cluster.mean_load - std::min(cluster.mean_growth_load, is_new_call ? kGrowthAllowance : HUGE_VAL);
      mean_load > cluster_limit) {
    return Shortage{
        "cluster", mean_load, cluster_limit,
        std::max(packet_path_.GetUsage(), GetLinkShare(link_.GetUsage())) < 2 * cluster_limit - limit};
  }
  return std::nullopt;
}

// The periods are powers of two, so the clients of a call meet again although their nodes name different
// ones.
TimeDelta OverloadControl::SelectRetryPeriod(ClientPriority priority, const Shortage& shortage) {
  const Timestamp now = scheduler_.GetNow();
  const TimeDelta cost = FromSeconds(ToSeconds(kRefusalCost) * packet_path_.GetCost(GetMinClientCost()) /
                                     (batch_delay_ > 0us ? kMaxBatchingRefusalLoad : kMaxRefusalLoad));
  refusal_end_time_ = std::min(std::max(refusal_end_time_, now) + cost, now + kCongestedRetryPeriod);
  if (priority == ClientPriority::kNewCall && network_.GetSheddingLoad() > 0) return kCongestedRetryPeriod;
  TimeDelta period = shortage.is_predicted ? kPredictedRetryPeriod : kMeasuredRetryPeriod;
  while (priority == ClientPriority::kNewCall && period < kCongestedRetryPeriod &&
         period < kRetryPeriodPerBacklog * (refusal_end_time_ - now))
    period *= 2;
  return period;
}

Status OverloadControl::AdmitClient(ClientPriority priority, const CallId& call_id) {
  const std::optional<Shortage> shortage = FindShortage(priority);
  if (!shortage) return kOk;
  counters_.Increment(fmt::format("overload_refused_{}", kClassNames.at(ToInteger(priority))));
  const TimeDelta period = SelectRetryPeriod(priority, *shortage);
  const TimeDelta phase(ComputeHash(AsBytes(call_id)) % kCongestedRetryPeriod.count());
  const TimeDelta retry_after =
      priority == ClientPriority::kResume
          ? AddJitter(kResumeRetryDelay, scheduler_)
          : kMinRetryDelay + period -
                (scheduler_.GetWallTime().time_since_epoch() + kMinRetryDelay + phase) % period;
  return Error{ErrorCode::kUnavailable,
               fmt::format("no capacity: the load of the {} is {:.0f}%, and the limit for {} is {:.0f}%",
                           shortage->resource, 100 * shortage->load, kClassNames.at(ToInteger(priority)),
                           100 * shortage->limit),
               retry_after};
}

Registration OverloadControl::AddClient(ClientPriority priority, const CallId& call_id, double weight) {
  const Timestamp now = scheduler_.GetNow();
  if (priority == ClientPriority::kNewCall && config_.measure_usage &&
      new_calls_.try_emplace(call_id, NewCall{now, weight}).second) {
    growth_weight_ += weight * kMeanCallSize;
  }
  if (const auto call = new_calls_.find(call_id); call != new_calls_.end()) {
    growth_weight_ -= call->second.GetGrowthWeight(now);
    ++call->second.client_count;
    call->second.join_time = now;
    growth_weight_ += call->second.GetGrowthWeight(now);
  }
  client_weight_ += weight;
  if (priority == ClientPriority::kResume) {
    surge_weight_ += weight;
    if (!reservations_.empty())
      ReduceReservation(reservations_.front().id, reservations_.front().weight - weight);
  }
  return Registration([this, weight] { client_weight_ = std::max(client_weight_ - weight, 0.0); });
}

double OverloadControl::PredictHighestLoad(double client_weight) const {
  const Loads loads = PredictLoads(client_weight);
  // For a second after a failover, that forecast counts the clients that have resumed twice.
  const double forecast = std::min(loads.packet_path, excess_estimator_.GetReferenceCost() * client_weight);
  const double load = std::max(
      {forecast, packet_path_.GetUsage(), excess_estimator_.FindSlowedCost().value_or(0) * client_weight});
  const double cores_per_load =
      packet_path_core_share_.GetUsage() / std::max(packet_path_.GetUsage(), kMinMeasuredLoad);
  return std::max({load, loads.link, loads.network, encoder_core_share_.GetUsage() + load * cores_per_load});
}

double OverloadControl::ReserveWeight(uint64_t reservation_id, double weight, double max_load) {
  const Timestamp now = scheduler_.GetNow();
  if (excess_time_ > now - kExcessHoldTime || is_input_waiting_ || shedder_.GetDepth() > 0) return 0;
  std::erase_if(reservations_, [&](const Reservation& entry) { return entry.expiry_time <= now; });
  double total_weight = client_weight_;
  for (const Reservation& reservation : reservations_) total_weight += reservation.weight;
  // A binary search, since the prediction is not linear.
  double spare_weight = 0;
  for (int step = 1 << 14; step > 0; step /= 2) {
    if (PredictHighestLoad(total_weight + spare_weight + step) <= max_load) spare_weight += step;
  }
  if (spare_weight > 0 && weight > 0)
    reservations_.push_back({reservation_id, std::min(weight, spare_weight), now + kReservationLifetime});
  return spare_weight;
}

void OverloadControl::ReduceReservation(uint64_t reservation_id, double weight) {
  const auto reservation = std::ranges::find(reservations_, reservation_id, &Reservation::id);
  if (reservation == reservations_.end()) return;
  reservation->weight = std::min(reservation->weight, weight);
  if (reservation->weight <= 0) reservations_.erase(reservation);
}

bool OverloadControl::AcceptsStandbys(const CallId& call_id) const {
  const double median_cost = kMinCoreCost * GetClusterCapacity().median_client_cost_percent / 100;
  if (!config_.is_enabled || median_cost == 0 || packet_path_.GetUsage() < kMinExtrapolatedLoad) return true;
  const double cost_ratio = MeasureCoreCost() / std::max(median_cost, kMinCoreCost);
  constexpr uint64_t kHashRange = 1024;
  return cost_ratio < kMinSlowCostRatio ||
         static_cast<double>(ComputeHash(AsBytes(call_id)) % kHashRange) < kHashRange / cost_ratio;
}

int OverloadControl::CountStartingRenditions() const {
  return static_cast<int>(
      rendition_start_times_.end() -
      std::ranges::upper_bound(rendition_start_times_, scheduler_.GetNow() - kRenditionSettlingTime));
}

double OverloadControl::PredictPacketPathCoreShare() const {
  return packet_path_core_share_.PredictUsage(client_weight_, 0);
}

// The measured load is a share of what the packet path leaves now. In a failover that is about to shrink.
double OverloadControl::GetEncoderLimit() const {
  const double encoder_share = encoder_core_share_.GetUsage();
  if (encoder_share == 0) return kEncoderLimit;
  return std::min(kEncoderLimit,
                  (kEncoderLimit - PredictPacketPathCoreShare()) * encoder_.GetUsage() / encoder_share);
}

double OverloadControl::PredictCoreLoadAfterLoss() const {
  const double encoder_share = encoder_core_share_.GetUsage();
  return encoder_share == 0
             ? 0
             : encoder_share + PredictPacketPathCoreShare() / (1 - GetClusterCapacity().reserved_share);
}

double OverloadControl::EstimateRenditionCost(size_t rendition_count) const {
  if (rendition_count == 0) return 0;
  return std::max(encoder_.GetUsage() / static_cast<double>(rendition_count),
                  scheduler_.GetNow() < rendition_cost_expiry_time_ ? settled_rendition_cost_ : 0);
}

bool OverloadControl::HasRoomForRendition(size_t rendition_count) const {
  if (!config_.is_enabled || rendition_count == 0) return true;
  return std::min(CountStartingRenditions(), static_cast<int>(rendition_count)) <
             config_.max_starting_rendition_count &&
         EstimateRenditionCost(rendition_count) * static_cast<double>(rendition_count + 1) <=
             GetEncoderLimit();
}

int OverloadControl::CountUsableSlots(int rendition_count) const {
  const int slot_count = membership_.GetSelf().encoder_slots;
  if (!config_.is_enabled || !config_.measure_usage) return slot_count;
  // Without a measured cost, a lower figure could reserve the whole node, which would then never measure one.
  if (rendition_count <= CountStartingRenditions()) return slot_count;
  double capacity = slot_count;
  if (const double cost = EstimateRenditionCost(rendition_count); cost > 0)
    capacity = GetEncoderLimit() / cost;
  return std::max(static_cast<int>(std::min<double>(capacity, slot_count)), rendition_count);
}

void OverloadControl::AddRendition(size_t previous_count) {
  const int starting_count = CountStartingRenditions();
  settled_rendition_cost_ = EstimateRenditionCost(previous_count);
  rendition_cost_expiry_time_ = scheduler_.GetNow() + kRenditionInputTimeout;
  rendition_start_times_.erase(rendition_start_times_.begin(), rendition_start_times_.end() - starting_count);
  rendition_start_times_.push_back(scheduler_.GetNow());
}

void OverloadControl::UpdateInferredLoads(const ResourceUsage& usage) {
  const Timestamp now = scheduler_.GetNow();
  const double depth = shedder_.GetDepth();
  network_.AddSample(config_.is_network_congested && config_.is_network_congested(), depth > 0);
  const uint64_t skipped_count = config_.count_skipped_pictures ? config_.count_skipped_pictures() : 0;
  if (std::exchange(skipped_picture_count_, skipped_count) != skipped_count &&
      usage.encoder_load > kEncoderLimit)
    skipped_picture_time_ = now;
  shared_cores_.AddSample(skipped_picture_time_ > now - kSkippedPictureHoldTime &&
                              usage.packet_path_load > kMinSharedPacketPathLoad,
                          depth > 0);
}

void OverloadControl::SetBatchDelayObserver(std::function<void(TimeDelta)> observer) {
  batch_delay_observer_ = std::move(observer);
  if (batch_delay_observer_) batch_delay_observer_(batch_delay_);
}

void OverloadControl::UpdateBatchDelay() {
  const double limit = GetClusterCapacity().GetNodeAdmissionLimit(ClientPriority::kJoin);
  const double min_load = batch_delay_ > 0us ? limit : limit / kMinBatchedLoadShare;
  const TimeDelta delay = PredictLoads(client_weight_).packet_path > min_load ? kBatchDelay : 0us;
  if (std::exchange(batch_delay_, delay) == delay) return;
  if (delay > 0us) counters_.Increment("overload_batching_episodes");
  if (batch_delay_observer_) batch_delay_observer_(delay);
}

void OverloadControl::UpdateExcess(const ResourceUsage& usage, double bit_rate, bool has_skipped_pictures) {
  // Idle loops do not show that other processes take the cores, but a recent excess does.
  const bool are_cores_full = usage.encoder_load > kEncoderLimit ||
                              usage.packet_path_core_count < kMinUncontendedShare * nominal_core_count_ ||
                              excess_time_ > scheduler_.GetNow() - kExcessHoldTime;
  excess_estimator_.AddSample({.usage = usage,
                               .link_load = GetLinkShare(bit_rate),
                               .bit_rate = bit_rate,
                               .client_weight = client_weight_,
                               .is_shedding = shedder_.GetDepth() > 0,
                               .lacks_encoder_time = has_skipped_pictures && are_cores_full});
  is_input_waiting_ = usage.queue_delay > LoadShedder::kMaxHarmlessQueueDelay;
  std::optional<Excess> excess = excess_estimator_.FindExcess();
  // A move would add handshakes and keyframes to a congestion. But a node that is slow itself also gets its
  // acknowledgements late.
  if (!excess || (network_.GetLoad() > 0 && !excess->has_slowed_down)) return;
  excess_time_ = scheduler_.GetNow();
  if (excess_observer_) excess_observer_(*excess);
}

double OverloadControl::GetStandbyRate() const {
  if (shedder_.GetDepth() > 0 || shedder_.GetStandingQueueDelay() > kMaxIdleQueueDelay) return 0;
  const double load = std::max(packet_path_.GetUsage(), GetClusterCapacity().mean_load);
  const double cost =
      std::max(ToSeconds(kStandbyCost) * packet_path_.GetCost(0), ToSeconds(kMinStandbyDuration));
  return std::max((kMaxLoadWithStandbys - load) / 2, kMinStandbyLoad) / cost;
}

void OverloadControl::TakeSample() {
  // A periodic timer would follow a late sample with a short one, which measures only the backlog.
  sample_timer_.StartAfter(kSampleInterval);
  const TimeDelta interval = scheduler_.GetNow() - std::exchange(sample_time_, scheduler_.GetNow());
  ResourceUsage usage = config_.measure_usage();
  usage.packet_path_load = std::min(usage.packet_path_load, client_weight_ * kMaxLoadPerWeight);
  const double bit_rate = 8 * static_cast<double>(usage.link.sent_bytes) / ToSeconds(interval);
  packet_path_core_count_ = usage.packet_path_core_count;
  link_capacity_.AddSample(usage.link, interval);
  packet_path_.AddSample(usage.packet_path_load, client_weight_);
  link_.AddSample(bit_rate, client_weight_);
  encoder_.AddSample(usage.encoder_load, 0);
  encoder_core_share_.AddSample(usage.encoder_core_share, 0);
  packet_path_core_share_.AddSample(std::min(usage.packet_path_core_share, usage.packet_path_load),
                                    client_weight_);
  const uint64_t previous_skipped_count = skipped_picture_count_;
  UpdateInferredLoads(usage);
  const Timestamp now = scheduler_.GetNow();
  std::erase_if(new_calls_, [&](const auto& entry) { return entry.second.GetGrowthWeight(now) <= 0; });
  growth_weight_ = 0;
  for (const auto& [call_id, call] : new_calls_) growth_weight_ += call.GetGrowthWeight(now);
  if (!config_.is_enabled) return;

  UpdateBatchDelay();
  const bool was_shedding = shedder_.GetDepth() > 0;
  const double surge =
      surge_weight_ *
      std::max(PredictLoads(client_weight_).packet_path > kMaxBatchedLoad ? packet_path_.GetCost(0) : 0,
               kLinkSurgeFactor * GetLinkShare(link_.GetCost(kMinBitRateCost)));
  surge_weight_ *= kSurgeDecay;
  const double shared_core_load =
      shedder_.GetDepth() < kMaxSharedCoreDepth ? shared_cores_.GetSheddingLoad() : 0;
  const double packet_path_load = was_shedding && usage.queue_delay > kMaxIdleQueueDelay
                                      ? usage.packet_path_load
                                      : std::min(usage.packet_path_load, kMaxHarmlessLoad);
  shedder_.AddSample(
      std::max({packet_path_load, GetLinkShare(bit_rate), network_.GetSheddingLoad(), shared_core_load}),
      surge, usage.queue_delay);
  time_without_queue_ =
      shedder_.GetStandingQueueDelay() > kMaxResumeQueueDelay && shedder_.GetDepth() > kMaxResumeDepth
          ? 0us
          : time_without_queue_ + kSampleInterval;
  const bool is_shedding = shedder_.GetDepth() > 0;
  if (is_shedding && !was_shedding) {
    counters_.Increment("overload_shedding_episodes");
    spdlog::warn(
        "the node is overloaded and sheds video: packet_path_load={:.2f} link_load={:.2f} "
        "network_load={:.2f} "
        "encoder_load={:.2f} queue_delay_ms={}",
        usage.packet_path_load, GetLinkShare(bit_rate), network_.GetLoad(), usage.encoder_load,
        usage.queue_delay / 1ms);
  }
  if (is_shedding) {
    spdlog::debug(
        "shedding depth={:.2f} packet_path_load={:.2f} link_load={:.2f} surge={:.2f} queue_delay_ms={} "
        "sent_mbps={:.0f}",
        shedder_.GetDepth(), usage.packet_path_load, GetLinkShare(bit_rate), surge, usage.queue_delay / 1ms,
        bit_rate / 1e6);
  }
  if (was_shedding && !is_shedding) spdlog::info("the node sheds no more video");
  if ((is_shedding || was_shedding) && shedding_observer_) shedding_observer_();
  UpdateExcess(usage, bit_rate, /*has_skipped_pictures=*/skipped_picture_count_ != previous_skipped_count);
  const int load_percent = ToLoadPercent(GetNodeLoad());
  const Loads admitted_loads = PredictLoads(client_weight_);
  const int admitted_percent =
      ToLoadPercent(std::max({admitted_loads.packet_path, admitted_loads.link, is_shedding ? 1.0 : 0.0}));
  membership_.SetLocalLoadPercent(load_percent, load_percent - admitted_percent,
                                  static_cast<int>(capacity_ * usage.available_core_share),
                                  static_cast<int>(100 * MeasureCoreCost() / kMinCoreCost));
  const int used_slot_count = membership_.GetLoad(membership_.GetSelf().identity.id).slots_used;
  const bool had_excess = excess_time_ > now - kExcessHoldTime;
  membership_.SetLocalRefusals(
      had_excess || encoder_.GetUsage() > kEncoderLimit ||
          PredictCoreLoadAfterLoss() > kMaxCoreLoadAfterLoss ||
          network_.GetLoad() > GetClusterCapacity().GetNodeAdmissionLimit(ClientPriority::kNewCall),
      had_excess || !HasRoomForRendition(used_slot_count),
      membership_.GetSelf().encoder_slots - CountUsableSlots(used_slot_count));
}

}  // namespace ronde
