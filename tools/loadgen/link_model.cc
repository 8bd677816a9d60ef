#include "tools/loadgen/link_model.h"

#include <algorithm>

#include "tools/loadgen/random_draw.h"

namespace ronde::tools {

std::optional<Timestamp> LinkModel::AdmitPacket(Timestamp entry_time, int64_t ip_size) {
  if (conditions_.is_down) return std::nullopt;
  while (!queue_.empty() && queue_.front().departure_time <= entry_time) {
    queued_byte_count_ -= queue_.front().ip_size;
    queue_.pop_front();
  }
  const DataRate rate = conditions_.rate;
  if (queued_byte_count_ + ip_size >
      conditions_.queue_size.value_or(std::max(kMinQueueSize, rate.GetBytesIn(kQueueDuration)))) {
    return std::nullopt;
  }

  empty_bucket_time_ =
      std::max(empty_bucket_time_,
               entry_time - rate.GetTransmissionTime(conditions_.bucket_size.value_or(kBucketSize))) +
      rate.GetTransmissionTime(ip_size);
  const Timestamp departure_time = std::max(entry_time, empty_bucket_time_);
  if (departure_time > entry_time) {
    queue_.push_back({departure_time, ip_size});
    queued_byte_count_ += ip_size;
  }
  if (conditions_.loss_share > 0 && DrawShare(scheduler_) < conditions_.loss_share) return std::nullopt;

  Timestamp delivery_time = departure_time + conditions_.delay;
  if (conditions_.jitter > TimeDelta::zero()) delivery_time += DrawDuration(scheduler_, conditions_.jitter);
  // Distinct delivery times let the receiver identify a packet by its delivery time.
  last_delivery_time_ = std::max(delivery_time, last_delivery_time_ + 1us);
  const bool is_reordered =
      conditions_.reorder_share > 0 && DrawShare(scheduler_) < conditions_.reorder_share;
  return is_reordered ? last_delivery_time_ + kReorderDelay : last_delivery_time_;
}

}  // namespace ronde::tools
