#pragma once

#include <map>
#include <set>

#include "call/edge/client_connection.h"

namespace ronde {

// Asks a node to keep room for clients that are about to resume there.
struct ReserveResumesRequest {
  static constexpr MessageType kType{"edge.reserve_resumes", PriorityChannel::kControl};
  // The weight that fitted below `max_load` before this request. Up to `weight` of it is reserved.
  using Response = double;

  uint64_t reservation_id = 0;
  double weight = 0;
  double max_load = 0;

  RONDE_SERIALIZE(reservation_id, weight, max_load)
};

// Frees what a reservation has beyond `used_weight`.
struct ReduceReservationMessage {
  static constexpr MessageType kType{"edge.reduce_reservation", PriorityChannel::kControl};

  uint64_t reservation_id = 0;
  double used_weight = 0;

  RONDE_SERIALIZE(reservation_id, used_weight)
};

// Sends the clients that a saturated node cannot carry to nodes that have reserved room for them. The clients
// of a standby group move together. See docs/operate/overload.md.
class CallRelocator {
 public:
  using Connections = std::map<uint64_t, ClientConnection>;

  // The arguments outlive this object.
  CallRelocator(const EdgeContext& context, OverloadControl& overload, StandbyGroups& standby_groups,
                Connections& connections);

  // Call after each load sample that shows `excess`.
  void RelocateClients(const Excess& excess);
  // The one that it acts on.
  const Excess& GetExcess() const { return excess_; }

 private:
  struct Group {
    std::optional<NodeId> standby;
    std::vector<ClientConnection*> connections;
    double weight = 0;
  };
  struct Reservation {
    uint64_t id = 0;
    double weight = 0;
    double spare_weight = 0;  // The node's, which may be more.
    double used_weight = 0;
  };

  // Returns the groups that have to leave so that `max_weight` stays.
  std::vector<Group> SelectGroups(double max_weight) const;
  double GetMaxWeight() const;
  // Returns the weight to ask each node for.
  std::map<NodeId, double> SelectCandidates(std::span<const Group> groups, double max_load) const;
  void RequestReservation(NodeId node_id, double weight, double max_load);
  // Uses the reservations that have arrived, and frees the rest.
  void AssignGroups();
  // Returns false if no reservation has room for the group.
  bool AssignGroup(const Group& group);

  const EdgeContext& context_;
  OverloadControl& overload_;
  StandbyGroups& standby_groups_;
  Connections& connections_;
  // The estimates are distorted while clients leave, so the one from before holds for a while.
  Excess excess_;
  std::optional<Timestamp> move_time_;  // Of the first move for `excess_`.
  Timestamp next_request_time_ = Timestamp::min();
  std::set<NodeId> awaited_nodes_;
  std::map<NodeId, Reservation> reservations_;
  Timer answer_timer_{context_.scheduler, [this] { AssignGroups(); }, Timer::Priority::kUrgent};
  Registration request_handler_;
  Registration reduction_handler_;
  CallbackGuard guard_;
};

}  // namespace ronde
