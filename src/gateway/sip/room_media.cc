#include "gateway/sip/room_media.h"

#include <fmt/format.h>

#include "rtc/sip/address_scope.h"

namespace ronde {
namespace {

constexpr uint32_t kGenerationsPerTerm = 1000;
// A new SSRC suits every room that has a free SRTP context, and baresip has eight per key. So later owners
// continue their predecessor's streams. The remaining contexts are for the owners that cannot.
constexpr uint32_t kTermsWithNewSsrcs = 4;
// The addresses of several requests, the newest first.
constexpr size_t kMaxPeerAddressCount = 16;
// Ends the exchange with a room that removes the slides again after each offer.
constexpr int kMaxSlidesOfferCount = 3;

bool HasOtherAddress(const SipStream& previous, const SipStream& next) {
  return previous.rtp_address.port != 0 && next.rtp_address.port != 0 &&
         previous.rtp_address != next.rtp_address;
}

bool HasTelephoneEvents(const SipDescription& description) {
  const std::optional<SipStream>& audio = description.streams[SipStreamKind::kAudio];
  return audio && audio->telephone_event;
}

// A peer with another key or address may be another device, or have reset its SRTP contexts. It then assumes
// a rollover counter of zero (RFC 4568, section 7.1.4), which only a new SSRC has.
bool MayHaveNewSrtpContext(const SipDescription& previous, const SipDescription& next) {
  return std::ranges::any_of(kSipStreamKinds, [&](SipStreamKind kind) {
    const std::optional<SipStream>& before = previous.streams[kind];
    const std::optional<SipStream>& after = next.streams[kind];
    return before && after && before->crypto && after->crypto &&
           (before->crypto->key != after->crypto->key || HasOtherAddress(*before, *after));
  });
}

// A stream keeps its encryption, and an answer also the offered suite (RFC 4568, section 5.1.3). A call whose
// streams are all encrypted gains no plain one, which is removed from `remote`.
Status EnforceEncryption(const SipDescription& local, SipDescription& remote, SdpRole role) {
  const auto count_streams = [&](bool is_encrypted) {
    return std::ranges::count_if(local.streams, [&](const std::optional<SipStream>& stream) {
      return stream && stream->crypto.has_value() == is_encrypted;
    });
  };
  for (const SipStreamKind kind : kSipStreamKinds) {
    const std::optional<SipStream>& own = local.streams[kind];
    std::optional<SipStream>& stream = remote.streams[kind];
    if (!stream || (own && !own->crypto)) continue;
    if (own && !stream->crypto)
      return Error{ErrorCode::kInvalidArgument, "the SDP has no a=crypto for a stream that must use SRTP"};
    if (own && role == SdpRole::kAnswer && stream->crypto->key.profile != own->crypto->key.profile)
      return Error{ErrorCode::kInvalidArgument, "the answer's a=crypto has another suite than the offer's"};
    if (stream->crypto || count_streams(true) == 0 || count_streams(false) > 0) continue;
    remote.warnings.emplace_back("a stream without a=crypto is rejected, because this call uses SRTP");
    stream.reset();
  }
  return kOk;
}

// A room that is configured with the public address of its NAT shows no sign of that NAT.
bool MayBeBehindNat(const SipStream& stream, const SipDialog& dialog, const RoomNetwork& network) {
  const auto has_address = [&](const IpNetwork& trunk) { return trunk.Contains(stream.rtp_address); };
  return dialog.IsBehindNat(stream.rtp_address) ||
         (IsPublicAddress(stream.rtp_address) && std::ranges::none_of(network.trunks, has_address));
}

}  // namespace

RoomMedia::RoomMedia(const RoomContext& context, RoomRecord& record, RoomParticipant::Callbacks callbacks,
                     std::function<void(bool)> on_key)
    : context_(context),
      record_(record),
      callbacks_(std::move(callbacks)),
      on_key_(std::move(on_key)),
      connection_(context, {fmt::format("ronde-{}", ToInteger(record.GetId())), record.peer_addresses},
                  {.on_frame = std::bind_front(&RoomMedia::HandleFrame, this),
                   .on_keyframe_needed = BindParticipant(&RoomParticipant::HandleKeyframeNeeded),
                   .on_keyframe_requested = BindParticipant(&RoomParticipant::HandleKeyframeRequest),
                   .on_estimate_changed =
                       [this] {
                         if (participant_) participant_->HandleEstimateChange();
                       },
                   .on_frame_dropped = BindParticipant(&RoomParticipant::HandleFrameDropped),
                   .on_telephone_event =
                       std::bind_front(&RoomMedia::HandleKey, this, KeyReader::Path::kTelephoneEvent)}) {
  record.admission.participant.generation = record.term * kGenerationsPerTerm;
  record.admission.participant.edge_node = context.membership.GetSelf().identity;
}

Status RoomMedia::Initialize() {
  if (Result<SipDescription> predecessor = ParseSipDescription(record_.local_sdp))
    local_ = *std::move(predecessor);
  if (record_.remote_sdp.empty()) {
    const bool is_secure = record_.dialog.next_hop.protocol == SipProtocol::kTls;
    return Negotiate(
        CreateFullDescription(is_secure ? std::optional(SrtpProfile::kAes128CmHmacSha1) : std::nullopt),
        SdpRole::kOffer);
  }
  if (Status status = ApplyDescription(record_.remote_sdp, SdpRole::kOffer); !status) return status;
  if (record_.term > 0) connection_.ContinueSrtpStreams(record_.srtp_indexes);
  return kOk;
}

size_t RoomMedia::CountPortPairs() const {
  const Result<SipDescription> remote = ParseSipDescription(record_.remote_sdp);
  const bool may_have_slides = record_.remote_sdp.empty() || (remote && remote->floor_control);
  return may_have_slides ? kSipStreamKinds.size() : kMainStreamKinds.size();
}

Status RoomMedia::ApplyDescription(const std::string& sdp, SdpRole role) {
  Result<SipDescription> remote = ParseSipDescription(sdp, role);
  if (!remote) return remote.GetError();
  Status status = Negotiate(*std::move(remote), role);
  if (status) record_.remote_sdp = sdp;
  return status;
}

void RoomMedia::AddPeerAddresses(std::vector<SocketAddress> addresses) {
  for (const SocketAddress& address : record_.peer_addresses) {
    if (addresses.size() < kMaxPeerAddressCount && std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  record_.peer_addresses = addresses;
  connection_.SetPeerAddresses(std::move(addresses));
}

Status RoomMedia::Negotiate(SipDescription remote, SdpRole role) {
  for (const SipStreamKind kind : kSipStreamKinds) {
    std::optional<SipStream>& stream = remote.streams[kind];
    if (stream && MayBeBehindNat(*stream, record_.dialog, context_.network)) stream->is_behind_nat = true;
    if (role == SdpRole::kOffer || !stream) continue;
    // An answer adds neither a stream nor encryption.
    if (!local_.streams[kind]) {
      stream.reset();
    } else if (!local_.streams[kind]->crypto) {
      stream->crypto.reset();
    }
  }
  if (Status status = EnforceEncryption(local_, remote, role); !status) return status;
  if (role == SdpRole::kAnswer && (!local_.floor_control || !remote.streams[SipStreamKind::kVideo])) {
    remote.floor_control.reset();
    remote.streams[SipStreamKind::kSlides].reset();
  }
  floor_.RemoveUnsupported(remote);
  if (std::ranges::none_of(remote.streams, &std::optional<SipStream>::has_value))
    return Error{ErrorCode::kInvalidArgument, "the answer accepts no stream of the offer"};
  Result<SipDescription> local = CreateLocalDescription(remote, role);
  if (!local) return local.GetError();

  std::optional<SipMediaConnection::Restart> restart;
  uint32_t& generation = record_.admission.participant.generation;
  if (HasOtherEncoding(remote_, remote) || MayHaveNewSrtpContext(remote_, remote)) {
    if ((generation + 1) % kGenerationsPerTerm == 0)
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the call has changed its formats or keys {} times", kGenerationsPerTerm)};
    restart.emplace();
    if (remote_.sections.empty() && record_.term >= kTermsWithNewSsrcs)
      restart->continued_streams = record_.sent_streams;
    SaveParticipantState();
    participant_.reset();
    ++generation;
  }
  for (const SipStreamKind kind : {SipStreamKind::kVideo, SipStreamKind::kSlides}) {
    if (participant_ && remote.streams[kind] &&
        remote.streams[kind]->rtp_address != remote_.streams[kind]->rtp_address)
      participant_->HandleKeyframeRequest(kind);
  }
  if (role == SdpRole::kOffer) {
    slides_offer_ = SlidesOffer::kDue;
  } else if (slides_offer_ == SlidesOffer::kPending) {
    slides_offer_ = SlidesOffer::kAnswered;
  }
  if (HasTelephoneEvents(remote_) != HasTelephoneEvents(remote)) keys_.ResetPath();
  local_ = *std::move(local);
  remote_ = std::move(remote);
  record_.local_sdp = WriteSipDescription(local_, record_.origin);
  connection_.Negotiate(local_, remote_, std::move(restart));
  floor_.ApplyDescriptions(local_, remote_);
  UpdateAudibility();
  UpdateParticipant();
  return kOk;
}

void RoomMedia::UpdateParticipant(const JoinOutcome* join) {
  if (IsAtEntry()) return;
  Participant& participant = record_.admission.participant;
  participant.is_dialling = participant.session_number == 0;
  if (!participant_) {
    // An answer in the ACK starts another generation after the join.
    if (record_.term == 0 && !is_started_) participant.join_generation = participant.generation;
    participant_.emplace(context_, record_.admission, connection_, floor_,
                         CompositePosition{record_.composite_time, record_.composite_variant}, callbacks_);
    if (const auto time = std::exchange(record_.claim_time, std::nullopt))
      participant_->HandlePreviousOwnerEnd(*time);
  }
  if (join != nullptr) participant_->MarkAsJoined(*join);
  participant_->SetSourcesOff(record_.is_self_muted, record_.is_camera_off);
  participant_->ApplyDescription(remote_, is_started_, presence_);
  if (is_started_) floor_.Start();
}

void RoomMedia::HandleRecordChange() {
  if (participant_) UpdateParticipant();
  callbacks_.on_record_change();
}

std::function<void(SipStreamKind)> RoomMedia::BindParticipant(
    void (RoomParticipant::*method)(SipStreamKind)) {
  return [this, method](SipStreamKind kind) {
    if (participant_) std::invoke(method, *participant_, kind);
  };
}

void RoomMedia::OpenEntry(RoomEntry::Options options, std::function<void(Result<PinGrant>)> on_finished) {
  entry_.emplace(context_, connection_, prompts_, std::move(options), std::move(on_finished));
}

void RoomMedia::EnterCall(const JoinOutcome& outcome) {
  Participant& participant = record_.admission.participant;
  outcome.ApplyTo(participant);
  if (IsAtEntry()) {
    is_call_deferred_ = false;
    entry_.reset();
    // The new generation requests a keyframe of the camera, which is running already.
    participant.join_generation = ++participant.generation;
    connection_.RebaseVideoTimestamps();
  }
  UpdateParticipant(&outcome);
}

void RoomMedia::EnterDestination() {
  MarkAsLeft({});
  participant_.reset();
  entry_.reset();
  is_call_deferred_ = false;
  Participant& participant = record_.admission.participant;
  participant.join_generation = ++participant.generation;
  connection_.RebaseVideoTimestamps();
  UpdateParticipant();
}

// An INFO request need not name its stream.
void RoomMedia::HandleKeyframeRequest() {
  if (!participant_) return;
  participant_->HandleKeyframeRequest(SipStreamKind::kVideo);
  participant_->HandleKeyframeRequest(SipStreamKind::kSlides);
}

void RoomMedia::HandleKey(KeyReader::Path path, char key) { keys_.HandleKey(path, key); }

void RoomMedia::SetAccess(const ParticipantAccess& access) {
  if (controls_.SetAccess(access)) change_timer_.StartAfter({});
}

void RoomMedia::UpdateAudibility() {
  const std::optional<SipStream>& audio = remote_.streams[SipStreamKind::kAudio];
  controls_.SetAudible(is_started_ && audio && audio->is_receiving);
}

void RoomMedia::ApplyKey(char key) {
  if (entry_) return entry_->HandleKey(key);
  if (!participant_ || !is_started_) return;
  const bool has_changed_record = controls_.HandleKey(key, participant_->IsMutedByHost());
  if (has_changed_record) UpdateParticipant();
  on_key_(has_changed_record);
}

void RoomMedia::SetKeypadState(const KeypadState& state) {
  const bool has_changed_record = controls_.SetKeypadState(state);
  if (has_changed_record && participant_) UpdateParticipant();
  on_key_(has_changed_record);
}

// Removes the slides from `remote` if this side cannot take them.
Result<SipDescription> RoomMedia::CreateLocalDescription(SipDescription& remote, SdpRole role) {
  SipDescription local{remote.sections};
  for (const SipStreamKind kind : kSipStreamKinds) {
    if (!remote.streams[kind]) continue;
    Result<SipStream> stream = CreateLocalStream(kind, *remote.streams[kind], role);
    if (stream) {
      local.streams[kind] = *std::move(stream);
      continue;
    }
    if (kind != SipStreamKind::kSlides) return stream.GetError();
    remote.warnings.push_back(fmt::format("the slides stream is rejected: {}", stream.GetError().message));
    remote.streams[kind].reset();
  }
  if (remote.floor_control) local.floor_control = floor_.CreateLocalSection(remote, local_.floor_control);
  return local;
}

Result<SipStream> RoomMedia::CreateLocalStream(SipStreamKind kind, const SipStream& remote, SdpRole role) {
  // An answer must have the address family of the offer (RFC 6157, section 4.1).
  if (const SocketAddress& address = remote.rtp_address;
      address.port != 0 && address.IsIpv4() != context_.network.listeners.address.IsIpv4()) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("c={} has another address family than this node", address.FormatIp())};
  }
  SipStream stream = remote;
  std::swap(stream.is_sending, stream.is_receiving);
  if (stream.crypto) stream.crypto = SelectLocalCrypto(kind, remote, role);
  if (const Status status = CompleteLocalStream(kind, stream); !status) return status.GetError();
  const std::optional<SipStream>& previous = local_.streams[kind];
  if (previous) stream.listed_payload_types |= previous->listed_payload_types;
  if (role == SdpRole::kOffer) return stream;
  // The room sends with the payload types of the offer.
  std::vector<SipFormat>& formats = stream.encoding.formats;
  formats.insert(formats.end(), previous->encoding.formats.begin(), previous->encoding.formats.end());
  if (previous->telephone_event) stream.telephone_event = previous->telephone_event;
  return stream;
}

// The key stays while it can, because some rooms ignore a new one. The device that a call is transferred to
// gets a key that the previous one does not know (RFC 4568, section 7.1.4).
SipCrypto RoomMedia::SelectLocalCrypto(SipStreamKind kind, const SipStream& remote, SdpRole role) const {
  SipCrypto crypto = GenerateSipCrypto(*remote.crypto);
  const std::optional<SipStream>& local = local_.streams[kind];
  const std::optional<SipStream>& previous = remote_.streams[kind];
  const bool is_transfer = role == SdpRole::kOffer && previous && previous->crypto &&
                           previous->crypto->key != remote.crypto->key && HasOtherAddress(*previous, remote);
  if (!is_transfer && local && local->crypto && local->crypto->key.profile == crypto.key.profile &&
      (role == SdpRole::kAnswer || local->crypto->key.encrypts_rtcp == crypto.key.encrypts_rtcp))
    crypto.key = local->crypto->key;
  return crypto;
}

Status RoomMedia::CompleteLocalStream(SipStreamKind kind, SipStream& stream) {
  const Result<uint16_t> rtp_port = connection_.BindPorts(kind);
  if (!rtp_port) return rtp_port.GetError();
  stream.rtp_address = {context_.network.listeners.address.ip, *rtp_port};
  if (kind == SipStreamKind::kVideo) stream.max_bitrate = kRoomCameraFormat.bitrate;
  if (kind == SipStreamKind::kSlides) stream.max_bitrate = kRoomSlidesFormat.bitrate;
  return kOk;
}

void RoomMedia::KeepFormatsInUse() {
  for (const SipStreamKind kind : kSipStreamKinds) {
    std::optional<SipStream>& stream = local_.streams[kind];
    if (!remote_.streams[kind]) stream.reset();
    if (stream && !record_.remote_sdp.empty()) stream->encoding.formats.resize(1);
  }
  if (!remote_.floor_control) local_.floor_control.reset();
}

std::string RoomMedia::CreateAnswer() {
  KeepFormatsInUse();
  return WriteDescription();
}

std::string RoomMedia::CreateOffer() {
  KeepFormatsInUse();
  if (slides_offer_ == SlidesOffer::kPending || record_.remote_sdp.empty()) OfferPresentation();
  if (local_.floor_control) floor_.CompleteLocalSection(*local_.floor_control, SdpRole::kOffer);
  // This side never holds a call. A room that does says so again in its answer.
  for (std::optional<SipStream>& stream : local_.streams) {
    if (stream) stream->is_sending = stream->is_receiving = true;
  }
  return WriteDescription();
}

std::string RoomMedia::CreateFullOffer() {
  KeepFormatsInUse();
  AddMissingFormats(local_);
  for (const SipStreamKind kind : kMainStreamKinds) {
    std::optional<SipStream>& stream = local_.streams[kind];
    stream->is_sending = stream->is_receiving = true;
    if (!CompleteLocalStream(kind, *stream)) stream.reset();
  }
  OfferPresentation();
  return WriteDescription();
}

void RoomMedia::OfferPresentation() {
  if (!local_.streams[SipStreamKind::kVideo] || !floor_.CanOffer()) return;
  slides_offer_ = SlidesOffer::kPending;
  AddPresentation(local_);
  floor_.CompleteLocalSection(*local_.floor_control, SdpRole::kOffer);
  std::optional<SipStream>& slides = local_.streams[SipStreamKind::kSlides];
  slides->is_sending = slides->is_receiving = true;
  if (!CompleteLocalStream(SipStreamKind::kSlides, *slides)) slides.reset();
}

bool RoomMedia::PrepareSlidesOffer() {
  if (!participant_ || !remote_.floor_control || remote_.streams[SipStreamKind::kSlides] ||
      slides_offer_ != SlidesOffer::kDue || slides_offer_count_ == kMaxSlidesOfferCount ||
      !connection_.BindPorts(SipStreamKind::kSlides))
    return false;
  slides_offer_ = SlidesOffer::kPending;
  ++slides_offer_count_;
  return true;
}

void RoomMedia::SetSdpVersion(uint64_t version) {
  record_.origin.version = version;
  last_local_sdp_.clear();
}

// The version rises by one with each change (RFC 3264, section 8). A takeover has raised it for the first
// offer.
std::string RoomMedia::WriteDescription() {
  if (!last_local_sdp_.empty() && WriteSipDescription(local_, record_.origin) != last_local_sdp_)
    ++record_.origin.version;
  return last_local_sdp_ = WriteSipDescription(local_, record_.origin);
}

void RoomMedia::HandleFrame(const ReceivedFrame& received) {
  // A gateway that sends events removes the tones, so most rooms need no detector in the call.
  const std::optional<SipStream>& audio = remote_.streams[MediaKind::kAudio];
  if (entry_ || (audio && !audio->telephone_event)) keys_.HandleAudio(*received.frame);
  if (entry_) return;
  SetPresence(RoomPresence::kSending);
  has_recent_frame_ = true;
  if (received.track_index == SipMediaConnection::kVideoReceiveTrack) {
    const TimeDelta age = context_.scheduler.GetNow() - received.arrival_time;
    received.frame->is_delayed |=
        record_.camera_clock.AddFrame(received.rtp_timestamp, context_.scheduler.GetWallTime() - age);
  }
  if (participant_) participant_->HandleFrame(received);
}

void RoomMedia::Start() {
  SetPresence(RoomPresence::kSending);
  if (!std::exchange(is_started_, true)) entry_ ? entry_->Start() : UpdateParticipant();
  UpdateAudibility();
}

void RoomMedia::SetPresence(RoomPresence presence) {
  if (std::exchange(has_recent_frame_, false)) presence = RoomPresence::kSending;
  if (std::exchange(presence_, presence) != presence && participant_) UpdateParticipant();
}

bool RoomMedia::IsReceivingVideo() const {
  const std::optional<SipStream>& video = remote_.streams[SipStreamKind::kVideo];
  return video && video->is_receiving;
}

bool RoomMedia::IsSendingMedia() const {
  return std::ranges::any_of(
      remote_.streams, [](const std::optional<SipStream>& stream) { return stream && stream->is_sending; });
}

void RoomMedia::SaveParticipantState() {
  if (!participant_) return;
  record_.composite_time = participant_->GetCompositePosition().time;
  record_.composite_variant = participant_->GetCompositePosition().variant;
}

void RoomMedia::UpdateRecord() {
  SaveParticipantState();
  const RoomConnection::Progress& progress = connection_.PollProgress();
  record_.srtp_indexes = progress.srtp_indexes;
  record_.sent_streams = progress.sent_streams;
  record_.SkipSentStreamsAhead(std::max(context_.scheduler.GetNow() - progress.poll_time, 0us));
}

bool RoomMedia::MarkAsLeft(std::optional<TimeDelta> leave_age) {
  if (participant_) participant_->MarkAsLeft(leave_age);
  return participant_.has_value();
}

}  // namespace ronde
