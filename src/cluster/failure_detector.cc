#include "cluster/failure_detector.h"

namespace ronde {
namespace {

// The cluster renewal time normally lags by one to two heartbeat intervals.
constexpr TimeDelta kOutageTimeout = 400ms;

}  // namespace

void FailureDetector::AddNode(const NodeIdentity& node, Timestamp now) {
  nodes_[node] = {.silence_start_time = now + kGracePeriod};
}

bool FailureDetector::HandleHeartbeat(const NodeIdentity& node, const Heartbeat& heartbeat,
                                      Revision key_revision, Timestamp now) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || !heartbeat.is_receiving_replies) return false;
  NodeState& state = entry->second;
  state.silence_start_time = now;
  state.is_suspect = false;
  // A time in the future refers to the clock of an earlier boot.
  if (heartbeat.attested_renewal_time && *heartbeat.attested_renewal_time <= now) {
    state.attested_renewal_time = std::max(state.attested_renewal_time, *heartbeat.attested_renewal_time);
  }
  return state.vote_revision < key_revision;
}

std::vector<NodeIdentity> FailureDetector::CastVotes(Revision key_revision, Timestamp now) {
  // The previous value also reveals a pause of this process.
  const Timestamp previous_renewal_time = std::exchange(cluster_renewal_time_, ComputeClusterRenewalTime());
  if (previous_renewal_time < now - kOutageTimeout) grace_end_time_ = now + kGracePeriod;
  std::vector<NodeIdentity> suspects;
  if (IsInGracePeriod(now)) return suspects;
  for (auto& [node, state] : nodes_) {
    if (now < state.silence_start_time + kSilenceTimeout ||
        cluster_renewal_time_ < state.silence_start_time + kRenewalLead) {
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

Timestamp FailureDetector::ComputeClusterRenewalTime() const {
  if (nodes_.empty()) return Timestamp::min();
  std::vector<Timestamp> renewal_times;
  renewal_times.reserve(nodes_.size());
  for (const auto& [node, state] : nodes_) renewal_times.push_back(state.attested_renewal_time);
  const auto median = renewal_times.begin() + std::ssize(renewal_times) / 2;
  std::ranges::nth_element(renewal_times, median);
  return *median;
}

}  // namespace ronde
