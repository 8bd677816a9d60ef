#pragma once

// The parts of a workload that exercise the call state: scripted calls and the webhook receiver.

#include <array>
#include <string>
#include <vector>

#include "base/serializable.h"
#include "base/units.h"

namespace ronde {
class TomlReader;
}

namespace ronde::tools {

enum class ScriptAction : uint8_t {
  // Of an identity's client.
  kJoin,        // With a join token. The identity's earlier client stays connected.
  kLeave,       // Sends `leave`.
  kDisconnect,  // Closes without `leave`.
  kResume,      // A new client uses the identity's last resume token, also one of a session that has ended.
  // API requests about an identity.
  kRemove,
  kReadmit,
  kMute,  // The camera.
  kUnmute,
  // API requests about the call.
  kCreate,
  kEnd,
  kStartRecording,
  kStopRecording,  // The one that the last successful start returned.
  kGetCall,
  kListParticipants,
  kListRecordings,
};

inline constexpr std::array<std::string_view, 15> kScriptActionNames = {"join",
                                                                        "leave",
                                                                        "disconnect",
                                                                        "resume",
                                                                        "remove",
                                                                        "readmit",
                                                                        "mute",
                                                                        "unmute",
                                                                        "create",
                                                                        "end",
                                                                        "start_recording",
                                                                        "stop_recording",
                                                                        "get_call",
                                                                        "list_participants",
                                                                        "list_recordings"};

inline std::string_view GetName(ScriptAction action) {
  return kScriptActionNames.at(static_cast<size_t>(action));
}
constexpr bool HasIdentity(ScriptAction action) { return action <= ScriptAction::kUnmute; }
constexpr bool IsApiRequest(ScriptAction action) { return action >= ScriptAction::kRemove; }
constexpr bool IsApiChange(ScriptAction action) {
  return IsApiRequest(action) && action < ScriptAction::kGetCall;
}

struct ScriptStep {
  TimeDelta time{};
  ScriptAction action{};
  std::string identity;

  RONDE_SERIALIZE(time, action, identity)
};

// One call whose clients and API requests follow `steps`. A step does not wait for the previous one.
struct CallScript {
  std::string call_id;
  std::vector<ScriptStep> steps;
  bool has_speech = false;  // Each client has a microphone, and speaks all the time.

  RONDE_SERIALIZE(call_id, steps, has_speech)
};

enum class WebhookFailure : uint8_t {
  kError,  // Status 500.
  kReset,  // The receiver processes the request, and closes the connection without a response.
  kHang,   // The receiver neither processes the request nor answers.
};
inline constexpr std::array<std::string_view, 3> kWebhookFailureNames = {"error", "reset", "hang"};

struct WebhookOutage {
  TimeDelta time{};
  TimeDelta duration{};
  WebhookFailure failure{};

  RONDE_SERIALIZE(time, duration, failure)
};

struct WebhookReceiverConfig {
  std::vector<WebhookOutage> outages;

  RONDE_SERIALIZE(outages)
};

// These report errors through `table`. No time may reach `run_duration`.
TimeDelta ReadScriptTime(TomlReader& table, std::string_view key, TimeDelta run_duration);
std::string ReadScriptName(TomlReader& table, std::string_view key);  // It needs no escaping in a URL.
CallScript ReadCallScript(TomlReader& table, TimeDelta run_duration);
WebhookReceiverConfig ReadWebhookReceiver(TomlReader table, TimeDelta run_duration);

}  // namespace ronde::tools
