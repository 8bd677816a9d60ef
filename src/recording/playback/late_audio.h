#pragma once

#include "pipeline/audio/mix_bus.h"
#include "recording/model/segment.h"
#include "recording/playback/mp4_writer.h"

namespace ronde {

// Adds the late tracks of segments that release 0.2.1 wrote to the audio of one fragment.
class LateAudioMixer {
 public:
  // `tracks` are those of a segment. `origin` is the time on its timeline at which playback starts.
  void AddTracks(std::span<const SegmentTrack> tracks, CaptureTime origin);
  // Adds the packets before `end_time`. `fragment` then refers to packets that this object owns.
  void MixIntoFragment(Mp4Fragment& fragment, TimeDelta end_time = TimeDelta::max());

 private:
  struct Packet {
    size_t track_index = 0;
    Bytes payload;
  };

  // Adds `payload` to `inputs`, in place of the quietest if it is full. `input` has the state of its track.
  static void AddInput(ByteView payload, MixInput& input, MixInputList& inputs);

  size_t track_count_ = 0;
  // By their time on the playback timeline.
  std::multimap<AudioPacketCount, Packet> packets_;
  std::vector<FramePointer> mixed_packets_;
};

}  // namespace ronde
