#pragma once

#include "base/auth/tokens.h"
#include "base/record_format.h"
#include "call/edge/edge_context.h"
#include "call/edge/join_request.h"
#include "call/protocol/call_state.h"
#include "cluster/cells/cell_table.h"

namespace ronde {

// Who a client is. A resume token carries it from one node to the next.
struct Admission {
  CallId call_id;
  Participant participant;  // Without sources.
  // No composite frame that the client has received under this token is later.
  CaptureTime composite_time_limit;
  bool can_record = false;
  // Only tokens of earlier releases have false, and they are refused. See `Participant::permissions`.
  bool can_publish = true;
  // How far those frames were ahead of the cluster clock, which they are only after that clock has stepped
  // back.
  TimeDelta composite_time_lead{};
  // Of the client's latest token. It is not part of a token's payload.
  WallTime token_expiry_time;
  WallTime join_token_expiry_time;      // Likewise. Not set by a resume.
  std::optional<WallTime> cutoff_time;  // Likewise. See `NewSession`.
  // The call's home when the token was issued, so that a resume needs no directory. Absent in a single cell.
  std::optional<CellId> home_cell;
  // Of the last relocation, or later if an earlier one was recent.
  std::optional<WallTime> relocation_time;

  // A client that would saturate any node must not visit all. So saturated nodes may send it away twice in a
  // row, and then once in 30 s.
  bool MayRelocate(WallTime now) const { return !relocation_time || *relocation_time <= now; }
  void RecordRelocation(WallTime now) {
    relocation_time = relocation_time ? std::max(*relocation_time + 30s, now) : now;
  }

  RONDE_SERIALIZE(composite_time_limit, call_id, participant, can_record, can_publish, composite_time_lead,
                  home_cell, relocation_time)
};

// A format of release 0.1.0 that contains an Admission.
template <typename... OtherFields>
using AdmissionLayout = FixedLayout<Fields<Admission, 4>, Fields<Participant, 11>, Fields<NodeIdentity, 2>,
                                    Fields<VideoSource, 5>, Fields<SourceId, 2>, Fields<SimulcastLayer, 2>,
                                    Fields<VideoFormat, 5>, Fields<DataRate, 1>, OtherFields...>;

inline constexpr size_t kStandbyCount = 4;

struct ResumeInfo {
  std::string token;
  std::vector<std::string> standbys;  // WebSocket URLs.
};

ParticipantId GenerateParticipantId(Scheduler& scheduler);
Admission CreateAdmission(const JoinClaims& claims, Scheduler& scheduler);

// Returns the other live nodes in the order of preference, which starts with a lightly loaded one of each
// other zone.
std::vector<const NodeRecord*> RankStandbys(const Membership& membership, ParticipantId participant_id);

// Returns a name for the clients that share their standbys, so that they stay together in a failover.
// `member_index` counts the call's clients on this node.
std::string SelectStandbyGroup(const Membership& membership, const CallId& call_id, size_t member_index);
std::vector<const NodeRecord*> RankGroupStandbys(const Membership& membership, std::string_view group);
// Returns the signalling URLs of other nodes. The placement strategy ranks them by `group` or
// `participant_id`.
std::vector<std::string> SelectStandbys(const EdgeContext& context, ParticipantId participant_id,
                                        std::string_view group);

std::string GetSignallingUrl(const NodeRecord& node);

// Signalling URLs by region.
using RegionUrls = std::map<std::string, std::vector<std::string>>;
// Returns a few URLs of each region that has an active cell. `seed` spreads the clients over them.
RegionUrls ListRegionUrls(const CellTable& table, uint64_t seed);

// A client's composite position moves the timeline that all viewers and the recording share, so it counts
// only up to the present of the timeline that the client was sent, by the cluster time `now`.
SourcePositions LimitPositions(SourcePositions positions, const Admission& admission, WallTime now);
// Call for each composite frame that the client is sent. Returns true if the client needs a new token.
bool RaiseCompositeTimeLimit(Admission& admission, CaptureTime capture_time, WallTime now);

// Decodes the payload of a verified resume token.
Result<Admission> DecodeResumePayload(ByteView payload);
// Verifies the join token or the resume token of `join`.
Result<Admission> AdmitClient(const JoinRequest& join, const KeyRing& token_key, const EdgeContext& context);

// Returns a resume token that expires at `admission.token_expiry_time`.
std::string IssueResumeToken(Admission admission, const KeyRing& token_key, const EdgeContext& context);

}  // namespace ronde
