// The table of events in docs/integrate/webhooks.md, against the events.

#include <gmock/gmock.h>

#include <boost/json/parse.hpp>
#include <fstream>
#include <regex>
#include <set>

#include "gateway/webhook/event_format.h"

namespace ronde {
namespace {

// The names after a colon describe the value of the last field.
std::set<std::string> ListDocumentedFields(const std::string& type) {
  std::ifstream file(RONDE_SOURCE_DIRECTORY "/docs/integrate/webhooks.md");
  const std::regex row_pattern(R"(^\| `)" + type + R"(` \|([^|:]*))");
  const std::regex name_pattern("`([a-z_]+)`");
  for (std::string line; std::getline(file, line);) {
    std::smatch row;
    if (!std::regex_search(line, row, row_pattern)) continue;
    return {std::sregex_token_iterator(row[1].first, row[1].second, name_pattern, 1),
            std::sregex_token_iterator()};
  }
  return {};
}

TEST(WebhookManualTest, NamesTheTopLevelFieldsOfRecordingEvents) {
  for (const CallEventType type : {CallEventType::kRecordingStarted, CallEventType::kRecordingStopped,
                                   CallEventType::kRecordingUploaded}) {
    const CallEvent event{.type = type, .recording_id = "recording", .upload = UploadedCopy()};
    const boost::json::object body = boost::json::parse(FormatCallEvent("call", event)).as_object();
    std::set<std::string> fields;
    for (const auto& field : body) fields.emplace(field.key());
    for (const char* common_field : {"id", "type", "time_us", "call_id"}) fields.erase(common_field);
    EXPECT_EQ(ListDocumentedFields(body.at("type").as_string().c_str()), fields) << body;
  }
}

}  // namespace
}  // namespace ronde
