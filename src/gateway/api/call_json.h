#pragma once

// The JSON forms of calls and participants; see docs/integrate/openapi.json.

#include <boost/json/object.hpp>

#include "call/protocol/inspection_messages.h"

namespace ronde {

boost::json::object ToJson(const CallSummary& summary);
boost::json::object ToInactiveCallJson(const CallId& call_id, std::string_view state);
// `summary` is null unless the call has participants.
boost::json::object ToCallJson(const CallId& call_id, const CallSummary* summary,
                               const CallSettings& settings);
boost::json::array ToJson(const std::set<SourceKind>& kinds);

boost::json::object ToParticipantPageJson(const CallDescription& description);
// The fields that every listing of participants has.
boost::json::object ConvertParticipant(const Participant& participant);
boost::json::value GetNextStartAfter(const CallDescription& description);

}  // namespace ronde
