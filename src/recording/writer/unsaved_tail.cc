#include "recording/writer/unsaved_tail.h"

#include <algorithm>

#include "base/hash.h"
#include "recording/repair/ledger_recovery.h"
#include "recording/repair/replica_client.h"

namespace ronde {
namespace {

// The most that a crash loses, besides the failover. A shorter interval costs messages, and sends more of
// each segment twice.
constexpr TimeDelta kSendInterval = 490ms;
// Two seconds, for a composite that has audio and no video.
constexpr size_t kMaxUnsentAudioCount = 100;
// Of one ledger at its replica. Newer frames are dropped.
constexpr size_t kMaxTailBytes = 2 << 20;
constexpr TimeDelta kTailLifetime = 5s;
// The successor's own first segment waits meanwhile. A node's recoveries share its bulk lanes.
constexpr TimeDelta kRecoveryTimeout = 4s;

struct StoreTailMessage {
  static constexpr MessageType kType{"recording.store_tail", Lane::kBulk};

  LedgerId ledger_id;
  CaptureTime saved_end_time;
  TailFrames frames;
  RONDE_SERIALIZE(ledger_id, saved_end_time, frames)
};

struct ReadTailRequest {
  static constexpr MessageType kType{"recording.read_tail", Lane::kBulk};
  using Response = TailFrames;

  LedgerId ledger_id;
  RONDE_SERIALIZE(ledger_id)
};

size_t CountBytes(const TailFrames& frames) {
  size_t byte_count = 0;
  for (const Frame& frame : frames.video) byte_count += sizeof(Frame) + frame.payload.size();
  for (const auto& [time, packet] : frames.audio) byte_count += sizeof(Frame) + packet.payload.size();
  return byte_count;
}

Task<TailFrames> FetchTail(RecordingContext& context, LedgerId ledger_id, std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node_id) { return context.membership.FindNode(node_id) == nullptr; });
  Channel<Result<TailFrames>> responses;
  for (const NodeId node_id : nodes)
    context.messenger.Call(node_id, ReadTailRequest{ledger_id}, kRecoveryTimeout, responses.CreateCallback());
  for (size_t count = 0; count < nodes.size(); ++count) {
    Result<TailFrames> frames = co_await responses.Receive();
    if (frames && !frames->video.empty()) co_return std::move(*frames);
  }
  co_return TailFrames{};
}

// Returns the end of the ledger's last segment, once no further one can appear.
Task<std::optional<CaptureTime>> FindFinalEndTime(RecordingContext& context, LedgerId ledger_id) {
  std::ignore = co_await RecoverLedger(context, ledger_id);
  Result<StoredRecording> stored = co_await context.catalog.ReadRecording(ledger_id.recording_id);
  const Ledger* ledger = stored ? stored->record.FindLedger(ledger_id) : nullptr;
  if (ledger == nullptr || ledger->state != LedgerState::kRecovered || !ledger->IsFinal())
    co_return std::nullopt;
  if (ledger->fragments.empty()) co_return CaptureTime();
  Fragment fragment = ledger->fragments.back();
  fragment.begin_index = fragment.end_index - 1;
  LedgerListing listing;
  co_await ListFragment(context, ledger_id, fragment, listing);
  if (listing.segments.empty()) co_return std::nullopt;
  co_return listing.segments.begin()->second.end_time;
}

Task<std::vector<Segment>> AssembleTail(RecordingContext& context, LedgerId ledger_id,
                                        std::vector<NodeId> nodes, CaptureTime end_time) {
  std::vector<Segment> segments;
  TailFrames frames = co_await FetchTail(context, ledger_id, nodes);
  if (frames.video.empty()) co_return segments;
  const std::optional<CaptureTime> saved_end_time = co_await FindFinalEndTime(context, ledger_id);
  if (!saved_end_time) co_return segments;
  frames.EraseSavedFrames(*saved_end_time);

  SegmentAssembler assembler;
  for (auto& [time, packet] : frames.audio)
    assembler.AddAudio(time, std::make_shared<Frame>(std::move(packet)));
  for (Frame& frame : frames.video) {
    if (frame.position.capture_time < end_time)
      std::ignore = assembler.AddFrame(std::make_shared<Frame>(std::move(frame)));
  }
  for (assembler.FlushSegment(); assembler.GetOldestSegment(); assembler.RemoveOldestSegment())
    segments.emplace_back(*assembler.GetOldestSegment()).info.is_from_predecessor = true;
  co_return segments;
}

}  // namespace

