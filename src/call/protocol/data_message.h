#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/serializable.h"
#include "base/units.h"
#include "cluster/membership/message.h"

namespace ronde {

// An application's message from one participant or the server API to the participants.
struct DataMessage {
  static constexpr size_t kMaxPayloadSize = 4096;
  static constexpr size_t kMaxTopicSize = 64;
  static constexpr size_t kMaxRecipientCount = 16;

  ParticipantId sender_id{};
  std::string sender_identity;
  std::string sender_name;
  std::string topic;
  std::string payload;
  // Identities. Empty for all other participants.
  std::vector<std::string> recipients;
  // Set by the controller. The number increases within its node's incarnation.
  uint64_t sequencer = 0;
  uint64_t sequence_number = 0;
  // Set only for a message of the server API, which has no sender. Its repetitions have the same value.
  std::optional<uint64_t> server_message_id;
  // Set by the controller. No later session existed when it sent the message.
  uint64_t max_session_number = 0;

  RONDE_SERIALIZE(sender_id, sender_identity, sender_name, topic, payload, recipients, sequencer,
                  sequence_number, server_message_id, max_session_number)
};

// From the sender's edge to the controller, which puts the call's messages in one order.
struct PublishDataRequest {
  static constexpr MessageType kType{"call.publish_data", PriorityChannel::kControl};
  using Response = std::monostate;

  CallId call_id;
  DataMessage message;

  RONDE_SERIALIZE(call_id, message)
};

// From the API to the controller. The response is the call's participant count.
struct ServerDataRequest {
  static constexpr MessageType kType{"call.server_data", PriorityChannel::kControl};
  using Response = uint32_t;

  CallId call_id;
  DataMessage message;

  RONDE_SERIALIZE(call_id, message)
};

// From the controller to each edge of the call.
struct DataDelivery {
  static constexpr MessageType kType{"call.data_delivery", PriorityChannel::kControl};

  CallId call_id;
  DataMessage message;

  RONDE_SERIALIZE(call_id, message)
};

// From an edge to a call's previous controller. Any response follows that node's deliveries.
struct DataFlushRequest {
  static constexpr MessageType kType{"call.data_flush", DataDelivery::kType.channel};
  using Response = std::monostate;

  CallId call_id;

  RONDE_SERIALIZE(call_id)
};

// Bounds the bytes that the data messages of one call cost all its recipients together.
class DataLimiter {
 public:
  // Fails with kResourceExhausted. A refused message uses none of the budget.
  Status AdmitMessage(const DataMessage& message, size_t participant_count, Timestamp now);

 private:
  // When the admitted messages conform to the sustained rate.
  Timestamp conforming_time_;
};

}  // namespace ronde
