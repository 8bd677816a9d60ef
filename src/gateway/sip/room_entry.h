#pragma once

#include <deque>

#include "gateway/sip/entry_screens.h"
#include "gateway/sip/room_connection.h"
#include "pipeline/audio/dtmf_detector.h"

namespace ronde {

// Asks a caller for a short PIN, with a picture and beeps, and reads it from the caller's key presses.
class RoomEntry {
 public:
  static constexpr int kMaxAttemptCount = 3;

  enum class KeyPath : uint8_t { kTelephoneEvent, kInfoRequest };

  struct Options {
    SocketAddress source;
    std::string dialled_pin;  // Counts as the first attempt, unless it is empty.
    Registration gate_registration;
  };

  // `on_finished` runs once, with the PIN's call or the cause of the failure. It may destroy this object.
  RoomEntry(const RoomContext& context, RoomConnection& connection, Options options,
            std::function<void(Result<CallId>)> on_finished);

  // Call once the caller has this node's addresses.
  void Start();
  void HandleKey(KeyPath path, char key);
  void HandleAudio(const Frame& packet);
  const std::string& GetPin() const { return digits_; }

 private:
  void ApplyKey(char key);
  void CheckPin();
  void HandleResult(Result<CallId> call_id);
  void ShowMessage(EntryMessage message);
  void UpdatePicture();
  void SendPicture();
  void SendBeepPacket();
  void Finish();

  const RoomContext& context_;
  RoomConnection& connection_;
  Options options_;
  const std::function<void(Result<CallId>)> on_finished_;
  Result<CallId> result_ = Error{ErrorCode::kTimeout, "no PIN was entered"};
  EntryMessage message_ = EntryMessage::kEnterPin;
  std::string digits_;
  int attempt_count_ = 0;
  bool is_accepting_keys_ = false;
  // Some gateways send each key on several paths. Tones count until a key arrives on a KeyPath, and from then
  // on only that path does.
  std::optional<KeyPath> key_path_;
  std::deque<std::pair<char, Timestamp>> recent_tone_keys_;  // Applied, and not yet seen on `key_path_`.
  DtmfDetector dtmf_detector_;
  uint32_t picture_count_ = 0;
  int fast_picture_count_ = 0;
  std::unique_ptr<AudioEncoder> beep_encoder_;
  Codec beep_codec_{};
  Timestamp beep_start_time_;
  int beep_packet_index_ = 0;
  Timer picture_timer_;
  Timer beep_timer_;
  Timer finish_timer_;
  CallbackGuard guard_;
};

}  // namespace ronde
