#pragma once

#include <set>

#include "call/protocol/host_controls.h"
#include "gateway/sip/prompt_player.h"
#include "gateway/sip/room_record.h"

namespace ronde {

// What a caller hears and can press after the join. "*6" mutes and unmutes the caller's microphone. An unmute
// also turns on a camera that is allowed again.
class TelephoneControls {
 public:
  // The references must outlive this object.
  TelephoneControls(Scheduler& scheduler, RoomRecord& record, PromptPlayer& prompts)
      : scheduler_(scheduler), record_(record), prompts_(prompts) {}

  // Whether the caller receives audio: it has this node's addresses, and does not hold the call.
  void SetAudible(bool is_audible);
  // Turns forbidden sources off in `record`, and returns true if that has changed it. A caller who waits
  // hears a prompt.
  bool SetAccess(const ParticipantAccess& access);
  // Plays each of them, outside the waiting room, until the caller has heard it whole.
  void SetAnnouncements(const std::set<VoicePrompt>& prompts);
  void HandleHostUnmute();
  // Returns true if `record` has changed.
  bool HandleKey(char key, bool is_muted_by_host);
  KeypadState GetKeypadState() const;
  // Continues from the room's previous owner. Returns true if `record` has changed.
  bool SetKeypadState(const KeypadState& state);
  // Call once a takeover would keep the changes of the two methods above. Only then is a mute announced.
  void ConfirmMute();

 private:
  // Interrupts the current prompt.
  void RestartPrompts();
  void PlayPrompt(VoicePrompt prompt);
  void PlayOrDeferPrompt(VoicePrompt prompt);
  void PlayNextAnnouncement();
  void SetSelfMuted(bool is_muted);

  Scheduler& scheduler_;
  RoomRecord& record_;
  PromptPlayer& prompts_;
  std::optional<Timestamp> star_time_;
  bool is_audible_ = false;
  bool is_mute_unconfirmed_ = false;
  std::optional<VoicePrompt> deferred_prompt_;  // Played once the caller receives audio.
  ParticipantAccess access_;
  std::set<VoicePrompt> announcements_;
  std::set<VoicePrompt> heard_announcements_;
  // Set while `prompt_timer_` runs.
  std::optional<VoicePrompt> current_prompt_;
  Timer prompt_timer_{scheduler_, [this] { PlayNextAnnouncement(); }};
};

}  // namespace ronde
