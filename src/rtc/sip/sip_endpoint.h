#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "base/io/backoff.h"
#include "base/io/timer.h"
#include "rtc/sip/sip_dialog.h"

namespace ronde {

// RFC 3261, section 17.1.1.1: T1, T2 and 64 * T1.
inline constexpr TimeDelta kSipRetransmissionInterval = 500ms;
inline constexpr TimeDelta kSipMaxRetransmissionInterval = 4s;
inline constexpr TimeDelta kSipTransactionTimeout = 32s;

// A random token for a tag, a branch or a Call-ID.
std::string GenerateSipToken(Scheduler& scheduler);

// All that any process needs to cancel an INVITE (RFC 3261, section 9.1).
struct SipCancellation {
  SipMessage request;
  std::string via;
  std::string branch;
  SipPeer peer;
  // Of the last provisional response. Its BYE ends the call of a callee that has answered meanwhile.
  std::optional<SipDialog> early_dialog;

  RONDE_SERIALIZE(request, via, branch, peer, early_dialog)
};

// The transaction layer (RFC 3261, section 17): retransmits, absorbs the peer's retransmissions, and
// acknowledges responses to INVITE. No callback may destroy it.
class SipEndpoint {
 public:
  // Above this number of remembered responses, a response is sent only once.
  static constexpr size_t kMaxServerTransactions = 50'000;

  using ProvisionalCallback = std::function<void(const SipMessage& response, const SipCancellation&)>;

  // `on_request` gets each new request, and each ACK. `on_unmatched_answer` gets each 2xx to an INVITE
  // without a transaction.
  SipEndpoint(Scheduler& scheduler, const SipTransport::Listeners& listeners, Counters& counters,
              SipTransport::Receiver on_request, SipTransport::Receiver on_unmatched_answer = nullptr);

  const SipTransport& GetTransport() const { return transport_; }

  // Repeats the response for each retransmitted request, and a final response to INVITE until its ACK.
  void SendResponse(const SipMessage& response, const SipPeer& peer);
  // Keeps no state, so that an unauthenticated peer costs no memory (RFC 3261, section 8.2.7).
  void SendStatelessResponse(const SipMessage& response, const SipPeer& peer);

  // Runs `callback` once the response to that INVITE is acknowledged or has timed out, which can be at once.
  void CallAfterAck(const std::string& call_id, const std::string& from_tag, uint32_t sequence_number,
                    std::function<void()> callback);

  // Adds the Via header. `on_response` gets the final response, or a 408 after `kSipTransactionTimeout`. An
  // INVITE must carry an offer, because its ACK has no body.
  // An INVITE with `on_provisional_response` starts a dialog. After such a response it has no timeout until
  // it is cancelled. If a proxy forks it and several devices answer, all but the first get a BYE. The
  // caller acknowledges the first with `SendAck`. It gets the 408 at once if its connection cannot open.
  // Returns the branch.
  std::string SendRequest(SipMessage request, const SipPeer& peer,
                          std::function<void(const SipMessage& response)> on_response,
                          ProvisionalCallback on_provisional_response = nullptr);
  // Like `SendRequest` over UDP, but the response is to go to `response_address` (RFC 3261, section 18.2.2).
  void SendRequestForOtherHost(SipMessage request, const SipPeer& peer,
                               const SocketAddress& response_address);
  // Acknowledges a 2xx. The transaction with `invite_branch` repeats that for each retransmission.
  void SendAck(SipMessage ack, const SipPeer& peer, const std::string& invite_branch = {});
  // Sends a CANCEL once the INVITE has a provisional response, unless it has a final one.
  void CancelInvite(const std::string& branch);
  void SendCancellation(const SipCancellation& cancellation);

  // True while a recent BYE or ACK may need a retransmission, so that the process should not exit.
  bool MayRetransmit() const;

 private:
  // Call-ID, From tag, sequence number and method. Unlike the branch, it also matches the ACK of a 2xx.
  using ServerKey = std::tuple<std::string, std::string, uint32_t, std::string>;

  struct Transaction {
    SipPeer peer;
    std::optional<SipMessage::ResponsePort> response_port;
    std::string text;  // The message to repeat.
    Timestamp expiry_time;
    std::optional<TimeDelta> retransmission_interval;
    std::optional<Timer> timer;
    // Of a server transaction.
    std::optional<SipMessage> response;
    std::function<void()> on_acknowledged;
    // Of a client transaction. The callback is null after the final response.
    std::optional<SipMessage> request;
    std::function<void(const SipMessage&)> on_response;
    // Of an INVITE that starts a dialog.
    ProvisionalCallback on_provisional_response;
    std::optional<SipCancellation> cancellation;  // Present after a provisional response.
    bool is_cancelled = false;
    // For its 2xx responses. The text is empty until `SendAck`.
    std::map<std::string, std::pair<SipPeer, std::string>> acks_by_tag;
    bool has_tcp_copy = false;  // See `SendTcpCopy`.
    std::string connection_error;
    // Its connection has closed since the request was last sent.
    bool needs_connection = false;
    Backoff connection_backoff{{.initial_delay = 50ms, .max_delay = kSipMaxRetransmissionInterval}};
  };

  void HandleRequest(const SipMessage& request, const SipPeer& peer);
  void RepeatResponse(Transaction& transaction, const SipMessage& request, const SipPeer& peer);
  void StartClientTransaction(const std::string& branch, SipMessage request, const SipPeer& peer,
                              std::function<void(const SipMessage&)> on_response,
                              ProvisionalCallback on_provisional_response);
  void HandleResponse(const SipMessage& response, const SipPeer& peer);
  void HandleProvisionalResponse(Transaction& transaction, const SipMessage& response);
  void HandleAnswer(Transaction& transaction, const SipMessage& response);
  void SendCancel(Transaction& transaction);
  void HandleClosedConnection(const SipPeer& connection, std::string_view open_error);
  void SendTcpCopy(Transaction& transaction);
  void SendText(const Transaction& transaction) const;
  // Sends `text` and restarts the timer.
  void StartTransmission(Transaction& transaction, std::string text, bool is_repeated);
  // Returns false once the transaction has expired.
  bool RetransmitMessage(Transaction& transaction);
  SipMessage CreateAck(const Transaction& transaction, const SipMessage& response);
  std::string GenerateBranch();

  Scheduler& scheduler_;
  const SipTransport::Receiver on_request_;
  const SipTransport::Receiver on_unmatched_answer_;
  std::map<ServerKey, Transaction> server_transactions_;
  // By branch, and whether it is a CANCEL.
  std::map<std::pair<std::string, bool>, Transaction> client_transactions_;
  SipTransport transport_;
};

}  // namespace ronde
