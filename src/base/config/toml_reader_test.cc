#include "base/config/toml_reader.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

namespace ronde {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

// Returns the error message for a small schema, or an empty string.
std::string ValidateDocument(std::string_view text) {
  Result<TomlReader> root = TomlReader::ParseDocument(text, "test.toml");
  if (!root) return root.GetError().message;
  if (root->ReadString("name").empty()) root->ReportError("name", "must not be empty");
  root->ReadTable("cluster").ReadInteger("nodes", 1, 10, 5);
  for (TomlReader& call : root->ReadTables("calls")) {
    call.ReadNumber("share", 0, 1, 0);
    call.ReadChoice("view", {"grid", "speaker"}, 0);
  }
  const Status status = root->Finish();
  return status ? "" : status.GetError().message;
}

TEST(TomlReaderTest, ReadsValuesAndDefaultsWithByteOrderMarkAndCrlf) {
  TomlReader root =
      *TomlReader::ParseDocument("\xEF\xBB\xBFrate = 3\r\nlist = [1, 2.5]\r\nview = 'B'\r\n", "f");
  EXPECT_EQ(root.ReadNumber("rate", 0, 10), 3.0);
  EXPECT_THAT(root.ReadNumbers("list", 0, 10), ::testing::ElementsAre(1.0, 2.5));
  EXPECT_EQ(root.ReadChoice("view", {"a", "b"}), 1U);
  EXPECT_TRUE(root.ReadBoolean("absent", true));
  EXPECT_TRUE(root.Finish());
}

TEST(TomlReaderTest, NamesFileLineAndKey) {
  EXPECT_EQ(ValidateDocument("name = 'a'\n[cluster]\nnodes = 11"),
            "test.toml:3: cluster.nodes: expected 1 to 10, found 11");
  EXPECT_EQ(ValidateDocument("name = 'a'\n[[calls]]\n[[calls]]\nshare = '1'"),
            "test.toml:4: calls.share: expected a number, found a string");
  EXPECT_EQ(ValidateDocument("name = 'a'\n[[calls]]\nview = 'mosaic'"),
            "test.toml:3: calls.view: expected one of grid, speaker, found \"mosaic\"");
  EXPECT_THAT(ValidateDocument("name = 'a'\n[[calls]]\nshare = nan"), HasSubstr("found nan"));
  EXPECT_THAT(ValidateDocument("name = 'a'\n[calls]"), HasSubstr("write [[calls]]"));
  EXPECT_THAT(ValidateDocument("name = 'a'\nname = 'b'"), StartsWith("test.toml:2: "));
  EXPECT_EQ(ValidateDocument(""), "test.toml:1: name: required key is missing");
}

TEST(TomlReaderTest, ReportsMisspelledKeyBeforeMissingKey) {
  EXPECT_EQ(ValidateDocument("\nnmae = 'a'"),
            "test.toml:2: nmae: unknown key; expected one of calls, cluster, name");
}

TEST(TomlReaderTest, RefusesDeepNesting) {
  std::string dotted_key;
  for (int index = 0; index < 200'000; ++index) dotted_key += "a.";
  EXPECT_THAT(ValidateDocument(dotted_key + "a = 1"), HasSubstr("more than 256 dots"));
  EXPECT_THAT(ValidateDocument("a = " + std::string(100'000, '[')), HasSubstr("nested"));
}

RC_GTEST_PROP(TomlReaderTest, NamesFileForArbitraryText, (const std::string& text)) {
  const std::string message = ValidateDocument(text);
  RC_ASSERT(message.starts_with("test.toml:"));
}

}  // namespace
}  // namespace ronde
