#pragma once

#include <boost/json/object.hpp>
#include <set>

#include "call/protocol/call_records.h"
#include "call/protocol/inspection_messages.h"

namespace ronde {

// The response of GET /v1/calls/{id}/explain.
boost::json::object ToExplanationJson(const CallDescription& description,
                                      const DescribeSubscribersRequest::Response& subscribers,
                                      const CallRecords& records, const std::set<NodeId>& unreachable_nodes);

}  // namespace ronde
