#include "call/protocol/session_link.h"

#include <fmt/format.h>

#include "call/protocol/control_plane_error.h"
#include "call/protocol/controller_link.h"
#include "cluster/cells/call_directory.h"
#include "cluster/transport/round_trip_estimator.h"

namespace ronde {
namespace {

// Two views of the membership differ for milliseconds, during which a controller refuses requests.
constexpr TimeDelta kJoinRetryDelay = 30ms;
// The controller's refusal, which names the cause, arrives before the edge's own timeout.
constexpr TimeDelta kResponseAllowance = 50ms;
// A join that is given up after its sending is usually committed, and reported. So a controller in another
// cell gets the time for a commit and its copy, and its answer that of a handshake and one retransmission
// too.
constexpr TimeDelta kMinRemoteCommitTimeout = 100ms;
constexpr int kRoundTripCount = 4;
constexpr BackoffPolicy kLeaveRetryPolicy{.initial_delay = 30ms, .max_delay = 400ms};
constexpr size_t kMaxLeavesPerJoin = 200;
// While nothing is committed. The session of a leave beyond it ends by timeout.
constexpr size_t kMaxLeaveCount = 5000;

}  // namespace

SessionLink::SessionLink(CallId call_id, Scheduler& scheduler, Messenger& messenger, Membership& membership)
    : call_id_(std::move(call_id)),
      scheduler_(scheduler),
      messenger_(messenger),
      membership_(membership),
      leave_backoff_(kLeaveRetryPolicy),
      leave_timer_(scheduler, [this] { SendLeaves(); }) {}

Registration SessionLink::CommitJoin(NewSession session, TimeDelta timeout, JoinCallback callback) {
  const uint64_t join_number = next_join_number_++;
  if (!session.cutoff_time) session.cutoff_time = membership_.GetCutoffTime();
  joins_[join_number] = {{call_id_, std::move(session)}, scheduler_.GetNow() + timeout, std::move(callback)};
  SendJoin(join_number);
  return Registration(guard_.Bind([this, join_number] { CancelJoin(join_number); }));
}

void SessionLink::SendJoin(uint64_t join_number) {
  const auto entry = joins_.find(join_number);
  if (entry == joins_.end()) return;
  JoinCallRequest& request = entry->second.request;
  request.controller = FindCallController(membership_, call_id_);
  // The round trip extends the deadline, and is known only together with the controller.
  const TimeDelta round_trip = membership_.GetRoundTrip(request.controller.id);
  request.timeout = entry->second.deadline - scheduler_.GetNow() - kResponseAllowance;
  // A handshake must not delay the controller's refusal.
  if (round_trip > 0us) request.timeout = std::max(request.timeout - round_trip, kMinRemoteCommitTimeout);
  const TimeDelta timeout = request.timeout + kResponseAllowance + kRoundTripCount * round_trip;
  if (request.session.may_have_microphone &&
      request.session.participant.permissions.Contains(GetPublishPermission(SourceKind::kMicrophone)))
    request.microphone_time = scheduler_.GetNow();
  request.edge_time =
      membership_.IsRemote(request.controller.id) ? std::optional(scheduler_.GetWallTime()) : std::nullopt;
  request.departures.clear();
  for (const Leave& leave : leaves_) {
    if (leave.identity == request.session.participant.identity &&
        request.departures.size() < kMaxLeavesPerJoin)
      request.departures.push_back(DescribeLeave(leave));
  }
  messenger_.Call(request.controller.id, request, timeout,
                  guard_.Bind(std::bind_front(&SessionLink::HandleJoinResponse, this, join_number)));
}

bool SessionLink::HasJoinWithMicrophone() const {
  return std::ranges::any_of(
      joins_, [](const auto& entry) { return entry.second.request.microphone_time.has_value(); });
}

void SessionLink::HandleJoinResponse(uint64_t join_number, const Result<JoinOutcome>& outcome) {
  const auto entry = joins_.find(join_number);
  if (entry == joins_.end()) return;
  if (outcome ||
      (!HandleWrongHome(membership_, call_id_, outcome.GetError()) &&
       outcome.GetError().code != ErrorCode::kUnavailable && outcome.GetError().code != ErrorCode::kTimeout))
    return joins_.extract(entry).mapped().callback(outcome);
  const Timestamp retry_time = scheduler_.GetNow() + kJoinRetryDelay;
  // Other clients' nodes have resolved the home before the join.
  const JoinCallRequest& request = entry->second.request;
  const TimeDelta lookup_allowance =
      request.session.dialog && request.controller == kUnknownController ? kMaxRemoteRoundTrip : 0us;
  if (retry_time + kResponseAllowance < entry->second.deadline + lookup_allowance) {
    scheduler_.ScheduleTask(retry_time, guard_.Bind([this, join_number] { SendJoin(join_number); }));
    return;
  }
  const JoinCallback callback = std::move(entry->second.callback);
  CancelJoin(join_number);
  const Error& error = outcome.GetError();
  callback(error.cause.empty() || IsWrongHome(error)
               ? MakeControlPlaneError(fmt::format(
                     "the controller of call_id={} has not committed the join: {}", call_id_, error.message))
               : error);
}

void SessionLink::CancelJoin(uint64_t join_number) {
  if (const auto join = joins_.extract(join_number))
    CommitDeparture(join.mapped().request.session.participant, Departure::Type::kUnadmitted);
}

void SessionLink::CommitDeparture(const Participant& participant, Departure::Type type, TimeDelta age,
                                  TimeDelta uncertainty, const std::optional<ConnectionQuality>& quality) {
  // Refused joins, which are rarely committed, must not displace the leaves of an outage.
  if (leaves_.size() >= (type == Departure::Type::kUnadmitted ? kMaxLeaveCount / 5 : kMaxLeaveCount)) return;
  leaves_.push_back({{participant.id, participant.generation, type, {}, uncertainty, quality},
                     participant.identity,
                     scheduler_.GetNow() - age});
  if (!is_leave_in_flight_) leave_timer_.StartAfter({});
}

void SessionLink::HandleMembershipChange() {
  leave_backoff_.Reset();
  if (leave_timer_.IsRunning()) leave_timer_.StartAfter({});
}

Departure SessionLink::DescribeLeave(const Leave& leave) const {
  Departure departure = leave.departure;
  departure.age = scheduler_.GetNow() - leave.time;
  if (departure.type == Departure::Type::kUnadmitted) departure.refused_identity = leave.identity;
  return departure;
}

void SessionLink::SendLeaves() {
  LeaveCallRequest request{call_id_};
  // The controller must know them all while it can commit none, or it takes the others for lost.
  for (const Leave& leave : leaves_) request.departures.push_back(DescribeLeave(leave));
  is_leave_in_flight_ = true;
  const NodeIdentity controller = FindCallController(membership_, call_id_);
  messenger_.Call(
      controller.id, request, kControlChannelLifetime,
      guard_.Bind([this, controller, count = std::ssize(request.departures)](const Status& status) {
        is_leave_in_flight_ = false;
        if (!status) HandleWrongHome(membership_, call_id_, status.GetError());
        if (!status && FindCallController(membership_, call_id_) != controller) return SendLeaves();
        if (!status) return leave_timer_.StartAfter(leave_backoff_.TakeDelay(scheduler_));
        leave_backoff_.Reset();
        leaves_.erase(leaves_.begin(), leaves_.begin() + count);
        if (!leaves_.empty()) SendLeaves();
      }));
}

}  // namespace ronde
