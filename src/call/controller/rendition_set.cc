#include "call/controller/rendition_set.h"

#include <algorithm>

#include "media/policy/placement.h"

namespace ronde {
namespace {

// How long a rendition outlives its last subscriber. A longer time saves a restart when the demand
// returns, and holds a slot meanwhile.
TimeDelta GetLingerTime(const RenditionKey& key) { return key == kMainComposite ? 1s : 200ms; }

std::optional<CompositeTiles> SelectContent(const RenditionKey& key, const RenditionDemand& demand,
                                            ParticipantId sole_viewer = {}) {
  if (key.IsComposite()) {
    std::vector<VideoSource> sources = demand.sources;
    if (key.GetVariant() == CompositeVariant::kPeople)
      std::erase_if(sources, [](const VideoSource& source) { return source.id.kind == SourceKind::kScreen; });
    return SelectCompositeTiles(demand.layout, sources, demand.voices, sole_viewer);
  }
  const auto source = std::ranges::find(demand.sources, key.source, &VideoSource::id);
  if (source == demand.sources.end()) return std::nullopt;
  return CompositeTiles{.tiles = {*source}};
}

CompositeOverlay CreateOverlay(const CompositeTiles& content, const RenditionDemand& demand,
                               ParticipantId sole_viewer) {
  CompositeOverlay overlay{.is_recording = demand.recording_id.has_value(),
                           .name_tiles = content.name_tiles,
                           .has_recording_fault = demand.has_recording_fault};
  if (demand.is_streamed) overlay.is_streamed = true;
  const auto add_name = [&](ParticipantId participant_id) {
    if (const auto name = demand.names.find(participant_id); name != demand.names.end())
      overlay.names.insert(*name);
    if (const auto owner = demand.owners.find(participant_id); owner != demand.owners.end())
      overlay.owners.insert(*owner);
  };
  for (const VideoSource& tile : content.tiles) add_name(tile.id.participant_id);
  std::ranges::for_each(content.name_tiles, add_name);
  const bool omits_viewer = sole_viewer != ParticipantId{} && !overlay.names.contains(sole_viewer);
  const size_t shown_count = overlay.names.size() + (omits_viewer ? 1 : 0);
  overlay.omitted_count = demand.participant_count - std::min(shown_count, demand.participant_count);
  return overlay;
}

}  // namespace

RenditionSet::RenditionSet(const ControllerContext& context, const CallId& call_id,
                           std::function<void()> on_change)
    : context_(context),
      call_id_(call_id),
      on_change_(on_change),
      linger_timer_(context.scheduler, std::move(on_change)) {}

void RenditionSet::AddRendition(const RenditionKey& key, std::optional<StreamLocation> location,
                                bool is_failover) {
  if (key.IsComposite()) composite_rungs_.insert(key.rung);
  if (key.GetVariant() != CompositeVariant::kShared) MarkCompositeVariant();
  entries_[key].supervisor =
      std::make_unique<RenditionSupervisor>(context_, call_id_, key, location, is_failover, on_change_);
}

void RenditionSet::AdoptRenditions(std::span<const RenditionStatus> statuses) {
  for (const RenditionStatus& status : statuses) {
    if ((!status.location && !status.is_refused_failover) || entries_.contains(status.key)) continue;
    AddRendition(status.key, status.location, status.is_refused_failover);
    if (status.is_refused_failover) entries_[status.key].supervisor->MarkAsStarted();
    // Its subscribers may have lost their node along with the controller.
    entries_[status.key].stop_time = context_.scheduler.GetNow() + kResumeGracePeriod / 2;
  }
}

void RenditionSet::StopUnneededRenditions(const RenditionDemand& demand) {
  const Timestamp now = context_.scheduler.GetNow();
  for (auto iterator = entries_.begin(); iterator != entries_.end();) {
    auto& [key, entry] = *iterator;
    if (demand.keys.contains(key)) {
      entry.stop_time.reset();
    } else if (!entry.stop_time) {
      entry.stop_time = entry.supervisor->IsRefused() ? now : now + GetLingerTime(key);
    }
    if ((entry.stop_time && *entry.stop_time <= now) || !SelectContent(key, demand)) {
      entry.supervisor->StopRendition(demand.keeps_writer);
      iterator = entries_.erase(iterator);
      continue;
    }
    if (entry.stop_time) linger_timer_.StartNoLaterThan(*entry.stop_time);
    ++iterator;
  }
}

void RenditionSet::ApplyDemand(const RenditionDemand& demand) {
  StopUnneededRenditions(demand);
  keys_over_cap_.clear();
  unadmitted_keys_.clear();
  const auto add_key = [&](const RenditionKey& key) {
    if (entries_.contains(key) || !SelectContent(key, demand)) return;
    const size_t slot_index = entries_.size() + unadmitted_keys_.size();
    const size_t extra_count =
        slot_index - entries_.count(kMainComposite) - unadmitted_keys_.count(kMainComposite);
    const SlotAllowance& allowance = demand.slot_allowance;
    if (key != kMainComposite && extra_count >= kMaxExtraRenditionsPerCall) {
      keys_over_cap_.push_back(key);
    } else if (slot_index < allowance.held_count) {
      AddRendition(key, std::nullopt, demand.is_recovering);
    } else {
      unadmitted_keys_[key] =
          slot_index < allowance.granted_count ? std::nullopt : std::optional(allowance.refusal);
    }
  };
  // It serves the rooms and the recording, so it gets the tenant's last slot.
  if (demand.keys.contains(kMainComposite)) add_key(kMainComposite);
  for (const RenditionKey& key : demand.keys) {
    if (key != kMainComposite) add_key(key);
  }
  for (auto& [key, entry] : entries_) UpdateSpecification(key, demand, entry);
}

void RenditionSet::ResumeRecording(const RenditionDemand& demand) {
  unadmitted_keys_.erase(kMainComposite);
  if (!entries_.contains(kMainComposite)) AddRendition(kMainComposite, std::nullopt, demand.is_recovering);
  UpdateSpecification(kMainComposite, demand, entries_.at(kMainComposite));
}

void RenditionSet::UpdateSpecification(const RenditionKey& key, const RenditionDemand& demand, Entry& entry) {
  if (const auto viewer = demand.sole_viewers.find(key); viewer != demand.sole_viewers.end())
    entry.sole_viewer = viewer->second;
  const CompositeTiles content = *SelectContent(key, demand, entry.sole_viewer);
  const bool is_recorded = key == kMainComposite && demand.recording_id;
  entry.supervisor->SetSpecification(
      {content, key.IsComposite() ? CreateOverlay(content, demand, entry.sole_viewer) : CompositeOverlay(),
       is_recorded ? demand.recording_id : std::nullopt,
       is_recorded ? demand.audio_locations : std::vector<StreamLocation>(), demand.preferred_node,
       demand.audience_size, demand.keeps_writer, is_recorded ? demand.suspended_writer : std::nullopt,
       demand.generation_offset, demand.head_id});
}

void RenditionSet::HandleNodeRevoked(NodeIdentity node) {
  for (const auto& [key, entry] : entries_) entry.supervisor->HandleNodeRevoked(node);
}

void RenditionSet::RefreshRendition(const RenditionKey& key) {
  if (const auto entry = entries_.find(key); entry != entries_.end())
    entry->second.supervisor->ScheduleRefresh();
}

void RenditionSet::RelocateRendition(const RenditionKey& key, NodeIdentity node) {
  if (const auto entry = entries_.find(key); entry != entries_.end())
    entry->second.supervisor->Relocate(node);
}

void RenditionSet::StopRendition(const RenditionKey& key, bool keeps_writer) {
  if (const auto entry = entries_.extract(key)) entry.mapped().supervisor->StopRendition(keeps_writer);
}

void RenditionSet::StopAllRenditions(bool keeps_writer) {
  for (const auto& [key, entry] : entries_) entry.supervisor->StopRendition(keeps_writer);
  entries_.clear();
}

std::vector<RenditionStatus> RenditionSet::ListStatuses() const {
  std::vector<RenditionStatus> statuses;
  for (const auto& [key, entry] : entries_) {
    if (const std::optional<RenditionStatus> status = entry.supervisor->GetStatus())
      statuses.push_back(*status);
  }
  for (const RenditionKey& key : keys_over_cap_) statuses.push_back({key});
  for (const auto& [key, refusal] : unadmitted_keys_) {
    if (refusal && !entries_.contains(key)) statuses.push_back({key, std::nullopt, *refusal});
  }
  std::ranges::sort(statuses, {}, &RenditionStatus::key);
  return statuses;
}

bool RenditionSet::IsRefused(const RenditionKey& key) const {
  const auto entry = entries_.find(key);
  if (entry != entries_.end()) return entry->second.supervisor->IsRefused();
  const auto unadmitted = unadmitted_keys_.find(key);
  return unadmitted != unadmitted_keys_.end() && unadmitted->second;
}

SlotDemand RenditionSet::GetSlotDemand() const {
  const auto is_running = [](const auto& entry) {
    const std::optional<RenditionStatus> status = entry.second.supervisor->GetStatus();
    return status && status->location;
  };
  return {static_cast<uint32_t>(std::ranges::count_if(entries_, is_running)),
          static_cast<uint32_t>(entries_.size()),
          static_cast<uint32_t>(entries_.size() + unadmitted_keys_.size()),
          entries_.contains(kMainComposite)};
}

}  // namespace ronde
