#include "gateway/sip/dial_agent.h"

#include <fmt/format.h>

#include "base/serialization.h"
#include "gateway/sip/room_responses.h"

namespace ronde {
namespace {

constexpr size_t kMaxDialCount = 200;
constexpr TimeDelta kPollInterval = 1s;

}  // namespace

DialAgent::DialAgent(const RoomContext& context, MetadataStore& metadata_store, SentDials& sent_dials,
                     Callbacks callbacks)
    : context_(context),
      controller_context_{.scheduler = context.scheduler,
                          .messenger = context.messenger,
                          .membership = context.membership,
                          .counters = context.counters,
                          .metadata_store = &metadata_store},
      callbacks_(std::move(callbacks)),
      unmatched_answers_(context, controller_context_, sent_dials),
      notice_handler_(context.messenger.RegisterHandler<DialNotice>(
          [this](const MessageSender&, const DialNotice& notice) { HandleNotice(notice); })),
      tasks_(context.scheduler) {}

void DialAgent::HandleNotice(const DialNotice& notice) {
  const DialRecord& dial = notice.dial;
  const NodeIdentity& self = context_.membership.GetSelf().identity;
  const auto entry = dials_.find(dial.id);
  if (!dial.progress.IsPending()) {
    if (entry != dials_.end() && !entry->second.sip_call_id.empty())
      callbacks_.stop_session(entry->second.sip_call_id, dial.progress.reason);
    if (dial.owner == self || dial.progress.cancellation.empty()) return;
    Result<SipCancellation> cancellation = Deserialize<SipCancellation>(dial.progress.cancellation);
    if (!cancellation) return;
    context_.endpoint.SendCancellation(*cancellation);
    // A CANCEL has no effect after the answer. A caller may end an early dialog too (RFC 3261, section 15).
    if (std::optional<SipDialog>& dialog = cancellation->early_dialog)
      SendRequestWithDigest(context_, CreateBye(*dialog, "the node that dialled has failed"),
                            dialog->next_hop, [](const SipMessage&) {});
    return;
  }
  if (entry != dials_.end() || dials_.size() >= kMaxDialCount || !context_.membership.HasLease() ||
      context_.membership.IsUnschedulable(self.id) ||
      !context_.edge.GetOverloadControl().AdmitClient(ClientPriority::kJoin, notice.call_id))
    return;
  OwnedDial& owned = dials_[dial.id];
  owned.call_id = notice.call_id;
  owned.claim_id = context_.scheduler.GenerateRandom() | 1;
  owned.poll_timer.emplace(context_.scheduler, [this, id = dial.id] { SendCommand(id); });
  SendCommand(dial.id);
}

void DialAgent::SendCommand(ParticipantId id) {
  OwnedDial& owned = dials_.at(id);
  CommandRequest::Action action = UpdateDial{id, owned.progress};
  if (owned.sip_call_id.empty())
    action = ClaimDial{id, context_.membership.GetSelf().identity, owned.claim_id};
  owned.is_request_in_flight = true;
  owned.has_new_progress = false;
  tasks_.AddTask(ExecuteCommand(controller_context_, owned.call_id, std::move(action)),
                 std::bind_front(&DialAgent::HandleResponse, this, id));
}

void DialAgent::HandleResponse(ParticipantId id, const Result<CommandResponse>& response) {
  OwnedDial& owned = dials_.at(id);
  owned.is_request_in_flight = false;
  owned.poll_timer->StartAfter(response && owned.has_new_progress ? 0s : kPollInterval);
  if (!response && response.GetError().code == ErrorCode::kUnavailable) return;
  const DialRecord* dial = response && response->dial ? &*response->dial : nullptr;
  if (dial != nullptr && dial->claim_id == owned.claim_id && dial->progress.IsPending()) {
    if (owned.sip_call_id.empty()) StartSession(owned, *dial);
    return;
  }
  const std::string sip_call_id = owned.sip_call_id;
  dials_.erase(id);
  if (!sip_call_id.empty() && (dial == nullptr || dial->progress.state != DialState::kAnswered))
    callbacks_.stop_session(sip_call_id,
                            dial != nullptr ? dial->progress.reason : "the dial no longer exists");
}

void DialAgent::StartSession(OwnedDial& owned, const DialRecord& dial) {
  Scheduler& scheduler = context_.scheduler;
  const DialPolicy& policy = context_.network.dial_policy;
  const SipTransport::Listeners& listeners = context_.network.listeners;
  owned.sip_call_id = GenerateSipToken(scheduler) + GenerateSipToken(scheduler);
  const Result<DialTarget> target = DialTarget::Parse(dial.parameters.uri);
  const Result<SipPeer> next_hop = target ? policy.SelectNextHop(*target, listeners) : target.GetError();
  if (!next_hop) return ReportProgress(dial.id, {DialState::kFailed, 0, next_hop.GetError().message});
  // The claim's answer may have waited for the end of an outage.
  const TimeDelta ring_timeout = dial.parameters.ring_timeout;
  if (scheduler.GetWallTime() - dial.creation_time > 2 * kDialQueueTimeout)
    return ReportProgress(dial.id,
                          {DialState::kFailed, 0, "the cluster was unavailable, so no INVITE was sent"});

  const std::string from_uri =
      policy.from_uri.empty() ? fmt::format("sip:ronde@{}", listeners.address.ToString()) : policy.from_uri;
  RoomRecord record{
      .admission = CreateAdmission(
          {.call_id = owned.call_id, .identity = dial.parameters.identity, .name = dial.parameters.name},
          scheduler),
      .dialog = {.call_id = owned.sip_call_id,
                 .local = {from_uri, GenerateSipToken(scheduler)},
                 .next_hop = *next_hop},
      .origin = {static_cast<uint32_t>(scheduler.GenerateRandom() >> 33), 0, listeners.address}};
  record.admission.participant.id = dial.id;
  record.admission.participant.entry_right = EntryRight::kInvited;
  unmatched_answers_.AddDial(owned.sip_call_id, owned.call_id, dial.id, ring_timeout);
  callbacks_.start_session(
      std::move(record), {*target, ring_timeout, std::bind_front(&DialAgent::ReportProgress, this, dial.id)});
}

void DialAgent::ReportProgress(ParticipantId id, DialProgress progress) {
  const auto entry = dials_.find(id);
  if (entry == dials_.end()) return;
  OwnedDial& owned = entry->second;
  if (!owned.progress.IsPending() || owned.progress == progress) return;
  owned.progress = std::move(progress);
  owned.has_new_progress = true;
  if (!owned.is_request_in_flight) owned.poll_timer->StartAfter({});
}

}  // namespace ronde
