#include "base/serialization.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/identifiers.h"
#include "base/units.h"

namespace ronde {
namespace {

struct Sample {
  NodeIdentity node;
  std::vector<std::string> names;
  std::optional<TimeDelta> timeout;
  Bytes payload;
  DataRate rate;
  bool is_enabled = false;

  bool operator==(const Sample&) const = default;
  RONDE_SERIALIZE(node, names, timeout, payload, rate, is_enabled)
};

RC_GTEST_PROP(SerializationTest, RoundTripsAndRejectsTruncation,
              (const std::vector<std::string>& names, const Bytes& payload)) {
  const Sample expected{{NodeId{3}, Incarnation{9}}, names, 5ms, payload, DataRate::FromKbps(7), true};
  const Bytes encoded = Serialize(expected);
  RC_ASSERT(*Deserialize<Sample>(encoded) == expected);
  const auto size = *rc::gen::inRange<size_t>(0, encoded.size());
  RC_ASSERT(!Deserialize<Sample>(ByteView(encoded).first(size)).IsOk());
}

TEST(SerializationTest, RejectsElementCountLargerThanInput) {
  const Bytes input = {0xff, 0xff, 0xff, 0xff, 1};
  EXPECT_EQ(Deserialize<std::vector<std::string>>(input).GetError().code, ErrorCode::kDataCorrupted);
}

}  // namespace
}  // namespace ronde
