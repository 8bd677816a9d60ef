#include "recording/model/segment_assembler.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "recording/service/recording_test_support.h"
#include "testing/known_issue.h"

namespace ronde {
namespace {

RC_GTEST_PROP(SegmentAssemblerTest, SegmentsStartWithKeyframeAndContainNoHole, ()) {
  SegmentAssembler assembler;
  std::map<CaptureTime, FramePointer> frames;
  CaptureTime time;
  uint32_t sequence = 0;
  for (int frame_count = 0; frame_count < 300; ++frame_count) {
    time += *rc::gen::weightedElement<int>({{50, 33}, {1, 1}, {1, 499}, {1, 501}}) * 1ms;
    sequence += *rc::gen::weightedElement<uint32_t>({{50, 1}, {1, 2}});
    const bool is_keyframe = *rc::gen::weightedElement<bool>({{15, false}, {1, true}});
    frames[time] = CreateTestFrame(Epoch{1}, sequence, time, is_keyframe);
    std::ignore = assembler.AddFrame(frames[time]);
  }
  assembler.FlushSegment();

  CaptureTime end_time;
  for (; assembler.GetOldestSegment(); assembler.RemoveOldestSegment()) {
    const Segment& segment = *assembler.GetOldestSegment();
    RC_ASSERT(segment.info.start_time >= end_time);
    end_time = segment.info.end_time;
    auto entry = frames.find(segment.info.start_time);
    RC_ASSERT(entry->second->is_keyframe);
    Bytes expected_video = entry->second->payload;
    for (uint32_t frame_count = 1; frame_count < segment.info.frame_count; ++frame_count) {
      const auto previous = entry++;
      RC_ASSERT(entry->second->sequence == previous->second->sequence + 1);
      RC_ASSERT(entry->first - previous->first <= 500ms);
      AppendBytes(expected_video, entry->second->payload);
    }
    RC_ASSERT(entry->first < end_time);
    RC_ASSERT(*ExtractVideo(segment.data) == expected_video);
  }
}

TEST(SegmentAssemblerTest, RequestsKeyframeOncePerSecondUntilItArrives) {
  SegmentAssembler assembler;
  int request_count = 0;
  for (uint32_t sequence = 1; sequence <= 25; ++sequence) {
    request_count +=
        assembler.AddFrame(CreateTestFrame(Epoch{1}, sequence, CaptureTime(sequence * 100ms), false));
  }
  EXPECT_EQ(request_count, 3);
}

TEST(SegmentAssemblerTest, DropsAndFlagsSegmentsWhileQueueIsFull) {
  SegmentAssembler assembler;
  uint32_t sequence = 0;
  const auto add_keyframes = [&](int frame_count) {
    for (; frame_count > 0; --frame_count) {
      ++sequence;
      Frame frame = *CreateTestFrame(Epoch{1}, sequence, CaptureTime(sequence * 100ms), true);
      frame.payload.resize(300 << 10);
      std::ignore = assembler.AddFrame(std::make_shared<Frame>(std::move(frame)));
    }
  };
  add_keyframes(100);
  size_t queued_bytes = 0;
  for (; assembler.GetOldestSegment(); assembler.RemoveOldestSegment()) {
    queued_bytes += assembler.GetOldestSegment()->data.size();
  }
  EXPECT_LE(queued_bytes, SegmentAssembler::kMaxQueuedBytes);
  EXPECT_EQ(assembler.GetDroppedFrameCount(), 40);
  add_keyframes(1);
  EXPECT_TRUE(assembler.GetOldestSegment()->info.follows_dropped_frames);
}

TEST(SegmentAssemblerTest, CountsEachFrameOfAShortStall) {
  for (uint32_t skipped_count = 0; skipped_count <= 3; ++skipped_count) {
    SegmentAssembler assembler;
    for (uint32_t index = 0; index < 10; ++index) {
      const CaptureTime time(kTestFrameInterval * (index < 5 ? index : index + skipped_count));
      std::ignore = assembler.AddFrame(CreateTestFrame(Epoch{1}, index + 1, time, index == 0));
    }
    assembler.FlushSegment();
    const SegmentInfo& info = assembler.GetOldestSegment()->info;
    const TimelineSegment segment{
        .start_time = info.start_time, .end_time = info.end_time, .frame_count = info.frame_count};
    EXPECT_EQ(segment.CountMissingFrames(), skipped_count);
  }
}

TEST(SegmentAssemblerTest, KnownIssueMarksThePositionOfAShortHole) {
  SegmentAssembler assembler;
  uint32_t sequence = 0;
  for (const TimeDelta time : {0ms, 33ms, 166ms, 200ms})
    std::ignore = assembler.AddFrame(CreateTestFrame(Epoch{1}, ++sequence, CaptureTime(time), time == 0ms));
  assembler.FlushSegment();
  // The timeline has a gap only between two segments.
  ExpectKnownIssue("OPEN-12", assembler.GetOldestSegment()->info.end_time < CaptureTime(166ms));
}

}  // namespace
}  // namespace ronde
