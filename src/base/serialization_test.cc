#include "base/serialization.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/identifiers.h"
#include "base/record_format.h"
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

// The next release's Sample.
struct ExtendedSample : Sample {
  int32_t offset = 42;
  std::optional<std::string> note;

  bool operator==(const ExtendedSample&) const = default;
  RONDE_SERIALIZE(node, names, timeout, payload, rate, is_enabled, offset, note)
};

struct PreservingSample : Sample {
  Bytes unknown_fields;
};

Sample CreateSample() {
  return {{NodeId{3}, Incarnation{9}}, {"a", ""}, -5ms, {1, 2}, DataRate::FromKbps(7), true};
}

using AllTypes =
    std::tuple<int64_t, uint64_t, int8_t, bool, double, std::string, Bytes, std::array<uint8_t, 3>,
               std::array<int, 2>, std::vector<std::vector<int>>, std::map<std::string, std::set<uint16_t>>>;

RC_GTEST_PROP(SerializationTest, RoundTripsEachTypeInBothEncodings, (const AllTypes& expected)) {
  RC_ASSERT(*Deserialize<AllTypes>(Serialize(expected)) == expected);
  RC_ASSERT(*FixedLayout<>::Deserialize<AllTypes>(FixedLayout<>::Serialize(expected)) == expected);
}

RC_GTEST_PROP(SerializationTest, RoundTripsNestedMessageOfAnyLength, ()) {
  std::vector<Sample> expected(2, CreateSample());
  expected[0].payload.resize(*rc::gen::inRange(0, 400) * *rc::gen::element(1, 100), 7);
  RC_ASSERT(*Deserialize<std::vector<Sample>>(Serialize(expected)) == expected);
}

RC_GTEST_PROP(SerializationTest, ReadsArbitraryBytesAsErrorOrStableValue, (const Bytes& input)) {
  const Result<Sample> sample = Deserialize<Sample>(input);
  if (sample) RC_ASSERT(*Deserialize<Sample>(Serialize(*sample)) == *sample);
}

TEST(SerializationTest, RoundTripsAbsentElementsAndVariants) {
  using Value =
      std::pair<std::vector<std::optional<int>>, std::vector<std::variant<std::monostate, int, std::string>>>;
  const Value expected{{1, std::nullopt, 0}, {"text", std::monostate(), -4}};
  EXPECT_EQ(*Deserialize<Value>(Serialize(expected)), expected);
}

// The first two fields are the examples of protobuf.dev/programming-guides/encoding.
TEST(SerializationTest, WritesProtocolBuffersWireFormat) {
  EXPECT_EQ(Serialize(std::tuple(150U, std::string("testing"), std::tuple(-2))),
            (Bytes{0x08, 0x96, 0x01, 0x12, 0x07, 't', 'e', 's', 't', 'i', 'n', 'g', 0x1a, 0x02, 0x08, 0x03}));
}

TEST(SerializationTest, ReadsNestedStructsOfEarlierAndLaterRelease) {
  const ExtendedSample extended{CreateSample(), -1, "note"};
  using Message = std::pair<std::vector<Sample>, int>;
  using ExtendedMessage = std::pair<std::vector<ExtendedSample>, int>;
  const Message message{{CreateSample(), CreateSample()}, 2};
  EXPECT_EQ(*Deserialize<Message>(Serialize(ExtendedMessage{{extended, extended}, 2})), message);
  EXPECT_EQ(*Deserialize<ExtendedMessage>(Serialize(message)),
            (ExtendedMessage{{{CreateSample()}, {CreateSample()}}, 2}));
}

TEST(SerializationTest, KeepsUnknownFieldsWhenRewritingRecord) {
  ExtendedSample expected{CreateSample(), -1, "note"};
  PreservingSample sample = *Deserialize<PreservingSample>(Serialize(expected));
  sample.timeout = expected.timeout = std::nullopt;
  EXPECT_EQ(*Deserialize<ExtendedSample>(Serialize(sample)), expected);
}

TEST(SerializationTest, RejectsTruncatedFieldOtherTypeAndOtherOrder) {
  const Bytes encoded = Serialize(std::tuple(CreateSample()));
  for (size_t size = 1; size < encoded.size(); ++size)
    EXPECT_FALSE(Deserialize<std::tuple<Sample>>(ByteView(encoded).first(size))) << size;
  EXPECT_FALSE(Deserialize<std::string>(Serialize(7)));
  EXPECT_FALSE(Deserialize<int>(Serialize(std::string("text"))));
  EXPECT_FALSE(Deserialize<NodeIdentity>(Bytes{0x10, 1, 0x08, 1}));
}

TEST(SerializationTest, RejectsUnknownEnumValuesButNoIdentifier) {
  enum class Format : uint8_t { kVp8, kH264 };
  EXPECT_EQ(*Deserialize<Format>(Serialize(1U)), Format::kH264);
  for (const unsigned value : {2U, 255U, 256U}) {
    EXPECT_FALSE(Deserialize<Format>(Serialize(value))) << value;
    EXPECT_FALSE(Deserialize<std::vector<Format>>(Serialize(std::vector{0U, value}))) << value;
    EXPECT_EQ(*Deserialize<NodeId>(Serialize(value)), NodeId{value});
  }
}

TEST(FixedLayoutTest, RejectsTruncationAndElementCountLargerThanInput) {
  using Layout = FixedLayout<Fields<Sample, 6>, Fields<NodeIdentity, 2>, Fields<DataRate, 1>>;
  const Bytes encoded = Layout::Serialize(CreateSample());
  EXPECT_EQ(*Layout::Deserialize<Sample>(encoded), CreateSample());
  for (size_t size = 0; size < encoded.size(); ++size)
    EXPECT_FALSE(Layout::Deserialize<Sample>(ByteView(encoded).first(size))) << size;
  const Bytes input = {0xff, 0xff, 0xff, 0xff, 1};
  EXPECT_EQ(Layout::Deserialize<std::vector<std::string>>(input).GetError().code, ErrorCode::kDataCorrupted);
}

TEST(RecordFormatTest, NamesRecordAndVersionThatItCannotRead) {
  const std::string record = RecordFormat<Sample, 5>::Encode(CreateSample());
  EXPECT_EQ((RecordFormat<Sample, 4>::Decode(record, "key").GetError().message),
            R"("key" has format version=5, and this release writes version=4)");
}

}  // namespace
}  // namespace ronde
