#include "gateway/sip/telephone_controls.h"

namespace ronde {
namespace {

constexpr TimeDelta kMaxKeyInterval = 3s;
constexpr TimeDelta kWaitingPromptPause = 20s;
constexpr TimeDelta kAnnouncementPause = 300ms;

// Waiting forbids no source.
bool IsAllowed(const ParticipantAccess& access, SourceKind kind) {
  return ParticipantAccess{access.permissions}.CanPublish(kind);
}

}  // namespace

void TelephoneControls::SetAudible(bool is_audible) {
  if (std::exchange(is_audible_, is_audible) == is_audible) return;
  // The entry screen's prompts are not this object's to stop.
  if (current_prompt_ || access_.is_waiting || !announcements_.empty()) RestartPrompts();
  if (is_audible && deferred_prompt_) PlayPrompt(*std::exchange(deferred_prompt_, std::nullopt));
}

bool TelephoneControls::SetAccess(const ParticipantAccess& access) {
  const ParticipantAccess previous = std::exchange(access_, access);
  if (access.is_waiting && !previous.is_waiting) heard_announcements_.clear();
  if (access.is_waiting != previous.is_waiting) RestartPrompts();
  if (!IsAllowed(previous, SourceKind::kMicrophone) && access.CanPublish(SourceKind::kMicrophone))
    PlayPrompt(VoicePrompt::kMuted);
  const std::pair previous_state(record_.is_self_muted, record_.is_camera_off);
  record_.is_self_muted |= !IsAllowed(access, SourceKind::kMicrophone);
  record_.is_camera_off |= !IsAllowed(access, SourceKind::kCamera);
  return previous_state != std::pair(record_.is_self_muted, record_.is_camera_off);
}

void TelephoneControls::SetAnnouncements(const std::set<VoicePrompt>& prompts) {
  announcements_ = prompts;
  std::erase_if(heard_announcements_, [&](VoicePrompt prompt) { return !prompts.contains(prompt); });
  if (!current_prompt_) PlayNextAnnouncement();
}

void TelephoneControls::HandleHostUnmute() {
  if (!record_.is_self_muted) PlayPrompt(VoicePrompt::kUnmuted);
}

void TelephoneControls::RestartPrompts() {
  current_prompt_.reset();
  prompt_timer_.Stop();
  prompts_.Stop();
  if (is_audible_ && access_.is_waiting) prompts_.Play(VoicePrompt::kWaiting, kWaitingPromptPause);
  PlayNextAnnouncement();
}

void TelephoneControls::PlayPrompt(VoicePrompt prompt) {
  if (!is_audible_ || access_.is_waiting) return;
  current_prompt_ = prompt;
  prompt_timer_.StartAfter(prompts_.Play(prompt) + kAnnouncementPause);
}

void TelephoneControls::PlayNextAnnouncement() {
  if (const std::optional<VoicePrompt> prompt = std::exchange(current_prompt_, std::nullopt);
      prompt && announcements_.contains(*prompt))
    heard_announcements_.insert(*prompt);
  for (const VoicePrompt prompt : announcements_) {
    if (!heard_announcements_.contains(prompt)) return PlayPrompt(prompt);
  }
}

bool TelephoneControls::HandleKey(char key, bool is_muted_by_host) {
  const Timestamp now = scheduler_.GetNow();
  const std::optional<Timestamp> star_time =
      std::exchange(star_time_, key == '*' ? std::optional(now) : std::nullopt);
  if (access_.is_waiting || key != '6' || !star_time || now - *star_time > kMaxKeyInterval) return false;
  // A caller who is heard presses the keys to mute, which must turn nothing on.
  const bool turns_camera_on = (record_.is_self_muted || is_muted_by_host) && record_.is_camera_off &&
                               IsAllowed(access_, SourceKind::kCamera);
  if (turns_camera_on) record_.is_camera_off = false;
  if (is_muted_by_host) {
    PlayPrompt(VoicePrompt::kMutedByHost);
    return turns_camera_on;
  }
  SetSelfMuted(!record_.is_self_muted);
  return true;
}

void TelephoneControls::SetSelfMuted(bool is_muted) {
  record_.is_self_muted = is_mute_unconfirmed_ = is_muted;
  deferred_prompt_.reset();
  if (!is_muted) PlayOrDeferPrompt(VoicePrompt::kUnmuted);
}

void TelephoneControls::ConfirmMute() {
  if (std::exchange(is_mute_unconfirmed_, false)) PlayOrDeferPrompt(VoicePrompt::kMuted);
}

void TelephoneControls::PlayOrDeferPrompt(VoicePrompt prompt) {
  if (!is_audible_) deferred_prompt_ = prompt;
  PlayPrompt(prompt);
}

KeypadState TelephoneControls::GetKeypadState() const {
  return {record_.is_self_muted, record_.is_camera_off,
          star_time_ && scheduler_.GetNow() - *star_time_ <= kMaxKeyInterval};
}

bool TelephoneControls::SetKeypadState(const KeypadState& state) {
  star_time_ = state.has_star ? std::optional(scheduler_.GetNow()) : std::nullopt;
  const std::pair previous_state(record_.is_self_muted, record_.is_camera_off);
  const bool is_muted = state.is_self_muted || !IsAllowed(access_, SourceKind::kMicrophone);
  if (is_muted != record_.is_self_muted) SetSelfMuted(is_muted);
  record_.is_camera_off = state.is_camera_off || !IsAllowed(access_, SourceKind::kCamera);
  return previous_state != std::pair(record_.is_self_muted, record_.is_camera_off);
}

}  // namespace ronde
