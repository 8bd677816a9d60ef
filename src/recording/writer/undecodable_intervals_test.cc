#include "recording/model/timeline.h"
#include "recording/service/recording_fault_test_support.h"

namespace ronde {
namespace {

TEST(UndecodableIntervalsTest, EndAlsoBeyondTheNumberThatALedgerStores) {
  RecordingCluster cluster(4);
  const RecordingId id = cluster.StartRecording(0, "call");
  RecordingSink& sink = cluster.StartEncoder(1, id).GetSink();
  const auto get_time = [&] { return ToCaptureTime(cluster.GetNode(1).host.GetWallTime()); };
  for (int count = 0; count < 40; ++count) {
    cluster.GetWorld().RunFor(500ms);
    sink.MarkUndecodableSource(get_time(), get_time());
    cluster.GetWorld().RunFor(500ms);
    sink.MarkUndecodableSource(get_time(), std::nullopt);
  }
  const CaptureTime end_time = get_time();
  cluster.GetWorld().RunFor(8s);
  cluster.StopRecording(0, id);
  const std::vector<TimelineSegment> segments = cluster.GetTimeline(0, id).segments;
  ASSERT_GT(segments.size(), 20);
  for (const TimelineSegment& segment : segments)
    EXPECT_EQ(segment.has_undecodable_source, segment.start_time < end_time) << "index=" << segment.index;
}

}  // namespace
}  // namespace ronde
