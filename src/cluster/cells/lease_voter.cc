#include "cluster/cells/lease_voter.h"

#include "cluster/cells/directory_keys.h"
#include "cluster/membership/membership_keys.h"

// See base/io/task.h for why no temporary is part of a co_await expression.
namespace ronde {
namespace {

constexpr TimeDelta kAnswerTimeout = 250ms;

// A monitor of 0.3.0 gives this answer. It never votes.
bool LacksHandler(const Error& error) { return error.message.ends_with("has no handler for the request"); }

template <typename Request>
Task<bool> CollectMajority(Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                           Request request, bool counts_old_monitors) {
  Channel<Status> answers;
  for (const SocketAddress& address : monitor_addresses)
    messenger.Call(address, request, kAnswerTimeout, answers.CreateCallback());
  size_t approval_count = 0;
  for (size_t index = 0; index < monitor_addresses.size(); ++index) {
    const Status status = co_await answers.Receive();
    if (status || (counts_old_monitors && LacksHandler(status.GetError()))) ++approval_count;
    if (approval_count > monitor_addresses.size() / 2) co_return true;
  }
  co_return false;
}

}  // namespace

std::string GetLeaseVoteKey(CellId cell_id) { return GetCellLeaseKey(cell_id) + "/votes"; }

Task<bool> CollectLeaseVotes(Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                             LeaseVoteRequest request) {
  return CollectMajority(messenger, std::move(monitor_addresses), request, /*counts_old_monitors=*/false);
}

Task<bool> CollectFenceConsents(Messenger& messenger, std::vector<SocketAddress> monitor_addresses,
                                FenceConsentRequest request) {
  return CollectMajority(messenger, std::move(monitor_addresses), request, /*counts_old_monitors=*/true);
}

LeaseVoter::LeaseVoter(Scheduler& scheduler, Messenger& messenger, MetadataStore& cell_store)
    : scheduler_(scheduler), cell_store_(cell_store), start_time_(scheduler.GetNow()) {
  registrations_.push_back(messenger.RegisterRequestHandler<EnableLeaseVotes>(
      [this](const MessageSender&, const EnableLeaseVotes& request, const auto& responder) {
        EnableVotes(request);
        responder(kOk);
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<LeaseVoteRequest>(
      [this](const MessageSender&, const LeaseVoteRequest& request, const auto& responder) {
        responder(CastVote(request));
      }));
  registrations_.push_back(messenger.RegisterRequestHandler<FenceConsentRequest>(
      [this](const MessageSender&, const FenceConsentRequest& request, const auto& responder) {
        responder(ConsentToFence(request));
      }));
  registrations_.push_back(cell_store.WatchPrefix(std::string(kNodePrefix),
                                                  std::bind_front(&LeaseVoter::HandleNodeChanges, this)));
}

void LeaseVoter::HandleNodeChanges(const MetadataChanges& changes) {
  if (changes.is_snapshot) old_node_keys_.emplace();
  if (!old_node_keys_) return;
  for (const std::string& key : changes.deleted_keys) old_node_keys_->erase(key);
  for (const MetadataEntry& entry : changes.updated) {
    const Result<NodeRecord> node = DecodeNodeRecord(entry);
    // Each release after 0.3.0 sets this field.
    if (node && node->can_play_all_speech.has_value()) {
      old_node_keys_->erase(entry.key);
    } else {
      old_node_keys_->insert(entry.key);
    }
  }
  if (old_node_keys_->empty()) return;
  for (auto& [cell_id, votes] : votes_) votes.Disable();
}

void LeaseVoter::EnableVotes(const EnableLeaseVotes& request) {
  const Votes& votes = votes_[request.cell];
  if (votes.term >= request.term || !old_node_keys_ || !old_node_keys_->empty()) return;
  cell_store_.ExecuteTransaction(
      {.conditions = {{GetVerdictKey(request.cell, request.term), 0}},
       .writes = {{GetLeaseVoteKey(request.cell), ""}}},
      guard_.Bind([this, request, reset_count = votes.reset_count](const Result<MetadataResponse>& response) {
        Votes& current = votes_[request.cell];
        if (response && response->conditions_held && current.reset_count == reset_count)
          current.term = std::max(current.term, request.term);
      }));
}

Status LeaseVoter::CastVote(const LeaseVoteRequest& request) {
  Votes& votes = votes_[request.cell];
  if (votes.term == 0 || votes.term != request.term)
    return Error{ErrorCode::kUnavailable, fmt::format("the monitor cannot vote in term={}", request.term)};
  votes.vote_time = scheduler_.GetNow();
  return kOk;
}

Status LeaseVoter::ConsentToFence(const FenceConsentRequest& request) {
  Votes& votes = votes_[request.cell];
  if (scheduler_.GetNow() < std::max(start_time_, votes.vote_time) + kCellFenceTimeout)
    return Error{ErrorCode::kUnavailable, "a lease may still rest on a vote of the monitor"};
  votes.Disable();
  return kOk;
}

}  // namespace ronde
