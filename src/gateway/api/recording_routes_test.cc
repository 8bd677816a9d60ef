#include "gateway/api/recording_routes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "gateway/api/playback_routes.h"
#include "pipeline/audio/audio_codec.h"
#include "recording/model/messages.h"
#include "recording/model/segment_assembler.h"
#include "recording/playback/playlist.h"
#include "testing/fake_cluster/fake_cluster.h"
#include "testing/premixed_segment.h"
#include "testing/recording_lifecycle.h"

namespace ronde {
namespace {

class RecordingRoutesTest : public testing::Test {
 protected:
  RecordingRoutesTest() {
    for (size_t index = 0; index < cluster.GetNodeCount(); ++index) {
      simulation::FakeNode& node = cluster.GetNode(index);
      services.emplace_back(RecordingEnvironment{node.host, node.host.GetMetadataStore(), node.host.GetDisk(),
                                                 *node.messenger, *node.membership, node.counters});
    }
    AddRecordingRoutes(router, services[0]);
    simulation::SimulatedHost& host = cluster.GetNode(0).host;
    AddPlaybackRoutes(router, {host, services[0], host.GetWorkerPool(), "link key", "https://node"});
  }

  HttpResponse SendRequest(std::string method, const std::string& suffix, std::string body = "") {
    std::optional<HttpResponse> actual_response;
    router.HandleRequest({std::move(method), "/v1/recordings" + suffix, "Bearer key", std::move(body)},
                         [&](HttpResponse response) { actual_response = std::move(response); });
    RONDE_CHECK(world.RunUntil([&] { return actual_response.has_value(); }, 60s));
    return *actual_response;
  }
  int GetStatusWithoutKey(std::string target) {
    int status = 0;
    router.HandleRequest({"GET", std::move(target)},
                         [&](const HttpResponse& response) { status = response.status; });
    RONDE_CHECK(world.RunUntil([&] { return status != 0; }, 60s));
    return status;
  }
  template <typename T>
  T RunTask(Task<Result<T>> task) {
    std::optional<Result<T>> result;
    TaskSet tasks(cluster.GetNode(0).host);
    tasks.AddTask(std::move(task), [&](Result<T> value) { result = std::move(value); });
    RONDE_CHECK(world.RunUntil([&] { return result.has_value(); }, 60s));
    return **result;
  }
  RecordingId StartRecording(const CallId& call_id) {
    return RunTask(simulation::StartRecordingWithoutCall(services[0], call_id));
  }
  RecordingSummary StopRecording(const RecordingId& id) {
    return RunTask(simulation::StopRecordingWithoutCall(services[0], id));
  }
  // Returns the ID of a stopped recording with one frame.
  std::string RecordFrame(const CallId& call_id) {
    const std::string id = StartRecording(call_id);
    const auto sink = services[1].CreateWriter(id, Epoch{7}, [] {});
    const CaptureTime now(cluster.GetNode(1).host.GetWallTime().time_since_epoch());
    sink->WriteFrame(
        std::make_shared<Frame>(Frame{.position = {0, now}, .is_keyframe = true, .payload = {'a', 'b'}}));
    world.RunFor(30ms);
    StopRecording(id);
    return id;
  }
  boost::json::value RequestJson(std::string method, const std::string& suffix, std::string body = "") {
    const HttpResponse response = SendRequest(std::move(method), suffix, std::move(body));
    EXPECT_EQ(response.status, 200) << response.body;
    return boost::json::parse(response.body);
  }

