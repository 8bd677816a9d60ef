#include "base/config/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <deque>
#include <map>
#include <ranges>
#include <set>

namespace ronde {
namespace {

// toml++ recurses once per part of a dotted key, without a limit of its own.
constexpr ptrdiff_t kMaxDotsPerLine = 256;

std::string_view DescribeType(const toml::node& node) {
  if (node.is_string()) return "a string";
  if (node.is_integer()) return "an integer";
  if (node.is_floating_point()) return "a floating-point number";
  if (node.is_boolean()) return "a boolean";
  if (node.is_array()) return "an array";
  return node.is_table() ? "a table" : "a date or time";
}

Status CheckDocumentLimits(std::string_view text, std::string_view file_name) {
  if (text.size() > TomlReader::kMaxDocumentSize) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}: the file has {} bytes, the limit is {}", file_name, text.size(),
                             TomlReader::kMaxDocumentSize)};
  }
  int line_number = 1;
  for (const auto line : std::views::split(text, '\n')) {
    if (std::ranges::count(line, '.') > kMaxDotsPerLine) {
      return Error{ErrorCode::kInvalidArgument, fmt::format("{}:{}: the line has more than {} dots",
                                                            file_name, line_number, kMaxDotsPerLine)};
    }
    ++line_number;
  }
  return kOk;
}

}  // namespace

struct TomlReader::Table {
  const toml::table& values;
  std::string key_prefix;
  uint32_t line_number = 1;
  std::set<std::string, std::less<>> expected_keys;
};

struct TomlReader::Document {
  std::string file_name;
  toml::table root;
  toml::table empty_table;
  std::deque<Table> tables;
  std::map<const toml::table*, Table*> tables_by_values;
  std::optional<Error> invalid_value;
  std::optional<Error> missing_key;

  Error MakeError(const Table& table, std::string_view key, std::string_view problem) const {
    const auto entry = table.values.find(key);
    const uint32_t line_number =
        entry != table.values.end() ? entry->second.source().begin.line : table.line_number;
    const std::string quoted_key = fmt::format("{:?}", key);  // Escapes control characters.
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}:{}: {}{}: {}", file_name, line_number, table.key_prefix,
                             quoted_key.substr(1, quoted_key.size() - 2), problem)};
  }

  void ReportInvalidValue(const Table& table, std::string_view key, std::string_view problem) {
    if (!invalid_value) invalid_value = MakeError(table, key, problem);
  }

  // Returns null if the key is absent.
  const toml::node* FindValue(Table& table, std::string_view key, bool is_required) {
    table.expected_keys.emplace(key);
    const toml::node* node = table.values.get(key);
    if (!node && is_required && !missing_key) missing_key = MakeError(table, key, "required key is missing");
    return node;
  }

  // Returns null unless `node` is present and has the type T.
  template <typename T>
  auto* CheckType(const Table& table, std::string_view key, const toml::node* node, std::string_view type) {
    if (node && !node->is<T>()) {
      ReportInvalidValue(table, key, fmt::format("expected {}, found {}", type, DescribeType(*node)));
    }
    return node ? node->as<T>() : nullptr;
  }

  template <typename T>
  T CheckRange(const Table& table, std::string_view key, T value, T minimum, T maximum) {
    if (value >= minimum && value <= maximum) return value;
    ReportInvalidValue(table, key, fmt::format("expected {} to {}, found {}", minimum, maximum, value));
    return minimum;
  }

  double ConvertNumber(const Table& table, std::string_view key, const toml::node& node, double minimum,
                       double maximum) {
    if (const auto* integer = node.as_integer()) {
      return CheckRange(table, key, static_cast<double>(integer->get()), minimum, maximum);
    }
    const auto* number = CheckType<double>(table, key, &node, "a number");
    return number ? CheckRange(table, key, number->get(), minimum, maximum) : minimum;
  }

  const toml::array& FindArray(Table& table, std::string_view key) {
    static const toml::array kEmptyArray;
    const auto* array = CheckType<toml::array>(table, key, FindValue(table, key, false), "an array");
    return array ? *array : kEmptyArray;
  }

  Table& OpenTable(const Table& parent, std::string_view key, const toml::node* node) {
    const toml::table* values = CheckType<toml::table>(parent, key, node, "a table");
    const std::string key_prefix = fmt::format("{}{}.", parent.key_prefix, key);
    if (!values) return tables.emplace_back(Table{empty_table, key_prefix, parent.line_number});
    Table*& table = tables_by_values[values];
    if (!table) table = &tables.emplace_back(Table{*values, key_prefix, values->source().begin.line});
    return *table;
  }
};

TomlReader::TomlReader(std::shared_ptr<Document> document, Table& table)
    : document_(std::move(document)), table_(&table) {}

