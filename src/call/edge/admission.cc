#include "call/edge/admission.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "call/protocol/controller_link.h"
#include "cluster/cells/remote_cells.h"
#include "cluster/membership/cluster_clock.h"
#include "cluster/membership/membership_keys.h"
#include "cluster/membership/rendezvous_hash.h"
#include "media/policy/edge_placement.h"

namespace ronde {
namespace {

constexpr uint64_t kMaxParticipantId = (uint64_t{1} << 48) - 1;
constexpr size_t kStandbyCandidateCount = 8;
// A larger group keeps larger calls together in a failover, and adds more load to one standby.
constexpr size_t kMaxStandbyGroupSize = 32;
// Nodes of one class share a failed node's clients evenly.
constexpr int kParticipantsPerLoadClass = 100;
using ResumeFormat = RecordFormat<Admission, 4, AdmissionLayout<>>;
// Version 3 for a client without the grant can_publish.
constexpr uint8_t kViewerResumeTokenVersion = 0x83;
// The most that one resumed session can move a composite's timeline. A token is renewed after half of it.
constexpr TimeDelta kCompositeTimeAllowance = 10s;
// Between the nodes' views of the cluster clock.
constexpr TimeDelta kMaxClusterClockError = 100ms;
// Less than a resume takes. A lower value sends more tokens.
constexpr TimeDelta kLeadTolerance = 5ms;

// One may be down.
constexpr size_t kUrlsPerRegion = 2;

// Converts "http" to "ws", and "https" to "wss".
std::string ConvertToSignallingUrl(const std::string& public_url) {
  return boost::replace_first_copy(public_url, "http", "ws") + "/v1/signal";
}

Result<Admission> AdmitNewClient(const std::string& token, const KeyRing& token_key,
                                 const EdgeContext& context) {
  Scheduler& scheduler = context.scheduler;
  const WallTime external_time = GetExternalTime(scheduler);
  const Result<JoinClaims> claims =
      VerifyJoinToken(token, token_key, external_time, context.membership.GetTokenCutoff());
  if (!claims) return claims.GetError();
  Admission admission = CreateAdmission(*claims, scheduler);
  admission.cutoff_time = context.membership.GetCutoffTime();
  admission.join_token_expiry_time = scheduler.GetWallTime() + (claims->expiry_time - external_time);
  admission.token_expiry_time =
      std::min(admission.join_token_expiry_time, scheduler.GetWallTime() + kResumeTokenLifetime);
  return admission;
}

Result<Admission> AdmitResumingClient(const ResumeRequest& resume, const KeyRing& token_key,
                                      const EdgeContext& context) {
  const WallTime now = context.scheduler.GetWallTime();
  WallTime expiry_time;
  const Result<Bytes> payload = VerifyResumeToken(resume.token, token_key, now, &expiry_time);
  if (!payload) return payload.GetError();
  Result<Admission> content = DecodeResumePayload(*payload);
  // Releases before 0.3.0 committed no sessions.
  if (!content || content->participant.session_number == 0) {
    return Error{ErrorCode::kUnauthenticated,
                 "resume.token has an unknown format: join again with a join token"};
  }
  Admission& admission = *content;
  // Each cell has its own generation. The home refuses the sessions from before its restore.
  if (!context.membership.IsRemote(admission.participant.edge_node.id) &&
      GetGeneration(admission.participant.edge_node.incarnation) !=
          GetGeneration(context.membership.GetSelf().identity.incarnation)) {
    return Error{ErrorCode::kUnauthenticated,
                 "resume.token is from another cluster generation: join again with a new join token"};
  }
  if (resume.connection_generation <= admission.participant.generation) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("resume.generation={} must exceed the token's generation={}",
                             resume.connection_generation, admission.participant.generation)};
  }
  admission.participant.generation = resume.connection_generation;
  admission.token_expiry_time = expiry_time;
  if (context.remote_cells != nullptr && admission.home_cell)
    context.remote_cells->PresumeHome(admission.call_id, *admission.home_cell);
  return std::move(admission);
}