  simulation::SimulatedWorld world;
  simulation::FakeCluster cluster{world, 3};
  std::deque<RecordingService> services;
  HttpRouter router{"key"};
};

TEST_F(RecordingRoutesTest, ReadsVerifiesAndDeletesRecording) {
  const std::string id = StartRecording("standup");
  const auto sink = services[1].CreateWriter(id, Epoch{7}, [] {});
  const CaptureTime now(cluster.GetNode(1).host.GetWallTime().time_since_epoch());
  sink->WriteFrame(std::make_shared<Frame>(
      Frame{.position = {0, now}, .sequence = 1, .is_keyframe = true, .payload = {'a', 'b'}}));
  world.RunFor(30ms);
  EXPECT_EQ(SendRequest("DELETE", "/" + id).status, 409);
  EXPECT_EQ(StopRecording(id).state, RecordingState::kStopped);

  EXPECT_EQ(RequestJson("GET", "?call_id=standup").at_pointer("/recordings/0/recording_id"), id.c_str());
  EXPECT_EQ(RequestJson("GET", "/" + id).at_pointer("/segments/0/epoch"), 7);
  EXPECT_EQ(SendRequest("GET", "/" + id + "/segments/0").body, "ab");
  EXPECT_EQ(SendRequest("GET", "/" + id + "/segments/1").status, 404);
  const std::string playlist = SendRequest("GET", "/" + id + "/hls/live.m3u8").body;
  EXPECT_THAT(playlist, testing::EndsWith("/media.m4s\n#EXT-X-ENDLIST\n"));
  for (const std::string& uri : ListPlaylistUris(playlist))
    EXPECT_EQ(SendRequest("GET", fmt::format("/{}/hls/{}", id, uri)).content_type, "video/mp4");
  EXPECT_EQ(SendRequest("GET", "/" + id + "/hls/segments/0/0/0/0/media.m4s").status, 400);
  EXPECT_EQ(RequestJson("POST", "/" + id + "/verify").at("intact_copies"), 3);

  EXPECT_EQ(SendRequest("DELETE", "/" + id).status, 200);
  EXPECT_EQ(SendRequest("GET", "/" + id).status, 404);
  EXPECT_THAT(RequestJson("GET", "").at("recordings").as_array(), testing::IsEmpty());
}

TEST_F(RecordingRoutesTest, FiltersByHealthAndStartTime) {
  const std::string first_id = RecordFrame("a");
  const std::string empty_id = StartRecording("b");
  const int64_t time_us = StopRecording(empty_id).start_time.time_since_epoch().count();
  const std::string last_id = RecordFrame("c");
  const auto list_ids = [&](const std::string& query) {
    const boost::json::value page = RequestJson("GET", query);
    std::vector<std::string> ids;
    for (const auto& summary : page.at("recordings").as_array())
      ids.emplace_back(summary.at("recording_id").as_string());
    return ids;
  };
  EXPECT_THAT(list_ids("?health=damaged,empty&limit=1"), testing::ElementsAre(empty_id));
  EXPECT_THAT(list_ids(fmt::format("?started_before_us={}", time_us)), testing::ElementsAre(first_id));
  EXPECT_THAT(list_ids(fmt::format("?started_from_us={}&health=ok", time_us)), testing::ElementsAre(last_id));
  EXPECT_EQ(RequestJson("POST", "/" + empty_id + "/verify").at("is_intact"), false);
}

TEST_F(RecordingRoutesTest, LinkPlaysOneRecordingWithoutKeyUntilItExpires) {
  const std::string id = RecordFrame("a");
  const std::string other_id = RecordFrame("b");
  const std::string path(RequestJson("POST", "/" + id + "/links", R"({"ttl_s": 10})").at("path").as_string());
  const std::string directory = path.substr(0, path.rfind('/') + 1);
  EXPECT_EQ(GetStatusWithoutKey(path), 200);
  for (const std::string& uri : ListPlaylistUris(SendRequest("GET", "/" + id + "/hls/live.m3u8").body))
    EXPECT_EQ(GetStatusWithoutKey(directory + uri), 200);
  EXPECT_EQ(GetStatusWithoutKey(std::string(path).replace(path.find(id), id.size(), other_id)), 401);
  EXPECT_EQ(GetStatusWithoutKey(std::string(path).insert(path.find(id) + id.size() + 1, "1")), 401);
  world.RunFor(11s);
  EXPECT_EQ(GetStatusWithoutKey(path), 401);
  EXPECT_EQ(SendRequest("POST", "/" + id + "/links", R"({"ttl_s": 604801})").status, 400);
  EXPECT_EQ(SendRequest("POST", "/a-0000000000000000/links").status, 404);
}

TEST_F(RecordingRoutesTest, PlaysSegmentThatTurnsOutCorruptAsGap) {
  const std::string id = RecordFrame("a");
  const std::string playlist = SendRequest("GET", "/" + id + "/hls/live.m3u8").body;
  EXPECT_THAT(playlist, testing::HasSubstr("#EXT-X-MEDIA-SEQUENCE:0\n"));
  for (size_t index = 0; index < cluster.GetNodeCount(); ++index)
    cluster.GetNode(index).host.GetDisk().CorruptByte(id + ".0.7.segments", 1);
  const std::string target = fmt::format("/{}/hls/{}", id, ListPlaylistUris(playlist).at(1));
  EXPECT_EQ(SendRequest("GET", target).content_type, "video/mp4");
  EXPECT_EQ(SendRequest("GET", target + "?strict").status, 500);
}

TEST_F(RecordingRoutesTest, RequestsWithDifferentUnknownParametersShareARead) {
  const std::string target =
      fmt::format("/v1/recordings/{}/hls/segments/0/0/0/1/media.m4s?player=", RecordFrame("a"));
  std::set<Timestamp> response_times;
  size_t response_count = 0;
  for (int index = 0; index < 400; ++index) {
    router.HandleRequest({"GET", target + std::to_string(index), "Bearer key"},
                         [&](const HttpResponse& response) {
                           response_count += response.status == 200 ? 1 : 0;
                           response_times.insert(world.GetNow());
                         });
  }
  ASSERT_TRUE(world.RunUntil([&] { return response_count == 400; }, 60s));
  EXPECT_LE(response_times.size(), 2);
}

TEST_F(RecordingRoutesTest, RefusesAFileWithFarMoreSpeechThanItsSegmentsLast) {
  const std::string id = RecordFrame("a");
  const auto request_file = [&](std::string_view parts) {
    return SendRequest("GET", fmt::format("/{}/hls/segments/{}/media.m4s", id, parts));
  };
  EXPECT_EQ(request_file("s-0-0-0-300-t-0-0-500").status, 200);
  EXPECT_THAT(request_file("s-0-0-0-300-t-0-0-505").body, testing::HasSubstr("duration_ms=10100 exceeds"));
  EXPECT_EQ(request_file("s-0-0-0-180-t-0-0-300_s-0-0-0-180-t-0-0-300").status, 400);
}

class StalledSpeechTest : public RecordingRoutesTest {
 protected:
  CaptureTime GetCaptureTime() {
    return CaptureTime(cluster.GetNode(0).host.GetWallTime().time_since_epoch());
  }

