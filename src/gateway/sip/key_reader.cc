#include "gateway/sip/key_reader.h"

#include <algorithm>

namespace ronde {
namespace {

// Between the two paths of one key. It covers two retransmissions of an INFO request.
constexpr TimeDelta kMaxPathDelay = 2s;
// Covers three retransmissions of an INFO request that repeats an event.
constexpr TimeDelta kPathTimeout = 4s;
// The longest PIN, and its "#".
constexpr size_t kMaxRecentKeyCount = 13;

}  // namespace

void KeyReader::ExpirePath() {
  if (scheduler_.GetNow() - last_key_time_ >= kPathTimeout) path_.reset();
}

void KeyReader::HandleKey(Path path, char key) {
  ExpirePath();
  if (!path_) path_ = path;
  if (path != path_) return;
  last_key_time_ = scheduler_.GetNow();
  const auto tone = std::ranges::find_if(recent_tone_keys_, [&](const auto& entry) {
    return entry.first == key && scheduler_.GetNow() - entry.second <= kMaxPathDelay;
  });
  const bool is_repetition = tone != recent_tone_keys_.end();
  recent_tone_keys_.erase(recent_tone_keys_.begin(), is_repetition ? std::next(tone) : tone);
  if (!is_repetition) on_key_(key);
}

void KeyReader::HandleAudio(const Frame& packet) {
  ExpirePath();
  if (path_) return;
  for (const char key : dtmf_detector_.AddPacket(packet)) {
    if (recent_tone_keys_.size() == kMaxRecentKeyCount) recent_tone_keys_.pop_front();
    recent_tone_keys_.emplace_back(key, scheduler_.GetNow());
    on_key_(key);
  }
}

}  // namespace ronde