std::vector<const NodeRecord*> RankOtherNodes(const Membership& membership, std::string_view key) {
  std::vector<const NodeRecord*> nodes = RankNodesByHash(membership.GetSchedulableNodes(), key);
  std::erase_if(nodes,
                [&](const NodeRecord* node) { return node->identity == membership.GetSelf().identity; });
  return nodes;
}

// Only a few candidates are compared, so that the clients of a large cluster do not all choose one idle node.
std::span<const NodeRecord*> GetCandidates(std::vector<const NodeRecord*>& nodes) {
  return std::span(nodes).first(std::min(nodes.size(), kStandbyCandidateCount));
}

std::vector<const NodeRecord*> MoveOtherZonesFirst(const Membership& membership,
                                                   const std::vector<const NodeRecord*>& nodes) {
  std::set<std::string_view> zones = {membership.GetSelf().zone};
  std::vector<const NodeRecord*> standbys;
  std::vector<const NodeRecord*> remaining;
  for (const NodeRecord* node : nodes)
    (zones.insert(node->zone).second ? standbys : remaining).push_back(node);
  standbys.insert(standbys.end(), remaining.begin(), remaining.end());
  return standbys;
}

}  // namespace

// The members of a group compute this at different times, so only an overload changes the order.
std::vector<const NodeRecord*> RankGroupStandbys(const Membership& membership, std::string_view group) {
  std::vector<const NodeRecord*> nodes = RankOtherNodes(membership, group);
  const std::span candidates = GetCandidates(nodes);
  const auto get_load = [&](const NodeRecord* node) {
    return membership.GetLoad(node->identity.id).participant_count;
  };
  double mean_load = 0;
  for (const NodeRecord* node : candidates)
    mean_load += get_load(node) / static_cast<double>(candidates.size());
  std::ranges::stable_partition(
      candidates, [&](const NodeRecord* node) { return !IsEdgeOverloaded(get_load(node), mean_load); });
  return MoveOtherZonesFirst(membership, nodes);
}

std::vector<std::string> SelectStandbys(const EdgeContext& context, ParticipantId participant_id,
                                        std::string_view group) {
  std::vector<std::string> standbys;
  for (const NodeRecord* node : context.placement == PlacementStrategy::kTogether
                                    ? RankGroupStandbys(context.membership, group)
                                    : RankStandbys(context.membership, participant_id)) {
    if (standbys.size() < kStandbyCount) standbys.push_back(GetSignallingUrl(*node));
  }
  return standbys;
}

ParticipantId GenerateParticipantId(Scheduler& scheduler) {
  return ParticipantId{1 + scheduler.GenerateRandom() % kMaxParticipantId};
}

Admission CreateAdmission(const JoinClaims& claims, Scheduler& scheduler) {
  return Admission{
      claims.call_id,
      {.id = GenerateParticipantId(scheduler),
       .generation = 1,
       .identity = claims.identity,
       .name = claims.name,
       .join_time = scheduler.GetWallTime(),
       .composite_layout = claims.layout == "speaker" ? CompositeLayout::kSpeaker : CompositeLayout::kGrid,
       .encoder_node_hint = claims.encoder_node,
       .permissions = claims.permissions,
       .entry_right = claims.entry_right},
      {},
      claims.can_record};
}

std::string GetSignallingUrl(const NodeRecord& node) { return ConvertToSignallingUrl(node.public_url); }

RegionUrls ListRegionUrls(const CellTable& table, uint64_t seed) {
  RegionUrls regions;
  for (const CellRecord& cell : table.GetCells()) {
    if (cell.state != CellState::kActive || cell.protection.IsLost()) continue;
    for (const std::string& url : cell.public_urls)
      regions[cell.region].push_back(ConvertToSignallingUrl(url));
  }
  for (auto& [region, urls] : regions) {
    std::ranges::rotate(urls, urls.begin() + static_cast<ptrdiff_t>(seed % urls.size()));
    // Evenly spaced, so that they are in different cells.
    const size_t count = std::min(urls.size(), kUrlsPerRegion);
    for (size_t index = 1; index < count; ++index) std::swap(urls[index], urls[index * urls.size() / count]);
    urls.resize(count);
  }
  return regions;
}

