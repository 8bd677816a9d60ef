#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ronde {

// A strict view of one table of a TOML document. Copies share the document.
//
// Errors are sticky: a read that fails records an error and returns a value within the requested range, so
// a parser reads all its keys and then calls `Finish` once. A key without `default_value` is required.
// Every message has the form "FILE:LINE: KEY: problem".
class TomlReader {
 public:
  static constexpr size_t kMaxDocumentSize = 1 << 20;

  // Returns the root table. `file_name` appears in messages.
  static Result<TomlReader> ParseDocument(std::string_view text, std::string file_name);

  bool HasKey(std::string_view key) const;
  bool IsTable(std::string_view key) const;
  bool IsArray(std::string_view key) const;

  // Ranges are inclusive. `ReadNumber` accepts integers too.
  int64_t ReadInteger(std::string_view key, int64_t minimum, int64_t maximum,
                      std::optional<int64_t> default_value = {});
  double ReadNumber(std::string_view key, double minimum, double maximum,
                    std::optional<double> default_value = {});
  bool ReadBoolean(std::string_view key, std::optional<bool> default_value = {});
  std::string ReadString(std::string_view key, std::optional<std::string> default_value = {});
  // Returns the index of the key's value in `choices`, ignoring letter case.
  size_t ReadChoice(std::string_view key, const std::vector<std::string_view>& choices,
                    std::optional<size_t> default_index = {});

  // These treat an absent key as an empty array or table.
  std::vector<double> ReadNumbers(std::string_view key, double minimum, double maximum);
  std::vector<std::string> ReadStrings(std::string_view key);
  TomlReader ReadTable(std::string_view key);
  std::vector<TomlReader> ReadTables(std::string_view key);

  // Returns "FILE:LINE" of this table.
  std::string GetLocation() const;

  // Records an error at `key`, or at this table if the key is absent.
  void ReportError(std::string_view key, std::string_view problem);

  // Returns the document's first invalid value; else its first key that no read asked for; else its first
  // missing key. A misspelled key is thus reported as such, and not as the absence of the correct one.
  Status Finish() const;

 private:
  struct Document;
  struct Table;

  TomlReader(std::shared_ptr<Document> document, Table& table);

  std::shared_ptr<Document> document_;
  Table* table_;
};

}  // namespace ronde
