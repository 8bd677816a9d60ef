#include "cli/text_table.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

namespace ronde {
namespace {

namespace json = boost::json;

// Counts the bytes that start a UTF-8 sequence.
size_t CountCodePoints(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

std::string FormatCell(const json::value& value) {
  if (value.is_null() || value == "" || value == json::array()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_double()) return fmt::format("{:.3g}", value.get_double());
  if (value.is_array()) {
    std::vector<std::string> cells;
    std::ranges::transform(value.get_array(), std::back_inserter(cells), FormatCell);
    return fmt::to_string(fmt::join(cells, ","));
  }
  if (!value.is_string()) return json::serialize(value);
  const std::string text(value.get_string());
  const std::string escaped_text = fmt::format("{:?}", text);
  return escaped_text.size() == text.size() + 2 ? text : escaped_text;
}

std::string FormatTimeCell(const json::value& microseconds, bool has_milliseconds) {
  const int64_t milliseconds = microseconds.to_number<int64_t>() / 1000;
  return fmt::format("{:%F %T}{}", fmt::gmtime(milliseconds / 1000),
                     has_milliseconds ? fmt::format(".{:03}", milliseconds % 1000) : "");
}

std::string TextTable::Format() const {
  std::vector<size_t> widths(rows_.front().size());
  for (const auto& row : rows_) {
    for (size_t index = 0; index < row.size(); ++index)
      widths.at(index) = std::max(widths.at(index), CountCodePoints(row[index]));
  }
  std::string text;
  for (const auto& row : rows_) {
    for (size_t index = 0; index + 1 < row.size(); ++index)
      text += fmt::format("{:<{}}  ", row[index], widths[index]);
    text += row.back() + "\n";
  }
  return text;
}

std::string FormatObjectTable(const json::value& objects,
                              const std::vector<std::pair<std::string, std::string>>& columns) {
  std::vector<std::string> header;
  header.reserve(columns.size());
  for (const auto& [heading, pointer] : columns) header.push_back(heading);
  TextTable table(std::move(header));
  for (const json::value& object : objects.as_array()) {
    std::vector<std::string> cells;
    for (const auto& [heading, pointer] : columns) {
      json::error_code error;
      const json::value* field = object.find_pointer(pointer, error);
      const bool is_time = field != nullptr && !field->is_null() && pointer.ends_with("_us");
      cells.push_back(is_time ? FormatTimeCell(*field) : FormatCell(field != nullptr ? *field : nullptr));
    }
    table.AddRow(std::move(cells));
  }
  return table.Format();
}

}  // namespace ronde