std::vector<const NodeRecord*> RankStandbys(const Membership& membership, ParticipantId participant_id) {
  std::vector<const NodeRecord*> nodes =
      RankOtherNodes(membership, fmt::to_string(ToInteger(participant_id)));
  std::ranges::stable_sort(GetCandidates(nodes), {}, [&](const NodeRecord* node) {
    return membership.GetLoad(node->identity.id).participant_count / kParticipantsPerLoadClass;
  });
  return MoveOtherZonesFirst(membership, nodes);
}

std::string SelectStandbyGroup(const Membership& membership, const CallId& call_id, size_t member_index) {
  const NodeIdentity self = membership.GetSelf().identity;
  const size_t group_index = member_index / kMaxStandbyGroupSize;
  // The call ID ranks the controller's successor first.
  if (group_index == 0 && SelectController(membership, call_id) == self) return call_id;
  return fmt::format("{}/{}/{}", call_id, ToInteger(self.id), group_index);
}

SourcePositions LimitPositions(SourcePositions positions, const Admission& admission, WallTime now) {
  const CaptureTime present(now.time_since_epoch());
  const CaptureTime sent_time = admission.composite_time_limit - kCompositeTimeAllowance;
  CaptureTime limit = std::max(present, admission.composite_time_limit);
  // Unless the cluster clock has stepped back since the token was issued, the composite has kept its lead.
  if (sent_time <= present + admission.composite_time_lead + kMaxClusterClockError)
    limit = std::min(limit, present + admission.composite_time_lead);
  for (auto& [source, position] : positions) {
    if (source == kCompositeSource) position = {.capture_time = std::min(position.capture_time, limit)};
  }
  return positions;
}

bool RaiseCompositeTimeLimit(Admission& admission, CaptureTime capture_time, WallTime now) {
  const TimeDelta lead = capture_time.time_since_epoch() - now.time_since_epoch();
  if (capture_time + kCompositeTimeAllowance / 2 <= admission.composite_time_limit &&
      lead <= admission.composite_time_lead + kLeadTolerance)
    return false;
  admission.composite_time_limit =
      std::max(admission.composite_time_limit, capture_time + kCompositeTimeAllowance);
  admission.composite_time_lead = std::max(admission.composite_time_lead, lead);
  return true;
}

Result<Admission> DecodeResumePayload(ByteView payload) {
  if (payload.empty() || payload.front() != kViewerResumeTokenVersion)
    return ResumeFormat::Decode(AsText(payload), "resume.token");
  Result<Admission> admission = AdmissionLayout<>::Deserialize<Admission>(payload.subspan(1));
  if (admission) admission->can_publish = false;
  return admission;
}

Result<Admission> AdmitClient(const JoinRequest& join, const KeyRing& token_key, const EdgeContext& context) {
  Result<Admission> admission = join.resume ? AdmitResumingClient(*join.resume, token_key, context)
                                            : AdmitNewClient(join.token, token_key, context);
  if (!admission) return admission;
  admission->participant.edge_node = context.membership.GetSelf().identity;
  admission->participant.needs_participant_list = join.needs_participant_list;
  if (!join.resume) admission->participant.join_sequence = join.sequence;
  return admission;
}

std::string IssueResumeToken(Admission admission, const KeyRing& token_key, const EdgeContext& context) {
  if (context.remote_cells != nullptr)
    admission.home_cell = context.remote_cells->FindHome(admission.call_id);
  return CreateResumeToken(AsBytes(ResumeFormat::Encode(admission)), admission.token_expiry_time,
                           token_key.GetCurrentKey());
}

}  // namespace ronde
