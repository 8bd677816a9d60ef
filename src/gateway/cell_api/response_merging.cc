#include "gateway/cell_api/response_merging.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <map>
#include <optional>

#include "recording/catalog/catalog_format.h"

namespace ronde {
namespace {

namespace json = boost::json;

constexpr std::string_view kCursorField = "next_start_after";

std::string FormatId(const json::value& id) {
  return id.is_string() ? std::string(id.get_string()) : json::serialize(id);
}

}  // namespace

const ListingFormat kCallListing{"calls", "call_id", [](const std::string& id) { return id; }};
const ListingFormat kRecordingListing{"recordings", "recording_id", GetRecordKey};
const ListingFormat kNodeListing{"nodes", "node_id",
                                 [](const std::string& id) { return fmt::format("{:0>10}", id); }};

void MergeFields(json::object& total, const json::object& part) {
  for (const auto& [name, value] : part) {
    json::value& sum = total[name];
    if (sum.is_null()) {
      sum = value;
    } else if (sum.is_double() && value.is_double()) {
      sum.get_double() += value.get_double();
    } else if (sum.is_number() && value.is_number() && name != "answering_node") {
      sum = sum.to_number<uint64_t>() + value.to_number<uint64_t>();
    } else if (sum.is_bool() && value.is_bool()) {
      sum = sum.get_bool() && value.get_bool();
    } else if (sum.is_array() && value.is_array()) {
      sum.get_array().insert(sum.get_array().end(), value.get_array().begin(), value.get_array().end());
    } else if (sum.is_object() && value.is_object()) {
      MergeFields(sum.get_object(), value.get_object());
    }
  }
}

void AddCellHealth(json::object& response, const std::string& cell_name) {
  if (!response.contains("are_monitors_reachable")) return;
  json::object health = {{"name", cell_name}};
  for (const char* field : {"answering_node", "are_monitors_reachable", "is_metadata_store_reachable",
                            "metadata_write_error", "is_recording_catalog_complete"})
    health[field] = response[field];
  response["cells"].emplace_array().push_back(std::move(health));
}

json::object MergePages(const ListingFormat& format, std::span<const json::object> pages, size_t limit) {
  json::object result;
  std::map<std::string, const json::value*> items;
  std::optional<std::string> cursor;
  for (const json::object& page : pages) {
    json::object other_fields;
    for (const auto& [name, value] : page) {
      if (name != format.items_field && name != kCursorField) other_fields[name] = value;
    }
    MergeFields(result, other_fields);
    for (const json::value& item : page.at(format.items_field).as_array())
      items.emplace(format.get_sort_key(FormatId(item.at(format.id_field))), &item);
    if (page.at(kCursorField).is_null()) continue;
    const std::string id = FormatId(page.at(kCursorField));
    if (!cursor || format.get_sort_key(id) < format.get_sort_key(*cursor)) cursor = id;
  }
  if (cursor) items.erase(items.upper_bound(format.get_sort_key(*cursor)), items.end());
  json::array merged;
  for (const auto& [key, item] : items) {
    if (merged.size() == limit) {
      cursor = FormatId(merged.back().at(format.id_field));
      break;
    }
    merged.push_back(*item);
  }
  result[format.items_field] = std::move(merged);
  result[kCursorField] = cursor ? json::value(*cursor) : json::value();
  return result;
}

}  // namespace ronde
