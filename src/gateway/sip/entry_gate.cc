#include "gateway/sip/entry_gate.h"

namespace ronde {
namespace {

// 30 wrong PINs and then 3 a minute per address, which may be an SBC with many rooms; 100 and then 12 a
// minute per node.
constexpr int kClientTokensPerWrongPin = 20;
constexpr int kNodeTokensPerWrongPin = 5;

}  // namespace

Result<Registration> EntryGate::AdmitCaller(const SocketAddress& source) {
  const std::string client_key = GetClientKey(source);
  if (const Status status = CheckGuessLimits(client_key); !status) return status.GetError();
  if (caller_count_ == kMaxCallerCount || !calls_by_client_.TakeTokens(client_key, scheduler_.GetNow()))
    return Error{ErrorCode::kResourceExhausted, "too many callers are at the entry screen: try again later"};
  ++caller_count_;
  return Registration([this] { --caller_count_; });
}

void EntryGate::CheckPin(std::string_view pin, const SocketAddress& source,
                         std::function<void(Result<CallId>)> callback) {
  // The limits apply to the results, so that concurrent guesses cannot pass them.
  pin_store_.FindCall(pin, guard_.Bind([this, client_key = GetClientKey(source),
                                        callback = std::move(callback)](const Result<CallId>& call_id) {
    if (const Status status = CheckGuessLimits(client_key); !status) return callback(status.GetError());
    if (!call_id && call_id.GetError().code == ErrorCode::kNotFound) {
      wrong_pins_by_client_.TakeTokens(client_key, scheduler_.GetNow(), kClientTokensPerWrongPin);
      wrong_pins_.TakeTokens("", scheduler_.GetNow(), kNodeTokensPerWrongPin);
    }
    callback(call_id || call_id.GetError().code == ErrorCode::kNotFound
                 ? call_id
                 : Error{ErrorCode::kUnavailable, call_id.GetError().message});
  }));
}

Status EntryGate::CheckGuessLimits(const std::string& client_key) const {
  const Timestamp now = scheduler_.GetNow();
  if (wrong_pins_by_client_.HasTokens(client_key, now, kClientTokensPerWrongPin) &&
      wrong_pins_.HasTokens("", now, kNodeTokensPerWrongPin))
    return kOk;
  return Error{ErrorCode::kResourceExhausted, "too many wrong PINs: try again later"};
}

}  // namespace ronde
