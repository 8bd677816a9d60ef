#pragma once

#include "base/io/task.h"
#include "cluster/membership/known_node.h"
#include "gateway/api/http_router.h"
#include "gateway/api/scatter_gather_query.h"

namespace ronde {

// The routes about the nodes, those that have left included, and about the whole cluster.
class ClusterRoutes {
 public:
  // The arguments must outlive this object, and this object the router's use.
  ClusterRoutes(const ControllerContext& context, ScatterGatherQuery& snapshot,
                MetadataStore& metadata_store);

  void AddRoutes(HttpRouter& router);

 private:
  using Response = Task<Result<boost::json::object>>;
  struct ListedNode {
    NodeRecord record;
    std::string_view departed_state;  // Empty for a registered node.
  };

  Task<Result<MetadataResponse>> ExecuteTransaction(MetadataTransaction transaction);
  // Updates `known_nodes_`, and returns whether the store answered.
  Task<bool> ReadKnownNodes();
  // Updates `write_error_`. A full store still answers reads.
  Task<bool> CheckWrites();
  // Sorted by node ID. `is_store_reachable` is the result of `ReadKnownNodes`.
  std::vector<ListedNode> MergeNodes(bool is_store_reachable) const;
  Task<ClusterSnapshot> QueryNodes(std::vector<ListedNode> nodes);

  Response ListNodes(ApiRequest request);
  Response ForgetNode(ApiRequest request);
  Response DescribeCluster(ApiRequest request);

  const ControllerContext context_;
  ScatterGatherQuery& scatter_gather_query_;
  MetadataStore& metadata_store_;
  // As last read, so that an outage of the store does not hide the failed nodes.
  std::vector<KnownNode> known_nodes_;
  ViewVersion known_nodes_version_{};  // Of the membership before that read.
  std::optional<Error> write_error_;
  Timestamp next_write_check_time_;
  TaskSet tasks_;
};

}  // namespace ronde
