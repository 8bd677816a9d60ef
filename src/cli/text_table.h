#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace ronde {

// Returns a value for a terminal: "-" for null or empty, an array joined by commas, and a string that has
// control characters in quotes with escapes.
std::string FormatCell(const boost::json::value& value);
// Formats Unix microseconds as UTC, to the second or to the millisecond.
std::string FormatTimeCell(const boost::json::value& microseconds, bool has_milliseconds = false);

// Left-aligned columns, each as wide as its widest cell.
class TextTable {
 public:
  explicit TextTable(std::vector<std::string> header) : rows_{std::move(header)} {}

  void AddRow(std::vector<std::string> cells) { rows_.push_back(std::move(cells)); }
  // Each line ends with a newline.
  std::string Format() const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

// Returns a table with a row for each of `objects`. A column is a heading and a JSON pointer.
std::string FormatObjectTable(const boost::json::value& objects,
                              const std::vector<std::pair<std::string, std::string>>& columns);

}  // namespace ronde
