#include "rtc/congestion/packet_train.h"

#include <algorithm>

namespace ronde {
namespace {

constexpr TimeDelta kMaxSendDuration = 500us;
constexpr size_t kMaxPacketCount = 128;
// Of transport-wide feedback. Added to each duration, so that rounding cannot inflate a rate.
constexpr TimeDelta kArrivalTimeResolution = 250us;

DataRate ComputeRate(int64_t byte_count, TimeDelta duration) {
  return DataRate::FromBytes(byte_count, std::max(duration, TimeDelta::zero()) + kArrivalTimeResolution);
}

}  // namespace

void PacketTrain::AddPacket(const DeliveredPacket& packet) {
  if (!IsContinuedBy(packet)) Clear();
  packets_.push_back(packet);
  byte_count_ += packet.ip_size;
  last_departure_time_ = std::max(last_departure_time_, packet.GetDepartureTime());
}

bool PacketTrain::IsContinuedBy(const DeliveredPacket& packet) const {
  return !packets_.empty() && packets_.size() < kMaxPacketCount &&
         packet.send_time - packets_.front().send_time <= kMaxSendDuration;
}

void PacketTrain::Clear() {
  packets_.clear();
  byte_count_ = 0;
  last_departure_time_ = {};
}

std::optional<DataRate> PacketTrain::MeasureDispersionRate(int64_t burst_size, int64_t min_byte_count) const {
  const std::optional<DataRate> rate = MeasureRateAfter(burst_size, min_byte_count);
  if (!rate) return std::nullopt;
  // The second half alone is right for a link whose burst size is larger than assumed.
  const int64_t half_byte_count = std::max(burst_size, byte_count_ / 2);
  return std::min(*rate, MeasureRateAfter(half_byte_count, min_byte_count).value_or(*rate));
}

DataRate PacketTrain::MeasureTransferRate(int64_t free_byte_count) const {
  return ComputeRate(std::max<int64_t>(byte_count_ - free_byte_count, 0),
                     last_departure_time_ - packets_.front().send_time);
}

std::optional<DataRate> PacketTrain::MeasureRateAfter(int64_t skipped_byte_count,
                                                      int64_t min_byte_count) const {
  int64_t remaining_byte_count = byte_count_;
  for (const DeliveredPacket& packet : packets_) {
    remaining_byte_count -= packet.ip_size;
    if (remaining_byte_count < min_byte_count) break;
    if (byte_count_ - remaining_byte_count >= skipped_byte_count) {
      return ComputeRate(remaining_byte_count, last_departure_time_ - packet.GetDepartureTime());
    }
  }
  return std::nullopt;
}

}  // namespace ronde
