#include "tools/loadgen/track_snapshot.h"

#include "media/model/audio_packet.h"
#include "tools/loadgen/track_reader.h"
#include "tools/signalling_client/json_fields.h"

namespace ronde::tools {
namespace {

namespace json = boost::json;

constexpr TimeDelta kAttemptTimeout = 10s;

// Its pending request owns it.
class SnapshotReader : public std::enable_shared_from_this<SnapshotReader> {
 public:
  SnapshotReader(ApiClient& api_client, std::string path, Timestamp deadline, TimeDelta wall_time_offset,
                 std::function<void(std::optional<TrackHistory>)> callback)
      : api_client_(api_client),
        path_(std::move(path)),
        deadline_(deadline),
        callback_(std::move(callback)),
        snapshot_{.wall_time_offset = wall_time_offset} {}

  void ReadListing() {
    ReadJsonBody("", [this](const json::value& listing) {
      snapshot_.is_stopping = GetString(listing, "state") != "stopped";
      for (const json::value& gap : GetArray(listing, "speech_gaps"))
        snapshot_.gaps.push_back(
            {TimeDelta(GetInteger(gap, "start_us")), TimeDelta(GetInteger(gap, "end_us"))});
      std::optional<TimeDelta> start;
      for (const char* key : {"segments", "gaps"}) {
        for (const json::value& entry : GetArray(listing, key))
          start = std::min(start.value_or(TimeDelta::max()), TimeDelta(GetInteger(entry, "start_us")));
      }
      snapshot_.start = std::chrono::floor<AudioPacketCount>(start.value_or(0us));
      snapshot_.is_stopping ? ReadNextTrack() : ListTracks();
    });
  }

 private:
  void ReadBody(const std::string& suffix, std::function<Status(const std::string&)> reader) {
    api_client_.SendRequest(
        {"GET", path_ + suffix, "", kAttemptTimeout, deadline_},
        [self = shared_from_this(), reader = std::move(reader)](const Result<std::string>& body) {
          if (!body || !reader(*body)) self->callback_(std::nullopt);
        });
  }
  void ReadJsonBody(const std::string& suffix, std::function<void(const json::value&)> reader) {
    ReadBody(suffix,
             [reader = std::move(reader)](const std::string& body) { return ReadJson(body, reader); });
  }

  void ListTracks() {
    ReadJsonBody("/tracks", [this](const json::value& list) {
      for (const json::value& track : GetArray(list, "tracks"))
        identities_.push_back(GetString(track, "identity"));
      ReadNextTrack();
    });
  }

  // A workload's identities need no percent-encoding.
  void ReadNextTrack() {
    if (snapshot_.tracks.size() >= identities_.size()) return callback_(std::move(snapshot_));
    const std::string& identity = identities_[snapshot_.tracks.size()];
    ReadBody("/tracks/" + identity, [this, identity](const std::string& file) {
      snapshot_.tracks[identity] = ReadTrack(file, snapshot_.start);
      ReadNextTrack();
      return kOk;
    });
  }

  ApiClient& api_client_;
  const std::string path_;
  const Timestamp deadline_;
  const std::function<void(std::optional<TrackHistory>)> callback_;
  TrackHistory snapshot_;
  std::vector<std::string> identities_;
};

}  // namespace

void ReadTrackSnapshot(Scheduler& scheduler, const RunClock& clock, ApiClient& api_client,
                       const std::string& recording_id, Timestamp deadline,
                       std::function<void(std::optional<TrackHistory>)> callback) {
  std::make_shared<SnapshotReader>(api_client, "/v1/recordings/" + recording_id, deadline,
                                   scheduler.GetWallTime().time_since_epoch() - clock.GetNow(),
                                   std::move(callback))
      ->ReadListing();
}

}  // namespace ronde::tools
