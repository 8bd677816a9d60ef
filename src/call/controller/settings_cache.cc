#include "call/controller/settings_cache.h"

#include <algorithm>

#include "call/controller/settings_files.h"
#include "cluster/membership/rendezvous_hash.h"

namespace ronde {
namespace {

// At the design peak, with every call ended through the API, a node hears of 10,000 calls in a day.
constexpr size_t kCapacity = 20'000;
constexpr size_t kDropFilterSize = size_t{1} << 20;

size_t GetDropFilterIndex(const CallId& call_id) { return std::hash<CallId>()(call_id) % kDropFilterSize; }

}  // namespace

SettingsCache::SettingsCache(const ControllerContext& context)
    : context_(context),
      membership_observer_(
          context.membership.AddObserver({.on_view_changed = [this] { HandleViewChange(); }})),
      sweep_handler_(context.messenger.RegisterRequestHandler<SettingsSweepNotice>(
          [this](const MessageSender&, const SettingsSweepNotice& notice, const auto& responder) {
            sweep_start_time_ =
                std::max(sweep_start_time_,
                         context_.scheduler.GetNow() - notice.sweep_duration - SettingsSweepNotice::kTimeout);
            responder(kOk);
          })) {
  HandleViewChange();
}

void SettingsCache::HandleViewChange() {
  const Timestamp now = context_.scheduler.GetNow();
  std::vector<NodeId> node_ids;
  std::ranges::transform(context_.membership.GetSchedulableNodes(), std::back_inserter(node_ids), GetNodeId);
  std::vector<NodeId> departed_ids;
  std::ranges::set_difference(schedulable_ids_, node_ids, std::back_inserter(departed_ids));
  for (const NodeId node_id : departed_ids) departure_times_[node_id] = now;
  schedulable_ids_ = std::move(node_ids);
  start_time_ = std::ranges::binary_search(schedulable_ids_, context_.membership.GetSelf().identity.id)
                    ? std::min(start_time_, now)
                    : Timestamp::max();
}

void SettingsCache::AddSettings(const CallId& call_id, const CallSettings& settings) {
  if (context_.settings_files != nullptr) context_.settings_files->AddCopy(call_id, settings);
  const auto [entry, is_new] = settings_by_call_.try_emplace(call_id);
  if (entry->second.version < settings.version) entry->second = settings;
  if (is_new) insertion_order_.push_back(call_id);
  if (insertion_order_.size() <= kCapacity) return;
  const auto dropped = settings_by_call_.extract(insertion_order_.front());
  insertion_order_.pop_front();
  const WallTime now = context_.scheduler.GetWallTime();
  if (dropped.mapped().expiry_time <= now) return;
  if (dropped_expiry_time_ <= now) has_dropped_settings_.assign(kDropFilterSize, false);
  has_dropped_settings_[GetDropFilterIndex(dropped.key())] = true;
  dropped_expiry_time_ = std::max(dropped_expiry_time_, dropped.mapped().expiry_time);
}

const CallSettings* SettingsCache::FindSettings(const CallId& call_id) const {
  const auto entry = settings_by_call_.find(call_id);
  return entry != settings_by_call_.end() ? &entry->second : nullptr;
}

bool SettingsCache::IsComplete(const CallId& call_id) const {
  if (start_time_ > sweep_start_time_) return false;
  if (context_.scheduler.GetWallTime() < dropped_expiry_time_ && !settings_by_call_.contains(call_id) &&
      has_dropped_settings_[GetDropFilterIndex(call_id)])
    return false;
  std::vector<NodeRecord> candidates;
  candidates.reserve(schedulable_ids_.size() + departure_times_.size());
  for (const NodeId node_id : schedulable_ids_) candidates.push_back({{node_id}});
  for (const auto& [node_id, time] : departure_times_) {
    if (time >= sweep_start_time_ && !std::ranges::binary_search(schedulable_ids_, node_id))
      candidates.push_back({{node_id}});
  }
  std::vector<const NodeRecord*> holders = RankNodesByHash(candidates, call_id);
  holders.resize(std::min(holders.size(), kSettingsCopyCount));
  return std::ranges::any_of(holders, [this](const NodeRecord* node) {
    return node->identity.id == context_.membership.GetSelf().identity.id;
  });
}

}  // namespace ronde
