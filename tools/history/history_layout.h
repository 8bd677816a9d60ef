#pragma once

#include "base/fixed_layout.h"
#include "tools/history/run_history.h"

namespace ronde::tools {

// The blocks of history versions 4 and 5.
using HistoryLayout =
    FixedLayout<Fields<ConnectionRecord, 7>, Fields<SentFrameRecord, 6>, Fields<ReceivedStreamRecord, 7>,
                Fields<ReceivedFrameRecord, 13>, Fields<TileRecord, 3>, Fields<SentSpeechRecord, 2>,
                Fields<ReceivedSpeechRecord, 2>, Fields<KeyframeRequestRecord, 3>, Fields<SlotRecord, 4>,
                Fields<SlotsMessageRecord, 2>, Fields<CorruptFrameRecord, 2>, Fields<ClientHistory, 13>,
                Fields<ListedSegmentRecord, 6>, Fields<ListedGapRecord, 2>, Fields<RecordedFrameRecord, 7>,
                Fields<ReadSegmentRecord, 5>, Fields<RecordingHistory, 9>, Fields<GeneratorShare, 3>,
                Fields<LateMediaRecord, 2>, Fields<NodeLoadRecord, 9>, Fields<MetadataLoadRecord, 6>,
                Fields<SimulationHistory, 4>, Fields<NodeEventRecord, 5>, Fields<HostedRenditionRecord, 3>,
                Fields<NodeSampleRecord, 11>, Fields<ResourceSampleRecord, 3>, Fields<RunHistory, 9>,
                Fields<NodeUsageRecord, 5>, Fields<MetadataUsageRecord, 4>, Fields<UsageHistory, 2>,
                Fields<PlannedClient, 7>, Fields<SpeakerTurn, 3>, Fields<PlannedCall, 7>,
                Fields<PlannedEvent, 3>, Fields<RunPlan, 4>, Fields<WorkloadCluster, 4>,
                Fields<TimeDeltaRange, 2>, Fields<CallGroup, 18>, Fields<WorkloadEvent, 25>,
                Fields<FigureExpectation, 5>, Fields<Workload, 10>, Fields<ProcessUsage, 5>,
                Fields<NodeIdentity, 2>, Fields<SourceId, 2>, Fields<RenditionKey, 3>, Fields<DataRate, 1>>;

}  // namespace ronde::tools
