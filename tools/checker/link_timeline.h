#pragma once

#include <map>
#include <vector>

#include "tools/workload/run_plan.h"

namespace ronde::tools {

enum class LinkSide : uint8_t { kUplink, kDownlink };

// The planned state of each client's link over time. Intervals are closed.
class LinkTimeline {
 public:
  explicit LinkTimeline(const RunPlan& plan);

  // Adds a fault between the client and its call's home, which has the effect of one on both sides of its
  // link.
  void AddRouteFault(ClientIndex client_index, RunTime start, RunTime end, double delivered_share);

  // Returns true if an event limits, impairs or drops the link at some time of the interval.
  bool IsImpaired(ClientIndex client_index, LinkSide side, RunTime start, RunTime end) const;
  // Returns true if one event drops the link for the whole interval.
  bool IsDropped(ClientIndex client_index, LinkSide side, RunTime start, RunTime end) const;
  // Returns the lowest usable IP rate of the interval: the link's rate less its random loss.
  DataRate GetMinCapacity(ClientIndex client_index, LinkSide side, RunTime start, RunTime end) const;

 private:
  struct Impairment {
    LinkSide side{};
    RunTime start{};
    RunTime end{};
    std::optional<DataRate> rate;
    double delivered_share = 1;
  };

  std::vector<Impairment> FindImpairments(ClientIndex client_index, LinkSide side, RunTime start,
                                          RunTime end) const;

  const RunPlan& plan_;
  std::map<ClientIndex, std::vector<Impairment>> impairments_;
};

// A stream that a node could send without encoding: a simulcast layer, up to one temporal layer.
struct ForwardingOption {
  int height = 0;
  double frame_rate = 0;
  DataRate ip_rate;
};

std::vector<ForwardingOption> ListForwardingOptions(std::span<const VideoFormat> layers);
// Returns true if some option of `layers` fits `capacity` beside one speaker's audio.
bool FitsForwarded(std::span<const VideoFormat> layers, DataRate capacity);

// Returns the IP rate of the smallest rung of the encoder ladder with at least `height` lines.
DataRate GetRungIpRate(int height);

// Adds the headers of the packets of `frame_rate` frames per second to `payload_rate`.
DataRate GetIpRate(DataRate payload_rate, double frame_rate);
DataRate GetSpeechIpRate();

}  // namespace ronde::tools
