#pragma once

#include "base/io/task.h"
#include "call/controller/command_client.h"
#include "call/protocol/inspection_messages.h"
#include "gateway/api/breakout_updater.h"
#include "gateway/api/settings_publisher.h"
#include "gateway/api/settings_request.h"
#include "recording/service/recording_service.h"

namespace ronde {

class RemoteCells;

// The routes about one call. They work on any node, which asks the call's controller and edges.
class CallRoutes {
 public:
  // The arguments must outlive this object, and this object the router's use.
  CallRoutes(const ControllerContext& context, ScatterGatherQuery& snapshot,
             RecordingService& recording_service, RemoteCells* remote_cells);

  void AddRoutes(HttpRouter& router);

 private:
  using Response = Task<Result<boost::json::object>>;

  // Retries while the controller moves.
  template <typename Request>
  Task<Result<typename Request::Response>> CallController(Request request);
  // Fails with kNotFound if the call has neither participants nor settings.
  Task<Result<CallDescription>> DescribeCall(DescribeCallRequest request);

  Response GetCall(ApiRequest request);
  Response ListParticipants(ApiRequest request);
  Response ExplainCall(ApiRequest request);
  Response GetAudioFeed(ApiRequest request);
  Response PublishData(ApiRequest request);
  Response RequestRecordingStart(ApiRequest request);
  Response RequestRecordingStop(ApiRequest request);
  Response ApplyChange(ChangeSettings change, ApiRequest api_request);
  // Returns the sequence number of each call in `destinations`.
  Task<Result<std::map<CallId, uint64_t>>> ReadSequences(std::map<std::string, CallId> destinations);
  // Returns the last response. Moves take several commands, and after an error some may be committed.
  Task<Result<CommandResponse>> CommitChange(SettingsRequest request, uint64_t request_id);

  const ControllerContext& context_;
  RemoteCells* const remote_cells_;  // Null in a single cell.
  RecordingService& recording_service_;
  ScatterGatherQuery& scatter_gather_query_;
  SettingsPublisher settings_publisher_;
  BreakoutUpdater breakout_updater_{context_, settings_publisher_, remote_cells_};
  TaskSet tasks_;
};

}  // namespace ronde
