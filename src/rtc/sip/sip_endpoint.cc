#include "rtc/sip/sip_endpoint.h"

#include <fmt/format.h>

#include "rtc/sip/digest_client.h"

namespace ronde {
namespace {

constexpr size_t kMaxForkCount = 16;
constexpr size_t kMaxUnfragmentedSize = 1300;  // RFC 3261, section 18.1.1.
// The first connection may have been closed before the INVITE was written, and the second by a restart.
constexpr int kMaxDialReconnectCount = 2;

}  // namespace

std::string GenerateSipToken(Scheduler& scheduler) {
  return fmt::format("{:016x}", scheduler.GenerateRandom());
}

SipEndpoint::SipEndpoint(Scheduler& scheduler, const SipTransport::Listeners& listeners, Counters& counters,
                         SipTransport::Receiver on_request, SipTransport::Receiver on_unmatched_answer)
    : scheduler_(scheduler),
      on_request_(std::move(on_request)),
      on_unmatched_answer_(std::move(on_unmatched_answer)),
      transport_(
          listeners, counters,
          [this](const SipMessage& message, const SipPeer& peer) {
            message.IsRequest() ? HandleRequest(message, peer) : HandleResponse(message, peer);
          },
          std::bind_front(&SipEndpoint::HandleClosedConnection, this)) {}

void SipEndpoint::SendResponse(const SipMessage& response, const SipPeer& peer) {
  const ServerKey key(response.call_id, response.from.tag, response.sequence_number, response.method);
  if (server_transactions_.size() >= kMaxServerTransactions && !server_transactions_.contains(key))
    return SendStatelessResponse(response, peer);
  const auto entry = server_transactions_.try_emplace(key).first;
  entry->second.peer = peer;
  entry->second.response_port = response.response_port;
  entry->second.response = response;
  entry->second.timer.emplace(scheduler_, [this, entry] {
    if (RetransmitMessage(entry->second)) return;
    const auto expired = server_transactions_.extract(entry);
    if (expired.mapped().on_acknowledged) expired.mapped().on_acknowledged();
  });
  // A 2xx travels end to end, so a later hop may be unreliable even if the first is not.
  const bool awaits_ack = response.method == "INVITE" && response.status >= 200;
  StartTransmission(entry->second, response.ToString(),
                    awaits_ack && (response.IsSuccess() || peer.protocol == SipProtocol::kUdp));
}

void SipEndpoint::SendStatelessResponse(const SipMessage& response, const SipPeer& peer) {
  transport_.SendResponseText(peer, response.response_port, response.ToString());
}

void SipEndpoint::CallAfterAck(const std::string& call_id, const std::string& from_tag,
                               uint32_t sequence_number, std::function<void()> callback) {
  const auto entry = server_transactions_.find({call_id, from_tag, sequence_number, "INVITE"});
  if (entry == server_transactions_.end() || !entry->second.retransmission_interval) return callback();
  entry->second.on_acknowledged = std::move(callback);
}

std::string SipEndpoint::SendRequest(SipMessage request, const SipPeer& peer,
                                     std::function<void(const SipMessage&)> on_response,
                                     ProvisionalCallback on_provisional_response) {
  std::string branch = GenerateBranch();
  request.vias = {transport_.FormatVia(peer.protocol, branch)};
  StartClientTransaction(branch, std::move(request), peer, std::move(on_response),
                         std::move(on_provisional_response));
  return branch;
}

void SipEndpoint::SendRequestForOtherHost(SipMessage request, const SipPeer& peer,
                                          const SocketAddress& response_address) {
  const std::string branch = GenerateBranch();
  const std::string sent_by = response_address.ToString();
  request.vias = {fmt::format("SIP/2.0/UDP {};maddr={};branch={}", sent_by,
                              sent_by.substr(0, sent_by.rfind(':')), branch)};
  StartClientTransaction(branch, std::move(request), peer, [](const SipMessage&) {}, nullptr);
}

void SipEndpoint::SendAck(SipMessage ack, const SipPeer& peer, const std::string& invite_branch) {
  ack.vias = {transport_.FormatVia(peer.protocol, GenerateBranch())};
  if (const auto entry = client_transactions_.find({invite_branch, false});
      entry != client_transactions_.end())
    entry->second.acks_by_tag[ack.to.tag] = {peer, ack.ToString()};
  transport_.SendText(peer, ack.ToString());
}

void SipEndpoint::CancelInvite(const std::string& branch) {
  const auto entry = client_transactions_.find({branch, false});
  if (entry == client_transactions_.end() || !entry->second.on_response) return;
  Transaction& transaction = entry->second;
  if (!std::exchange(transaction.is_cancelled, true) && transaction.cancellation) SendCancel(transaction);
}

void SipEndpoint::SendCancel(Transaction& transaction) {
  transaction.expiry_time = scheduler_.GetNow() + kSipTransactionTimeout;
  transaction.timer->StartAt(transaction.expiry_time);
  SendCancellation(*transaction.cancellation);
}

void SipEndpoint::SendCancellation(const SipCancellation& cancellation) {
  SipMessage request = cancellation.request;
  request.vias = {cancellation.via};
  StartClientTransaction(
      cancellation.branch, std::move(request), cancellation.peer, [](const SipMessage&) {}, nullptr);
}

void SipEndpoint::StartClientTransaction(const std::string& branch, SipMessage request, const SipPeer& peer,
                                         std::function<void(const SipMessage&)> on_response,
                                         ProvisionalCallback on_provisional_response) {
  const auto entry = client_transactions_.try_emplace({branch, request.method == "CANCEL"}).first;
  Transaction& transaction = entry->second;
  transaction.on_provisional_response = std::move(on_provisional_response);
  transaction.peer = peer;
  transaction.request = std::move(request);
  transaction.request->branch = branch;
  transaction.on_response = std::move(on_response);
  transaction.timer.emplace(scheduler_, [this, entry] {
    if (RetransmitMessage(entry->second)) return;
    const auto expired = client_transactions_.extract(entry);
    SipMessage timeout = CreateSipResponse(*expired.mapped().request, 408);
    timeout.is_local = true;
    timeout.warning = expired.mapped().connection_error;
    if (expired.mapped().on_response) expired.mapped().on_response(timeout);
  });
  StartTransmission(transaction, transaction.request->ToString(), peer.protocol == SipProtocol::kUdp);
}

bool SipEndpoint::MayRetransmit() const {
  // Covers three retransmissions.
  const Timestamp min_expiry_time =
      scheduler_.GetNow() + kSipTransactionTimeout - kSipMaxRetransmissionInterval;
  const auto delays_request = [&](const auto& entry) {
    return entry.second.on_acknowledged && entry.second.expiry_time > min_expiry_time;
  };
  if (std::ranges::any_of(server_transactions_, delays_request)) return true;
  return std::ranges::any_of(client_transactions_, [&](const auto& entry) {
    const std::string& method = entry.second.request->method;
    return (method == "BYE" || method == "INVITE" || method == "CANCEL") &&
           entry.second.expiry_time > min_expiry_time;
  });
}

void SipEndpoint::HandleRequest(const SipMessage& request, const SipPeer& peer) {
  const bool is_ack = request.method == "ACK";
  const auto entry = server_transactions_.find(
      {request.call_id, request.from.tag, request.sequence_number, is_ack ? "INVITE" : request.method});
  if (entry != server_transactions_.end()) {
    Transaction& transaction = entry->second;
    if (!is_ack) return RepeatResponse(transaction, request, peer);
    // This is the ACK of a merged request's 482.
    if (transaction.response->IsSuccess() && transaction.response->to.tag != request.to.tag) return;
    transaction.retransmission_interval.reset();
    if (transaction.on_acknowledged) std::exchange(transaction.on_acknowledged, nullptr)();
  }
  on_request_(request, peer);
}

// A request can return on another path: after a proxy's failure, or on a new connection. Its sender or that
// proxy matches a response by the Via headers (RFC 3261, section 17.1.3).
void SipEndpoint::RepeatResponse(Transaction& transaction, const SipMessage& request, const SipPeer& peer) {
  SipMessage& response = *transaction.response;
  const bool is_in_dialog = !request.to.tag.empty() && request.to.tag == response.to.tag;
  if (!is_in_dialog && request.branch != response.branch) {
    // RFC 3261, section 8.2.2.2.
    SipMessage refusal = CreateSipResponse(request, 482, "merged");
    refusal.AddWarning("this request has arrived on another path already");
    return SendStatelessResponse(refusal, peer);
  }
  // A response can have SRTP keys. So another host must know its tag, and TLS is kept.
  if ((is_in_dialog || peer.address.ip == transaction.peer.address.ip) &&
      (transaction.peer.protocol != SipProtocol::kTls || peer.protocol == SipProtocol::kTls)) {
    response.vias = request.vias;
    response.branch = request.branch;
    transaction.text = response.ToString();
    transaction.peer = peer;
    transaction.response_port = request.response_port;
  }
  SendText(transaction);
}

void SipEndpoint::HandleResponse(const SipMessage& response, const SipPeer& peer) {
  const auto entry = client_transactions_.find({response.branch, response.method == "CANCEL"});
  const bool is_invite = response.method == "INVITE";
  if (entry == client_transactions_.end()) {
    if (is_invite && response.IsSuccess() && on_unmatched_answer_) on_unmatched_answer_(response, peer);
    return;
  }
  Transaction& transaction = entry->second;
  if (transaction.request->method != response.method) return;
  // A proxy may forward both copies, in either order. The callee then ignores the later one, which times out,
  // or refuses it. The transaction follows the copy that rings.
  if (transaction.has_tcp_copy) {
    const auto select_copy = [&](SipProtocol protocol) {
      transaction.peer.protocol = protocol;
      transaction.request->vias = {transport_.FormatVia(protocol, response.branch)};
      if (!transaction.cancellation) return;
      transaction.cancellation->peer = transaction.peer;
      transaction.cancellation->via = transaction.request->vias.front();
    };
    const bool has_other_copy = transaction.cancellation && peer.protocol != transaction.peer.protocol;
    if (has_other_copy && response.status == 100) return;
    select_copy(peer.protocol);
    if (response.status == 482 || (has_other_copy && response.status >= 300 &&
                                   (response.status == 408 || transaction.cancellation->early_dialog))) {
      transport_.SendText(transaction.peer, CreateAck(transaction, response).ToString());
      return select_copy(peer.protocol == SipProtocol::kUdp ? SipProtocol::kTcp : SipProtocol::kUdp);
    }
  }
  if (response.status < 200) {
    if (is_invite) HandleProvisionalResponse(transaction, response);
    return;
  }
  const auto on_response = std::exchange(transaction.on_response, nullptr);
  if (!is_invite) {
    client_transactions_.erase(entry);
  } else if (transaction.on_provisional_response && response.IsSuccess()) {
    if (on_response) StartTransmission(transaction, "", false);
    HandleAnswer(transaction, response);
  } else if (on_response) {
    StartTransmission(transaction, CreateAck(transaction, response).ToString(), false);
  } else {
    SendText(transaction);
  }
  if (on_response) on_response(response);
}

void SipEndpoint::HandleProvisionalResponse(Transaction& transaction, const SipMessage& response) {
  transaction.retransmission_interval.reset();
  if (!transaction.on_provisional_response || !transaction.on_response) return;
  if (!transaction.cancellation) {
    const SipMessage& invite = *transaction.request;
    transaction.cancellation = {{.method = "CANCEL",
                                 .request_uri = invite.request_uri,
                                 .from = invite.from,
                                 .to = invite.to,
                                 .call_id = invite.call_id,
                                 .sequence_number = invite.sequence_number},
                                invite.vias.front(),
                                response.branch,
                                transaction.peer};
    transaction.needs_connection = false;
    transaction.timer->Stop();
    if (transaction.is_cancelled) SendCancel(transaction);
  }
  if (!response.to.tag.empty())
    transaction.cancellation->early_dialog =
        SipDialog::CreateForCaller(*transaction.request, response, transaction.peer);
  transaction.on_provisional_response(response, *transaction.cancellation);
}

// RFC 3261, section 13.2.2.4.
void SipEndpoint::HandleAnswer(Transaction& transaction, const SipMessage& response) {
  auto& acks = transaction.acks_by_tag;
  if (const auto ack = acks.find(response.to.tag); ack != acks.end()) {
    if (!ack->second.second.empty()) transport_.SendText(ack->second.first, ack->second.second);
    return;
  }
  if (acks.size() == kMaxForkCount) return;
  // `text` is the ACK of a refusal, if that came first.
  const bool is_first_outcome = acks.empty() && transaction.text.empty();
  acks.try_emplace(response.to.tag);
  if (is_first_outcome) return;
  SipDialog dialog = SipDialog::CreateForCaller(*transaction.request, response, transaction.peer);
  SipMessage ack = dialog.CreateAck(*transaction.request);
  if (dialog.next_hop.address.ip != transaction.peer.address.ip) RemoveCredentials(ack);
  SendAck(std::move(ack), dialog.next_hop, response.branch);
  SendRequest(dialog.CreateRequest("BYE"), dialog.next_hop, [](const SipMessage&) {});
}

// The peer may have lost the connection before the request was written. If not, it absorbs the repetition.
void SipEndpoint::HandleClosedConnection(const SipPeer& connection, std::string_view open_error) {
  for (auto& [branch, transaction] : client_transactions_) {
    // An INVITE that rings has arrived, and a repetition after a proxy's restart would ring again.
    if (!transaction.on_response || transaction.cancellation ||
        !transaction.peer.MayUseConnection(connection))
      continue;
    // A dial fails (RFC 3261, section 8.1.3.1). The requests of a dialog outlast the restart of a proxy.
    if (transaction.on_provisional_response &&
        (!open_error.empty() || transaction.connection_backoff.GetRetryCount() == kMaxDialReconnectCount)) {
      transaction.connection_error =
          fmt::format("the {} connection to address={} has failed: {}",
                      connection.protocol == SipProtocol::kTls ? "TLS" : "TCP", connection.address.ToString(),
                      open_error.empty() ? "the peer closes it without a response" : open_error);
      transaction.expiry_time = scheduler_.GetNow();
      transaction.timer->StartAt(transaction.expiry_time);
      continue;
    }
    if (std::exchange(transaction.needs_connection, true)) continue;
    transaction.timer->StartNoLaterThan(scheduler_.GetNow() +
                                        transaction.connection_backoff.TakeDelay(scheduler_));
  }
}

// A path may drop the fragments of a large INVITE, so its second retransmission also uses TCP. UDP comes
// first, because many peers have no TCP port, and some firewalls do not refuse a connection.
void SipEndpoint::SendTcpCopy(Transaction& transaction) {
  const SipPeer& peer = transaction.peer;
  // Behind a NAT, the listening port may lead to another device.
  if (!transaction.request || transaction.request->method != "INVITE" ||
      transaction.text.size() <= kMaxUnfragmentedSize || peer.listening_port != peer.address.port ||
      std::exchange(transaction.has_tcp_copy, true))
    return;
  SipMessage request = *transaction.request;
  request.vias = {transport_.FormatVia(SipProtocol::kTcp, request.branch)};
  transport_.SendText({SipProtocol::kTcp, peer.address, peer.listening_port}, request.ToString());
}

void SipEndpoint::SendText(const Transaction& transaction) const {
  if (transaction.text.empty()) return;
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
    // One lost datagram must not ring a callee twice.
    if (*interval > kSipRetransmissionInterval) SendTcpCopy(transaction);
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
