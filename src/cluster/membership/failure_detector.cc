#include "cluster/membership/failure_detector.h"

namespace ronde {
namespace {

// The median heartbeat is normally less than one interval old.
constexpr TimeDelta kOutageTimeout = 400ms;

}  // namespace

void FailureDetector::AddNode(const NodeIdentity& node, Timestamp silence_start_time) {
  nodes_[node] = {.silence_start_time = silence_start_time};
}

bool FailureDetector::HandleHeartbeat(const NodeIdentity& node, const Heartbeat& heartbeat,
                                      Revision key_revision, Timestamp now) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || !heartbeat.is_receiving_replies) return false;
  NodeState& state = entry->second;
  state.silence_start_time = now;
  state.heartbeat_time = now;
  state.is_suspect = false;
  // A time in the future refers to the clock of an earlier boot.
  if (heartbeat.is_attesting && heartbeat.renewal_time && *heartbeat.renewal_time <= now) {
    state.attested_renewal_time = std::max(state.attested_renewal_time, *heartbeat.renewal_time);
  }
  return state.vote_revision < key_revision;
}

std::vector<NodeIdentity> FailureDetector::CastVotes(Revision key_revision, Timestamp now) {
  // The previous value also reveals a pause of this process.
  const Timestamp previous_time =
      std::exchange(median_heartbeat_time_, ComputeMedianTime(&NodeState::heartbeat_time));
  if (previous_time < now - kOutageTimeout) grace_end_time_ = now + kGracePeriod;
  std::vector<NodeIdentity> suspects;
  if (IsInGracePeriod(now)) return suspects;
  const Timestamp cluster_renewal_time = ComputeMedianTime(&NodeState::attested_renewal_time);
  for (auto& [node, state] : nodes_) {
    if (now < state.silence_start_time + kSilenceTimeout ||
        cluster_renewal_time < state.silence_start_time + kRenewalLead) {
      continue;
    }
    state.is_suspect = true;
    state.vote_revision = key_revision;
    suspects.push_back(node);
  }
  return suspects;
}

bool FailureDetector::HasVoteToWithdraw(Revision key_revision) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    return !entry.second.is_suspect && entry.second.vote_revision >= key_revision;
  });
}

bool FailureDetector::HasSilentNode(Timestamp time) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) { return entry.second.heartbeat_time < time; });
}

Timestamp FailureDetector::ComputeMedianTime(Timestamp NodeState::* field) const {
  if (nodes_.empty()) return Timestamp::min();
  std::vector<Timestamp> times;
  times.reserve(nodes_.size());
  for (const auto& [node, state] : nodes_) times.push_back(state.*field);
  const auto median = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, median);
  return *median;
}

}  // namespace ronde