void TailFrames::EraseSavedFrames(CaptureTime end_time) {
  std::erase_if(video, [&](const Frame& frame) { return frame.position.capture_time < end_time; });
  std::erase_if(audio, [&](const auto& entry) { return entry.first < end_time - kSegmentAudioLag; });
}

void TailSender::AddAudio(CaptureTime time, const Frame& packet) {
  if (frames_.audio.size() == kMaxUnsentAudioCount) frames_.audio.erase(frames_.audio.begin());
  frames_.audio.emplace_back(time, packet);
}

bool TailSender::IsSendDue() const {
  return !frames_.video.empty() &&
         frames_.video.back().position.capture_time - frames_.video.front().position.capture_time >=
             kSendInterval;
}

void TailSender::SendFrames(const LedgerId& ledger_id, std::vector<NodeIdentity> write_set) {
  const StoreTailMessage message{ledger_id, saved_end_time_, std::exchange(frames_, {})};
  std::erase(write_set, context_.membership.GetSelf().identity);
  if (write_set.empty() || !context_.membership.HasLease()) return;
  // The hash spreads one node's recordings over its links.
  const size_t index = ComputeHash(AsBytes(ledger_id.recording_id)) % write_set.size();
  context_.messenger.Send(write_set[index].id, message);
}

TailStore::TailStore(RecordingContext& context)
    : context_(context),
      expiry_timer_(context.scheduler,
                    [this] {
                      const Timestamp min_time = context_.scheduler.GetNow() - kTailLifetime;
                      std::erase_if(tails_,
                                    [&](const auto& entry) { return entry.second.update_time < min_time; });
                    }),
      store_handler_(context.messenger.RegisterHandler<StoreTailMessage>(
          [this](const MessageSender& sender, StoreTailMessage message) {
            if (!context_.membership.IsRevoked(sender))
              AddFrames(message.ledger_id, message.saved_end_time, std::move(message.frames));
          })),
      read_handler_(context.messenger.RegisterRequestHandler<ReadTailRequest>(
          [this](const MessageSender&, const ReadTailRequest& request, const auto& responder) {
            const auto tail = tails_.find(request.ledger_id);
            responder(tail != tails_.end() ? tail->second.frames : TailFrames{});
          })) {
  expiry_timer_.StartPeriodic(kTailLifetime);
}

void TailStore::AddFrames(const LedgerId& ledger_id, CaptureTime saved_end_time, TailFrames frames) {
  Tail& tail = tails_[ledger_id];
  tail.update_time = context_.scheduler.GetNow();
  tail.frames.EraseSavedFrames(saved_end_time);
  if (CountBytes(tail.frames) + CountBytes(frames) > kMaxTailBytes)
    return context_.counters.Increment("recording_tail_overflows");
  std::ranges::move(frames.video, std::back_inserter(tail.frames.video));
  std::ranges::move(frames.audio, std::back_inserter(tail.frames.audio));
}

Task<std::vector<Segment>> RecoverUnsavedTail(RecordingContext& context, StoredRecording recording,
                                              uint32_t number, CaptureTime end_time) {
  const RecordingRecord& record = recording.record;
  std::vector<NodeId> nodes = GetNodeIds(record.ledgers.at(number).write_set);
  // A ledger that is closed already has no write set.
  if (nodes.empty()) nodes.assign(record.storage_nodes.begin(), record.storage_nodes.end());
  Channel<std::vector<Segment>> results;
  TaskSet tasks(context.scheduler);
  tasks.AddTask(AssembleTail(context, record.GetLedgerId(recording.id, number), nodes, end_time),
                results.CreateCallback());
  Timer timer(context.scheduler,
              [callback = results.CreateCallback()]() mutable { callback(std::vector<Segment>()); });
  timer.StartAfter(kRecoveryTimeout);
  co_return co_await results.Receive();
}

}  // namespace ronde
