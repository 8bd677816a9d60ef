#include "rtc/sip/sip_endpoint.h"

#include <fmt/format.h>

namespace ronde {

std::string GenerateSipToken(Scheduler& scheduler) {
  return fmt::format("{:016x}", scheduler.GenerateRandom());
}

SipEndpoint::SipEndpoint(Scheduler& scheduler, const SipTransport::Listeners& listeners, Counters& counters,
                         SipTransport::Receiver on_request)
    : scheduler_(scheduler),
      on_request_(std::move(on_request)),
      transport_(
          listeners, counters,
          [this](const SipMessage& message, const SipPeer& peer) {
            message.IsRequest() ? HandleRequest(message, peer) : HandleResponse(message);
          },
          std::bind_front(&SipEndpoint::HandleClosedConnection, this)) {}

void SipEndpoint::SendResponse(const SipMessage& response, const SipPeer& peer) {
  const ServerKey key(response.call_id, response.from.tag, response.sequence_number, response.method);
  if (server_transactions_.size() >= kMaxServerTransactions && !server_transactions_.contains(key))
    return SendStatelessResponse(response, peer);
  const auto entry = server_transactions_.try_emplace(key).first;
  entry->second.peer = peer;
  entry->second.response_port = response.response_port;
  entry->second.timer.emplace(scheduler_, [this, entry] {
    if (!RetransmitMessage(entry->second)) server_transactions_.erase(entry);
  });
  // A 2xx travels end to end, so a later hop may be unreliable even if the first is not.
  const bool awaits_ack = response.method == "INVITE" && response.status >= 200;
  StartTransmission(entry->second, response.ToString(),
                    awaits_ack && (response.IsSuccess() || peer.protocol == SipProtocol::kUdp));
}

void SipEndpoint::SendStatelessResponse(const SipMessage& response, const SipPeer& peer) {
  transport_.SendResponseText(peer, response.response_port, response.ToString());
}

void SipEndpoint::SendRequest(SipMessage request, const SipPeer& peer,
                              std::function<void(const SipMessage&)> on_response) {
  const auto entry = client_transactions_.try_emplace(GenerateBranch()).first;
  request.vias = {transport_.FormatVia(peer.protocol, entry->first)};
  Transaction& transaction = entry->second;
  transaction.peer = peer;
  transaction.request = std::move(request);
  transaction.on_response = std::move(on_response);
  transaction.timer.emplace(scheduler_, [this, entry] {
    if (RetransmitMessage(entry->second)) return;
    const auto expired = client_transactions_.extract(entry);
    if (expired.mapped().on_response)
      expired.mapped().on_response(CreateSipResponse(*expired.mapped().request, 408));
  });
  StartTransmission(transaction, transaction.request->ToString(), peer.protocol == SipProtocol::kUdp);
}

bool SipEndpoint::MayRetransmit() const {
  // Covers three retransmissions.
  const Timestamp min_expiry_time =
      scheduler_.GetNow() + kSipTransactionTimeout - kSipMaxRetransmissionInterval;
  return std::ranges::any_of(client_transactions_, [&](const auto& entry) {
    const std::string& method = entry.second.request->method;
    return (method == "BYE" || method == "INVITE") && entry.second.expiry_time > min_expiry_time;
  });
}

void SipEndpoint::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  const bool is_ack = request.method == "ACK";
  const auto entry = server_transactions_.find(
      {request.call_id, request.from.tag, request.sequence_number, is_ack ? "INVITE" : request.method});
  if (entry != server_transactions_.end()) {
    if (!is_ack) return SendText(entry->second);
    entry->second.retransmission_interval.reset();
  }
  on_request_(request, peer);
}

void SipEndpoint::HandleResponse(const SipMessage& response) {
  const auto entry = client_transactions_.find(response.branch);
  if (entry == client_transactions_.end() || entry->second.request->method != response.method) return;
  Transaction& transaction = entry->second;
  const bool is_invite = response.method == "INVITE";
  if (response.status < 200) {
    if (is_invite) transaction.retransmission_interval.reset();
    return;
  }
  const auto on_response = std::exchange(transaction.on_response, nullptr);
  if (!is_invite) {
    client_transactions_.erase(entry);
  } else if (on_response) {
    StartTransmission(transaction, CreateAck(transaction, response).ToString(), false);
  } else {
    SendText(transaction);
  }
  if (on_response) on_response(response);
}

// The peer may have lost the connection before the request was written. If not, it absorbs the repetition.
void SipEndpoint::HandleClosedConnection(const SipPeer& connection) {
  for (auto& [branch, transaction] : client_transactions_) {
    if (!transaction.on_response || !transaction.peer.MayUseConnection(connection) ||
        std::exchange(transaction.needs_connection, true))
      continue;
    transaction.timer->StartNoLaterThan(scheduler_.GetNow() +
                                        transaction.connection_backoff.TakeDelay(scheduler_));
  }
}

void SipEndpoint::SendText(const Transaction& transaction) const {
  transport_.SendResponseText(transaction.peer, transaction.response_port, transaction.text);
}

void SipEndpoint::StartTransmission(Transaction& transaction, std::string text, bool is_repeated) {
  transaction.text = std::move(text);
  transaction.expiry_time = scheduler_.GetNow() + kSipTransactionTimeout;
  transaction.retransmission_interval =
      is_repeated ? std::optional(kSipRetransmissionInterval) : std::nullopt;
  transaction.timer->StartAfter(transaction.retransmission_interval.value_or(kSipTransactionTimeout));
  SendText(transaction);
}

bool SipEndpoint::RetransmitMessage(Transaction& transaction) {
  if (scheduler_.GetNow() >= transaction.expiry_time) return false;
  transaction.timer->StartAt(transaction.expiry_time);
  if (std::exchange(transaction.needs_connection, false)) SendText(transaction);
  if (std::optional<TimeDelta>& interval = transaction.retransmission_interval) {
    SendText(transaction);
    interval = std::min(2 * *interval, kSipMaxRetransmissionInterval);
    transaction.timer->StartNoLaterThan(scheduler_.GetNow() + *interval);
  }
  return true;
}

// RFC 3261, sections 13.2.2.4 and 17.1.1.3.
SipMessage SipEndpoint::CreateAck(const Transaction& transaction, const SipMessage& response) {
  const SipMessage& invite = *transaction.request;
  SipMessage ack{.method = "ACK",
                 .request_uri = invite.request_uri,
                 .vias = invite.vias,
                 .from = invite.from,
                 .to = response.to,
                 .call_id = invite.call_id,
                 .sequence_number = invite.sequence_number};
  for (const auto& [name, value] : invite.extra_headers) {
    if (name == "Route") ack.AddHeader(name, value);
  }
  if (response.IsSuccess()) {
    // With a strict route, the Request-URI is that of the router.
    if (response.contact && !invite.is_strictly_routed) ack.request_uri = *response.contact;
    ack.vias = {transport_.FormatVia(transaction.peer.protocol, GenerateBranch())};
  }
  return ack;
}

// The prefix marks a branch as unique (RFC 3261, section 8.1.1.7).
std::string SipEndpoint::GenerateBranch() { return "z9hG4bK" + GenerateSipToken(scheduler_); }

}  // namespace ronde
