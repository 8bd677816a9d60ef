#pragma once

#include <boost/json/object.hpp>

#include "call/state/call_event.h"

namespace ronde {

// Returns "<16 hexadecimal digits>-<suffix>".
std::string FormatEventId(uint64_t number, std::string_view suffix);

// The results below are the JSON objects of docs/integrate/webhooks.md.
std::string FormatEvent(std::string_view id, std::string_view type, WallTime time, const CallId& call_id,
                        const boost::json::object& fields);
std::string FormatCallEvent(const CallId& call_id, const CallEvent& event);
// `key` is that of `entry` in the outbox.
std::vector<std::string> FormatOutboxEntry(const CallId& call_id, std::string_view key,
                                           const OutboxEntry& entry);

}  // namespace ronde