Result<TomlReader> TomlReader::ParseDocument(std::string_view text, std::string file_name) {
  if (const Status status = CheckDocumentLimits(text, file_name); !status) return status.GetError();
  auto document = std::make_shared<Document>();
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description())};
  }
  document->file_name = std::move(file_name);
  Table& root = document->tables.emplace_back(Table{document->root});
  return TomlReader(std::move(document), root);
}

std::string TomlReader::GetLocation() const {
  return fmt::format("{}:{}", document_->file_name, table_->line_number);
}

bool TomlReader::HasKey(std::string_view key) const { return table_->values.contains(key); }
bool TomlReader::IsTable(std::string_view key) const { return table_->values[key].is_table(); }
bool TomlReader::IsArray(std::string_view key) const { return table_->values[key].is_array(); }

int64_t TomlReader::ReadInteger(std::string_view key, int64_t minimum, int64_t maximum,
                                std::optional<int64_t> default_value) {
  const toml::node* node = document_->FindValue(*table_, key, !default_value);
  const auto* value = document_->CheckType<int64_t>(*table_, key, node, "an integer");
  return value ? document_->CheckRange(*table_, key, value->get(), minimum, maximum)
               : default_value.value_or(minimum);
}

double TomlReader::ReadNumber(std::string_view key, double minimum, double maximum,
                              std::optional<double> default_value) {
  const toml::node* node = document_->FindValue(*table_, key, !default_value);
  return node ? document_->ConvertNumber(*table_, key, *node, minimum, maximum)
              : default_value.value_or(minimum);
}

bool TomlReader::ReadBoolean(std::string_view key, std::optional<bool> default_value) {
  const toml::node* node = document_->FindValue(*table_, key, !default_value);
  const auto* value = document_->CheckType<bool>(*table_, key, node, "true or false");
  return value ? value->get() : default_value.value_or(false);
}

std::string TomlReader::ReadString(std::string_view key, std::optional<std::string> default_value) {
  const toml::node* node = document_->FindValue(*table_, key, !default_value);
  const auto* value = document_->CheckType<std::string>(*table_, key, node, "a string");
  return value ? value->get() : std::move(default_value).value_or("");
}

size_t TomlReader::ReadChoice(std::string_view key, const std::vector<std::string_view>& choices,
                              std::optional<size_t> default_index) {
  const toml::node* node = document_->FindValue(*table_, key, !default_index);
  const auto* value = document_->CheckType<std::string>(*table_, key, node, "a string");
  if (!value) return default_index.value_or(0);
  const auto choice = std::ranges::find_if(
      choices, [&](std::string_view name) { return boost::iequals(name, value->get()); });
  if (choice != choices.end()) return choice - choices.begin();
  ReportError(key, fmt::format("expected one of {}, found {:?}", fmt::join(choices, ", "), value->get()));
  return 0;
}

std::vector<double> TomlReader::ReadNumbers(std::string_view key, double minimum, double maximum) {
  std::vector<double> numbers;
  for (const toml::node& node : document_->FindArray(*table_, key)) {
    numbers.push_back(document_->ConvertNumber(*table_, key, node, minimum, maximum));
  }
  return numbers;
}

std::vector<std::string> TomlReader::ReadStrings(std::string_view key) {
  std::vector<std::string> strings;
  for (const toml::node& node : document_->FindArray(*table_, key)) {
    const auto* value = document_->CheckType<std::string>(*table_, key, &node, "a string");
    if (value) strings.push_back(value->get());
  }
  return strings;
}

TomlReader TomlReader::ReadTable(std::string_view key) {
  return {document_, document_->OpenTable(*table_, key, document_->FindValue(*table_, key, false))};
}

std::vector<TomlReader> TomlReader::ReadTables(std::string_view key) {
  if (IsTable(key)) ReportError(key, fmt::format("expected an array of tables: write [[{}]]", key));
  std::vector<TomlReader> readers;
  for (const toml::node& node : document_->FindArray(*table_, key)) {
    readers.push_back({document_, document_->OpenTable(*table_, key, &node)});
  }
  return readers;
}

void TomlReader::ReportError(std::string_view key, std::string_view problem) {
  // After a missing key, a caller's check may have failed on the substitute value.
  if (!document_->missing_key) document_->ReportInvalidValue(*table_, key, problem);
}

Status TomlReader::Finish() const {
  if (document_->invalid_value) return *document_->invalid_value;
  for (const Table& table : document_->tables) {
    for (const auto& [key, value] : table.values) {
      if (table.expected_keys.contains(key.str())) continue;
      return document_->MakeError(
          table, key.str(),
          fmt::format("unknown key; expected one of {}", fmt::join(table.expected_keys, ", ")));
    }
  }
  if (document_->missing_key) return *document_->missing_key;
  return kOk;
}

}  // namespace ronde
