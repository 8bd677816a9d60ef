#pragma once

#include <algorithm>
#include <set>
#include <span>

#include "call/edge/call_overview.h"
#include "call/protocol/data_message.h"

namespace ronde {

// A value that all of a call's participants on this node are told. It is encoded once, however many they are.
template <typename Value>
class Broadcast {
 public:
  explicit Broadcast(Value value) : value_(std::move(value)) {}

  const Value& GetValue() const { return value_; }
  // The result is valid until the next call.
  const std::string& GetEncoding(std::string (*encode)(const Value&)) const {
    const auto entry = std::ranges::find(encodings_, encode, &Encoding::first);
    return entry != encodings_.end() ? entry->second : encodings_.emplace_back(encode, encode(value_)).second;
  }

 private:
  using Encoding = std::pair<std::string (*)(const Value&), std::string>;

  Value value_;
  mutable std::vector<Encoding> encodings_;
};

struct ReceiveSlotAssignment {
  std::string_view mid;
  const DeliveryDecision* decision = nullptr;
};

// A receive slot's frame with `rtp_timestamp` has `position`. Later frames keep that offset.
struct ReceiveSlotTiming {
  std::string_view mid;
  SourceId source;
  FramePosition position;
  uint32_t rtp_timestamp = 0;
};

// What a ParticipantSession tells its client. A protocol overrides the events that it can express. No method
// may destroy the session.
class ParticipantObserver {
 public:
  virtual ~ParticipantObserver() = default;

  // Runs once this node knows the call's settings, before anything of the call, and after each change.
  virtual void HandleAccess(const ParticipantAccess& /*access*/) {}
  virtual void HandleModerationView(const Broadcast<ModerationView>& /*view*/) {}
  // Only for a participant who waits.
  virtual void HandleNotices(const CallNotices& /*notices*/) {}
  // A participant who waits gets none of these three.
  virtual void HandleCallOverview(const Broadcast<CallOverview>& /*overview*/) {}
  virtual void HandleParticipantList(const Broadcast<ParticipantListUpdate>& /*list*/) {}
  virtual void HandleData(const Broadcast<DataMessage>& /*message*/) {}
  // The node cannot reach the call's home in another cell, and passes no media until it can again.
  virtual void HandleInterruption(bool /*is_interrupted*/) {}
  virtual void HandleMutedKinds(const std::set<SourceKind>& /*kinds*/) {}

  // `slots` has the receive slots that are in use.
  virtual void HandleSlots(std::span<const ReceiveSlotAssignment> /*slots*/) {}
  virtual void HandleSlotTiming(const ReceiveSlotTiming& /*timing*/) {}
  virtual void HandleLateTiles(std::span<const SourceId> /*sources*/) {}
  // The client may stop sending the layers that are not active.
  virtual void HandleActiveLayers(SourceKind /*kind*/, const std::vector<bool>& /*active_layers*/) {}
  // The client's own video cannot be decoded, or, with an empty `cause`, can again.
  virtual void HandleSourceError(SourceKind /*kind*/, std::string_view /*cause*/) {}
};

}  // namespace ronde
