#include "platform/etcd_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/io/backoff.h"
#include "platform/etcd_grpc_messages.h"

namespace ronde {
namespace {

constexpr TimeDelta kRetryDelay = 50ms;
// Lowering these shortens the time for which a member can withhold changes, and costs it more requests.
constexpr TimeDelta kProbeInterval = 500ms;
constexpr TimeDelta kProbeTimeout = 400ms;
constexpr TimeDelta kIdleProbeInterval = 2s;
// The timeout doubles with each further restart, since then all members are slow, and a restart costs them
// TLS handshakes.
constexpr int kMaxProbeTimeoutDoublings = 3;
// From a read that shows a change to its event. etcd serves a stream that is behind every 100 ms.
constexpr TimeDelta kEventTimeout = 400ms;
// A listing costs etcd 5 us per key. This keeps the listings of 1,200 watchers under a third of one member.
constexpr TimeDelta kListingIntervalPerKey = 20ms;
// About 30 ms of etcd's time.
constexpr int kPageSize = 2000;

}  // namespace

EtcdWatch::EtcdWatch(EtcdStore& store, std::string prefix,
                     std::function<void(const MetadataChanges&)> callback)
    : store_(store),
      prefix_(std::move(prefix)),
      callback_(std::move(callback)),
      connect_timer_(store.loop_, [this] { Connect(); }),
      probe_timer_(store.loop_, [this] { ProbeMember(); }),
      stall_timer_(store.loop_, [this] {
        // A change that a second member withholds too may have been compacted.
        Restart("a change did not arrive", std::exchange(stalled_revision_, revision_) != revision_);
      }) {
  Connect();
}

TimeDelta EtcdWatch::GetExtraDelay() const { return 4 * store_.limiter_.GetSlowResponseTime(); }

void EtcdWatch::Connect() {
  snapshot_ = {.is_snapshot = true};
  revision_ == 0 ? ReadPage() : OpenStream();
}

void EtcdWatch::ReadPage() {
  const MetadataRange range{prefix_, true, snapshot_.updated.empty() ? "" : snapshot_.updated.back().key,
                            kPageSize};
  store_.SendRequest(MakeRangeRequest(range, snapshot_.revision), /*is_read_only=*/true,
                     guard_.Bind([this](const Result<HttpResponse>& response) {
                       HandlePage(response ? ParseTransactionResponse(*response) : response.GetError());
                     }));
}

void EtcdWatch::HandlePage(Result<MetadataResponse> response) {
  if (!response) return connect_timer_.StartAfter(AddJitter(2 * kRetryDelay, store_.loop_));
  if (snapshot_.revision == 0) snapshot_.revision = response->revision;
  std::ranges::move(response->reads.at(0), std::back_inserter(snapshot_.updated));
  if (std::ssize(response->reads[0]) == kPageSize) return ReadPage();
  revision_ = snapshot_.revision;
  key_revisions_.clear();
  OpenStream();
  DeliverChanges(std::exchange(snapshot_, {}));
}

void EtcdWatch::OpenStream() {
  member_index_ = store_.member_index_;
  stream_ = store_.http_client_.StreamResponse(
      store_.member_addresses_[member_index_], MakeWatchRequest(prefix_, revision_ + 1),
      [this](std::string_view message) { HandleMessage(message); },
      [this] { Restart("the connection closed", true); });
  StartProbes();
}

void EtcdWatch::StartProbes() {
  probe_timer_.StartPeriodic(store_.is_idle_ ? kIdleProbeInterval : kProbeInterval);
}

void EtcdWatch::HandleIdleChange() {
  if (!probe_timer_.IsRunning()) return;
  StartProbes();
  if (!store_.is_idle_) ProbeMember();
}

void EtcdWatch::HandleMessage(std::string_view message) {
  const Result<std::vector<MetadataChanges>> changes = ParseWatchResponse(message);
  if (!changes) return Restart(changes.GetError().message, changes.GetError().code != ErrorCode::kNotFound);
  for (Revision expected_revision = revision_; const MetadataChanges& change : *changes) {
    // etcd before 3.4.36 omits a deletion at the compacted revision, and reports no error.
    if (IsWholeKeyspace() && change.revision != ++expected_revision)
      return Restart("a revision is missing", false);
  }
  std::ranges::for_each(*changes,
                        guard_.Bind([this](const MetadataChanges& change) { DeliverChanges(change); }));
}

void EtcdWatch::DeliverChanges(const MetadataChanges& changes) {
  revision_ = changes.revision;
  stall_timer_.Stop();
  if (!IsWholeKeyspace()) {
    for (const MetadataEntry& entry : changes.updated) key_revisions_[entry.key] = entry.revision;
    for (const std::string& key : changes.deleted_keys) key_revisions_.erase(key);
  }
  const auto callback = callback_;
  callback(changes);
}

// A member answers a linearizable read only once it has applied every committed write.
void EtcdWatch::ProbeMember() {
  if (store_.loop_.GetNow() < last_probe_time_ + 2 * GetExtraDelay() ||
      std::exchange(is_probe_pending_, true))
    return;
  const TimeDelta timeout =
      kProbeTimeout * (1 << std::clamp(restart_count_ - 1, 0, kMaxProbeTimeoutDoublings)) + GetExtraDelay();
  const Timestamp now = last_probe_time_ = store_.loop_.GetNow();
  const bool has_listing = !IsWholeKeyspace() && now >= next_listing_time_;
  if (has_listing) next_listing_time_ = now + kListingIntervalPerKey * std::ssize(key_revisions_);
  const MetadataRange range = has_listing ? MetadataRange{prefix_, true} : MetadataRange{prefix_ + "probe"};
  store_.SendToMember(
      member_index_, MakeRangeRequest(range, 0), /*is_read_only=*/true, timeout,
      guard_.Bind(
          [this, start_revision = revision_, has_listing](const Result<HttpResponse>& response, bool) {
            HandleProbeResponse(start_revision, has_listing,
                                response ? ParseTransactionResponse(*response) : response.GetError());
          }));
}

void EtcdWatch::HandleProbeResponse(Revision start_revision, bool has_listing,
                                    const Result<MetadataResponse>& response) {
  if (!response) return Restart(response.GetError().message, true);
  is_probe_pending_ = false;
  restart_count_ = 0;
  if (response->revision < start_revision) return Restart("the revision went back", false);
  if (response->revision <= revision_) return;
  const auto is_delivered = [](const MetadataEntry& entry, const auto& key_revision) {
    return entry.key == key_revision.first && entry.revision == key_revision.second;
  };
  if (IsWholeKeyspace() ||
      (has_listing && !std::ranges::equal(response->reads.at(0), key_revisions_, is_delivered)))
    stall_timer_.StartNoLaterThan(store_.loop_.GetNow() + kEventTimeout + GetExtraDelay());
}

void EtcdWatch::Restart(std::string_view reason, bool can_resume) {
  spdlog::info("etcd watch restarts prefix={} member={} reason={:?}", prefix_,
               store_.member_addresses_[member_index_].ToString(), reason);
  // A snapshot of a prefix is cheap, and also correct after etcd was restored from a backup.
  if (!can_resume || !IsWholeKeyspace()) revision_ = 0;
  guard_.CancelCallbacks();
  is_probe_pending_ = false;
  ++restart_count_;
  stream_ = {};
  probe_timer_.Stop();
  stall_timer_.Stop();
  store_.AvoidMember(member_index_);
  connect_timer_.StartAfter(AddJitter(kRetryDelay + store_.limiter_.GetSlowResponseTime(), store_.loop_));
}

}  // namespace ronde
