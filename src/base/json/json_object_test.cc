#include "base/json/json_object.h"

#include <gmock/gmock.h>

namespace ronde {
namespace {

TEST(JsonObjectTest, ParsesAnObjectWithLargeFiniteNumbers) {
  EXPECT_EQ(ParseJsonObject(R"({"a": [1e308, {"b": -1e-999}]})", "body")->at("a").as_array().size(), 2);
}

TEST(JsonObjectTest, RefusesWhatCannotBeSerializedAsAnObject) {
  for (const char* text :
       {"", "[]", "{", R"({"a": 1e999})", R"({"a": [{"b": -1e999}]})", "{\"a\": \"\xff\"}"}) {
    const Result<boost::json::object> object = ParseJsonObject(text, "body");
    ASSERT_FALSE(object) << text;
    EXPECT_THAT(object.GetError().message, testing::StartsWith("body "));
  }
}

}  // namespace
}  // namespace ronde