  void WriteFrames(RecordingSink& sink, int frame_count) {
    for (; frame_count > 0; --frame_count, ++sequence) {
      sink.WriteFrame(std::make_shared<Frame>(Frame{.position = {0, GetCaptureTime()},
                                                    .sequence = sequence,
                                                    .is_keyframe = sequence % 60 == 0,
                                                    .payload = {'a', 'b'}}));
      world.RunFor(33'333us);
    }
  }
  // Schedules 5 s of speech in packets that all differ, of which the last 4 s arrive at once.
  void ScheduleSpeech(TimeDelta delay) {
    speech_sink->SetRecording(id);
    const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
    for (int index = 0; index < 250; ++index) {
      payloads.push_back(encoder->EncodePacket(GenerateTone(400 + index, 10, 48'000)));
      const auto packet =
          std::make_shared<Frame>(Frame{.position = {1, CaptureTime(index * kAudioPacketDuration)},
                                        .audio_level = 10,
                                        .payload = payloads.back()});
      cluster.GetNode(0).host.ScheduleTask(
          world.GetNow() + delay + (index < 50 ? index : 249) * kAudioPacketDuration,
          [this, packet] { speech_sink->WritePacket("a/b", packet, true, {}); });
    }
  }
  std::string ReadPlaylist() { return SendRequest("GET", "/" + id + "/hls/live.m3u8").body; }
  void ExpectSpeechOnceAndInOrder() {
    std::string file;
    for (const std::string& uri : ListPlaylistUris(ReadPlaylist()))
      file += SendRequest("GET", fmt::format("/{}/hls/{}", id, uri)).body;
    ExpectSpeechOnceAndInOrder(file);
  }
  void ExpectSpeechOnceAndInOrder(const std::string& file) {
    size_t previous_offset = 0;
    for (const Bytes& payload : payloads) {
      const size_t offset = file.find(AsText(payload));
      ASSERT_NE(offset, std::string::npos) << "packet_index=" << &payload - payloads.data();
      ASSERT_EQ(offset, file.rfind(AsText(payload)));
      ASSERT_GT(offset, std::exchange(previous_offset, offset));
    }
  }

  const std::string id = StartRecording("a");
  uint32_t sequence = 0;
  std::vector<Bytes> payloads;
  const std::unique_ptr<SpeechSink> speech_sink = services[0].CreateSpeechSink();
};

TEST_F(StalledSpeechTest, ChangesNoUriOrFileThatLivePlayerHasFetched) {
  const auto sink = services[1].CreateWriter(id, Epoch{7}, [] {});
  ScheduleSpeech(4s);
  std::string playlist;
  std::map<std::string, std::string> files;
  for (int count = 0; count < 36; ++count) {
    WriteFrames(*sink, 15);
    const std::string previous_playlist = std::exchange(playlist, ReadPlaylist());
    EXPECT_THAT(playlist, testing::StartsWith(previous_playlist));
    for (const std::string& uri : ListPlaylistUris(playlist)) {
      if (!files.contains(uri)) files[uri] = SendRequest("GET", fmt::format("/{}/hls/{}", id, uri)).body;
    }
  }
  EXPECT_GE(files.size(), 7);
  StopRecording(id);
  for (const auto& [uri, file] : files)
    EXPECT_TRUE(SendRequest("GET", fmt::format("/{}/hls/{}", id, uri)).body == file) << uri;
  ExpectSpeechOnceAndInOrder();
}

TEST_F(StalledSpeechTest, PlaylistOfALinkThatHasTheNewestFileWaitsForTheNext) {
  const auto sink = services[1].CreateWriter(id, Epoch{7}, [] {});
  WriteFrames(*sink, 490);
  const auto create_link = [&](const char* body) {
    return std::string(RequestJson("POST", "/" + id + "/links", body).at("path").as_string());
  };
  const std::string link = create_link(R"({"ttl_s": 100})");
  const std::string other_link = create_link(R"({"ttl_s": 200})");
  // Returns the number of new files in the answer.
  const auto reload_playlist = [&](const std::string& target) {
    const std::vector<std::string> uris = ListPlaylistUris(ReadPlaylist());
    EXPECT_EQ(GetStatusWithoutKey(link.substr(0, link.rfind('/') + 1) + uris.back()), 200);
    std::optional<std::string> playlist;
    router.HandleRequest({"GET", target}, [&](const HttpResponse& response) { playlist = response.body; });
    for (int count = 0; count < 120 && !playlist; ++count) WriteFrames(*sink, 1);
    return ListPlaylistUris(playlist.value()).size() - uris.size();
  };
  EXPECT_EQ(reload_playlist(other_link), 0);
  EXPECT_EQ(reload_playlist(link), 1);
  // The newest file was only listed.
  std::optional<std::string> playlist;
  const size_t uri_count = ListPlaylistUris(ReadPlaylist()).size();
  router.HandleRequest({"GET", link}, [&](const HttpResponse& response) { playlist = response.body; });
  WriteFrames(*sink, 120);
  EXPECT_EQ(ListPlaylistUris(playlist.value()).size(), uri_count + 1);

  // Without further video, the answer follows the timeout.
  world.RunFor(20s);
  GetStatusWithoutKey(link.substr(0, link.rfind('/') + 1) + ListPlaylistUris(ReadPlaylist()).back());
  const Timestamp start_time = world.GetNow();
  EXPECT_EQ(GetStatusWithoutKey(link), 200);
  EXPECT_LT(world.GetNow() - start_time, 9s);
}

TEST_F(StalledSpeechTest, PlaysInSegmentsOfThePreviousWriterAndUpToTheStop) {
  ScheduleSpeech(2s);
  WriteFrames(*services[1].CreateWriter(id, Epoch{7}, [] {}), 180);
  const auto sink = services[2].CreateWriter(id, Epoch{8}, [] {});
  WriteFrames(*sink, 31);
  StopRecording(id);
  ExpectSpeechOnceAndInOrder();
}

TEST_F(StalledSpeechTest, PlaysInAGap) {
  ScheduleSpeech(4s);
  WriteFrames(*services[1].CreateWriter(id, Epoch{7}, [] {}), 180);
  world.RunFor(7s);
  WriteFrames(*services[2].CreateWriter(id, Epoch{8}, [] {}), 30);
  StopRecording(id);
  ExpectSpeechOnceAndInOrder();
}

TEST_F(StalledSpeechTest, PlaysAndHasATrackWithoutAnyVideo) {
  ScheduleSpeech(1s);
  world.RunFor(7s);
  StopRecording(id);
  ExpectSpeechOnceAndInOrder();
  const boost::json::value tracks = RequestJson("GET", "/" + id + "/tracks").at("tracks");
  ASSERT_EQ(tracks.as_array().size(), 1);
  EXPECT_EQ(tracks.at(0).at("identity"), "a/b");
  const HttpResponse track = SendRequest("GET", "/" + id + "/tracks/a%2Fb");
  EXPECT_EQ(track.content_type, "audio/ogg");
  ExpectSpeechOnceAndInOrder(track.body);
  EXPECT_EQ(SendRequest("GET", "/" + id + "/tracks/a").status, 404);
  EXPECT_EQ(SendRequest("GET", "/" + id + "/tracks?identity=a").status, 400);
  EXPECT_EQ(SendRequest("GET", "/" + id + "/hls/gaps/g-1000-0-0-1-t-0-0-9999999/media.m4s").status, 400);
}

TEST_F(StalledSpeechTest, PlaysTheLateTrackOfRelease021InEarlierSegmentsUpToAGap) {
  const CaptureTime start_time = GetCaptureTime();
  SegmentAssembler assembler;
  for (uint32_t index = 0; index < 210; ++index) {
    std::ignore = assembler.AddFrame(std::make_shared<Frame>(
        Frame{.position = {0, start_time + index * 33'333us + (index < 180 ? 0s : 7s)},
              .sequence = index,
              .is_keyframe = index % 60 == 0,
              .payload = {'a', 'b'}}));
  }
  std::vector<Segment> segments;
  for (assembler.FlushSegment(); assembler.GetOldestSegment(); assembler.RemoveOldestSegment())
    segments.push_back(*assembler.GetOldestSegment());
  const auto encoder = CreateAudioEncoder(Codec::kOpus, 48'000);
  TimedPackets late_packets;
  for (int index = 0; index < 200; ++index)
    late_packets[start_time + 2s + index * kAudioPacketDuration] =
        payloads.emplace_back(encoder->EncodePacket(GenerateTone(400 + index, 10, 48'000)));
  AddPremixedAudio({}, late_packets, segments);
  Ledger ledger{.epoch = Epoch{7}, .state = LedgerState::kFinished};
  ledger.ExtendFragments({0, static_cast<uint32_t>(segments.size()), {NodeId{0}}});
  for (const Segment& segment : segments)
    cluster.GetNode(1).messenger->Call(NodeId{0}, CopySegmentRequest{{id, Epoch{7}}, segment}, 1s,
                                       [](const auto&) {});
  const auto update = services[0].GetCatalog().UpdateRecording(id, [&](RecordingRecord& record) {
    record.ledgers = {ledger};
    return RecordingCatalog::Change::kWrite;
  });
  world.RunFor(14s);
  StopRecording(id);
  ExpectSpeechOnceAndInOrder();
}

TEST_F(RecordingRoutesTest, RejectsMalformedRequests) {
  for (const char* suffix :
       {"?health=fine", "?started_from_us=today", "/a-0000000000000000?allow_partial=1", "?limit=0",
        "?limit=x", "?calls=a", "?start_after=a", "/standup", "/a-0000000000000000/segments/-1",
        "/standup/hls/live.m3u8", "/a-0000000000000000/hls/segments/0/-1/0/1/media.m4s",
        "/a-0000000000000000/hls/gaps/1000/0/0/18001/media.m4s",
        "/a-0000000000000000/hls/gaps/4000001/0/0/1/media.m4s"}) {
    EXPECT_EQ(SendRequest("GET", suffix).status, 400) << suffix;
  }
}

}  // namespace
}  // namespace ronde
