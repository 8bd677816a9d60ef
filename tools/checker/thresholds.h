#pragma once

// The bounds that several checks share; docs/develop/workloads.md defines them.

#include "base/units.h"

namespace ronde::tools {

// An interval without a frame is a freeze if it exceeds the frame interval by this much.
inline constexpr TimeDelta kFreezeThreshold = 500ms;
// The time after a subscription starts or changes, which join_ms and switch_ms cover.
inline constexpr TimeDelta kStartupAllowance = 2s;
// Media captured this shortly before a subscription ends may still be on a link, so it is not demanded.
inline constexpr TimeDelta kInFlightAllowance = 500ms;
inline constexpr TimeDelta kResumeDeadline = 3s;
inline constexpr TimeDelta kCellResumeDeadline = 10s;
// The directory's members are far apart, so they take this long to elect a leader.
inline constexpr TimeDelta kDirectoryElectionAllowance = 4s;
// Between two samples of a node.
inline constexpr TimeDelta kMinSampleInterval = 500ms;
// Later than any run, and small enough to add to.
inline constexpr TimeDelta kNeverTime = TimeDelta::max() / 2;
inline constexpr TimeDelta kLinkRecoveryAllowance = 5s;
// A request is served or answered within this time, a failover included.
inline constexpr TimeDelta kAnswerDeadline = kStartupAllowance + kResumeDeadline;
inline constexpr TimeDelta kTileDeadline = 200ms;
inline constexpr double kMinFrameShare = 0.9;

inline constexpr size_t kMaxGridCameras = 9;
inline constexpr size_t kMaxThumbnails = 5;

inline constexpr int kCompositeHeight = 720;
inline constexpr int kCompositeFrameRate = 30;

constexpr TimeDelta GetFrameInterval(int frame_rate) { return TimeDelta(1s) / frame_rate; }

}  // namespace ronde::tools
