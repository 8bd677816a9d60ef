#include "rtc/rtmp/amf.h"

#include <bit>
#include <optional>

namespace ronde {
namespace {

enum Marker : uint8_t {
  kNumber = 0,
  kBoolean = 1,
  kString = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kReference = 7,
  kEcmaArray = 8,
  kObjectEnd = 9,
  kStrictArray = 10,
  kDate = 11,
  kLongString = 12,
  kUnsupported = 13,
  kXmlDocument = 15,
  kTypedObject = 16,
};

constexpr int kMaxDepth = 8;

void AppendName(Bytes& output, std::string_view text) {
  RONDE_CHECK(text.size() <= UINT16_MAX);
  AppendBigEndian(output, static_cast<uint16_t>(text.size()));
  AppendBytes(output, AsBytes(text));
}

void AppendValue(Bytes& output, std::monostate /*value*/) { output.push_back(kNull); }

void AppendValue(Bytes& output, double value) {
  output.push_back(kNumber);
  AppendBigEndian(output, std::bit_cast<uint64_t>(value));
}

void AppendValue(Bytes& output, const std::string& value) {
  output.push_back(kString);
  AppendName(output, value);
}

void AppendProperties(Bytes& output, const AmfObject& object) {
  for (const auto& [name, property] : object) {
    AppendName(output, name);
    std::visit([&](const auto& value) { AppendValue(output, value); }, property);
  }
  AppendName(output, "");
  output.push_back(kObjectEnd);
}

void AppendValue(Bytes& output, const AmfObject& object) {
  output.push_back(kObject);
  AppendProperties(output, object);
}

std::string ReadName(ByteReader& reader) {
  return std::string(AsText(reader.ReadBytes(reader.ReadInteger<uint16_t>())));
}

// NOLINTBEGIN(misc-no-recursion): `kMaxDepth` bounds it.
std::optional<AmfValue> ReadValue(ByteReader& reader, int depth);

std::optional<AmfValue> ReadObject(ByteReader& reader, int depth) {
  AmfObject object;
  for (std::string name = ReadName(reader); !name.empty(); name = ReadName(reader)) {
    const std::optional<AmfValue> value = ReadValue(reader, depth + 1);
    if (!value) return std::nullopt;
    AmfScalar& property = object[name];
    if (const auto* number = std::get_if<double>(&*value)) property = *number;
    if (const auto* text = std::get_if<std::string>(&*value)) property = *text;
  }
  if (reader.ReadInteger<uint8_t>() != kObjectEnd) return std::nullopt;
  return object;
}

std::optional<AmfValue> ReadValue(ByteReader& reader, int depth) {
  const auto marker = reader.ReadInteger<uint8_t>();
  if (reader.HasFailed() || depth > kMaxDepth) return std::nullopt;
  switch (marker) {
    case kNumber:
      return std::bit_cast<double>(reader.ReadInteger<uint64_t>());
    case kString:
      return ReadName(reader);
    case kLongString:
    case kXmlDocument:
      return std::string(AsText(reader.ReadBytes(reader.ReadInteger<uint32_t>())));
    case kEcmaArray:
      reader.ReadBytes(4);
      return ReadObject(reader, depth);
    case kTypedObject:
      ReadName(reader);
      return ReadObject(reader, depth);
    case kObject:
      return ReadObject(reader, depth);
    case kStrictArray:
      for (auto count = reader.ReadInteger<uint32_t>(); count > 0; --count) {
        if (!ReadValue(reader, depth + 1)) return std::nullopt;
      }
      return AmfValue();
    case kBoolean:
    case kDate:
      reader.ReadBytes(marker == kDate ? 10 : 1);
      return AmfValue();
    case kReference:
      reader.ReadBytes(2);
      return AmfValue();
    case kNull:
    case kUnsupported:
    case kUndefined:
      return AmfValue();
    default:
      return std::nullopt;
  }
}
// NOLINTEND(misc-no-recursion)

}  // namespace

Bytes WriteAmfValues(const std::vector<AmfValue>& values) {
  Bytes output;
  for (const AmfValue& value : values)
    std::visit([&](const auto& alternative) { AppendValue(output, alternative); }, value);
  return output;
}

void AppendAmfEcmaArray(Bytes& output, const AmfObject& object) {
  output.push_back(kEcmaArray);
  AppendBigEndian(output, static_cast<uint32_t>(object.size()));
  AppendProperties(output, object);
}

Result<std::vector<AmfValue>> ReadAmfValues(ByteView input) {
  std::vector<AmfValue> values;
  for (ByteReader reader(input); !reader.GetRemaining().empty();) {
    std::optional<AmfValue> value = ReadValue(reader, 0);
    if (!value || reader.HasFailed())
      return Error{ErrorCode::kInvalidArgument, "an AMF0 value is truncated, too deep or of an unknown type"};
    values.push_back(*std::move(value));
  }
  return values;
}

}  // namespace ronde
