#include <boost/json/value_to.hpp>
#include <fstream>
#include <regex>
#include <sstream>

#include "tests/integration/api/api_test_support.h"
#include "tests/integration/sip/scripted_room_test_support.h"

namespace ronde::tools {
namespace {

class MetricsTest : public ApiTest {
 protected:
  std::string Scrape(int node_index) {
    api_node_index_ = node_index;
    return SendRequest({"GET", "/metrics", "Bearer " + cluster_.GetEndpoints().keys.api_key}).body;
  }

  // Sums a series over the nodes from `first_node_index` on.
  double SumSeries(const std::string& series, int first_node_index = 0) {
    double sum = 0;
    for (int index = first_node_index; index < kNodeCount; ++index) {
      const std::string page = Scrape(index);
      const size_t offset = page.find("\n" + series + " ");
      if (offset != std::string::npos) sum += std::stod(page.substr(offset + series.size() + 2));
    }
    return sum;
  }
};

TEST_F(MetricsTest, IdleNodeExportsEveryMetricOfTheAlertRules) {
  std::stringstream file;
  file << std::ifstream(RONDE_SOURCE_DIRECTORY "/packaging/alerts.yml").rdbuf();
  const std::string rules = file.str();
  const std::regex metric_name("ronde_\\w+");
  const std::vector<std::string> names(std::sregex_token_iterator(rules.begin(), rules.end(), metric_name),
                                       {});
  ASSERT_FALSE(names.empty());
  const std::string page = Scrape(0);
  for (const std::string& name : names) EXPECT_THAT(page, testing::ContainsRegex("\n" + name + "[ {]"));
}

TEST_F(MetricsTest, MeasuresJoinResumeAndForwardingDelay) {
  const std::string sdp =
      "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\nm=video {video} RTP/AVP 97\n"
      "a=rtpmap:97 H264/90000\na=fmtp:97 packetization-mode=1\na=rtcp-fb:* nack pli\n";
  ScriptedRoom room(world_, cluster_, sdp);
  ASSERT_EQ(room.Dial(0, "call").status, 200);
  room.StartCamera();
  world_.RunFor(2s);
  Join("viewer", 1);
  world_.RunFor(5s);
  EXPECT_EQ(SumSeries(R"(ronde_join_seconds_bucket{le="2"})", 1), 1);
  EXPECT_GE(SumSeries("ronde_forward_delay_seconds_count"), 3);
  EXPECT_EQ(SumSeries(R"(ronde_forward_delay_seconds_bucket{le="0.01"})"),
            SumSeries("ronde_forward_delay_seconds_count"));
  EXPECT_EQ(SumSeries("ronde_resume_seconds_count"), 0);
  participants_.front().Connect(2);
  world_.RunFor(3s);
  EXPECT_EQ(SumSeries(R"(ronde_resume_seconds_bucket{le="3"})"), 1);
}

TEST_F(MetricsTest, FollowsRecordedCallAndItsRepair) {
  ScriptedRoom room(world_, cluster_,
                    "v=0\nc=IN IP4 {ip}\nm=audio {audio} RTP/AVP 0\nm=video {video} RTP/AVP 97\n"
                    "a=rtpmap:97 H264/90000\na=fmtp:97 packetization-mode=1\n");
  // Node 0 or 1 is then a replica.
  ASSERT_TRUE(cluster_.SetNodeDiskFull(3, true));
  ASSERT_EQ(room.Dial(4, "secret-call").status, 200);
  room.StartCamera();
  const auto recording_id = boost::json::value_to<std::string>(
      RequestJson("POST", "/v1/recordings", R"({"call_id": "secret-call"})").at("recording_id"));
  world_.RunFor(5s);
  for (const char* series :
       {"ronde_participants", "ronde_calls", "ronde_encoder_slots_used", "ronde_recorded_calls",
        R"(ronde_subscriptions{mode="transcode",reason="composite"})"})
    EXPECT_EQ(SumSeries(series), 1) << series;
  EXPECT_GE(SumSeries("ronde_recording_segments_saved_total"), 1);
  EXPECT_THAT(Scrape(4), testing::Not(testing::HasSubstr("secret-call")));
  RequestJson("POST", "/v1/recordings/" + recording_id + "/stop");
  EXPECT_EQ(SumSeries("ronde_degraded_recordings"), 0);

  for (int index = 2; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.SetNodeDiskFull(index, true));
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  world_.RunFor(10s);
  EXPECT_GE(SumSeries("ronde_degraded_recordings", 2), 1);
  EXPECT_EQ(RequestJson("GET", "/v1/cluster").at_pointer("/degraded_recordings/0"), recording_id.c_str());
  for (int index = 2; index < kNodeCount; ++index) ASSERT_TRUE(cluster_.SetNodeDiskFull(index, false));
  world_.RunFor(60s);
  EXPECT_EQ(SumSeries("ronde_degraded_recordings", 2), 0);
}

TEST_F(MetricsTest, ShowsAnOutageOfEtcdWhileTheMonitorsAnswer) {
  for (const bool is_available : {true, false, true}) {
    world_.GetMetadataService().SetAvailable(is_available);
    world_.RunFor(5s);
    for (int sample_index = 0; sample_index < 20; ++sample_index) {
      world_.RunFor(300ms);
      EXPECT_EQ(SumSeries("ronde_reaches_etcd"), is_available ? kNodeCount : 0);
      EXPECT_EQ(SumSeries("ronde_reaches_monitors"), kNodeCount);
    }
  }
}

}  // namespace
}  // namespace ronde::tools
