#include "base/tagged_fields.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>

namespace ronde {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// A tag of up to 5 bytes, and a varint of up to 10.
using FieldBuffer = std::array<uint8_t, 15>;

// Of the fields that follow a payload, so that they do not copy it to a buffer of twice the size.
constexpr size_t kTrailingFieldsSize = 64;

// For a few bytes, this is faster than `insert`, which calls memmove.
void AppendField(Bytes& output, const FieldBuffer& buffer, const uint8_t* end) {
  for (const uint8_t byte : std::span(buffer.data(), end)) output.push_back(byte);
}

void AppendLengthHeader(Bytes& output, uint32_t number, size_t length) {
  FieldBuffer buffer;
  uint8_t* const tag_end = WireFormatLite::WriteTagToArray(
      static_cast<int>(number), WireFormatLite::WIRETYPE_LENGTH_DELIMITED, buffer.data());
  AppendField(output, buffer, CodedOutputStream::WriteVarint64ToArray(length, tag_end));
}

}  // namespace

void AppendVarintField(Bytes& output, uint32_t number, uint64_t value) {
  FieldBuffer buffer;
  AppendField(output, buffer,
              WireFormatLite::WriteUInt64ToArray(static_cast<int>(number), value, buffer.data()));
}

void AppendFixed64Field(Bytes& output, uint32_t number, uint64_t value) {
  FieldBuffer buffer;
  AppendField(output, buffer,
              WireFormatLite::WriteFixed64ToArray(static_cast<int>(number), value, buffer.data()));
}

void AppendBytesField(Bytes& output, uint32_t number, ByteView value) {
  AppendLengthHeader(output, number, value.size());
  if (value.size() > std::max(output.capacity(), kTrailingFieldsSize))
    output.reserve(output.size() + value.size() + kTrailingFieldsSize);
  AppendBytes(output, value);
}

size_t BeginMessageField(Bytes& output, uint32_t number) {
  AppendLengthHeader(output, number, 0);
  return output.size();
}

// The byte before `offset` is reserved for the length. Only a message of 128 bytes or more has to move.
void EndMessageField(Bytes& output, size_t offset) {
  const size_t length = output.size() - offset;
  output.insert(output.begin() + offset, CodedOutputStream::VarintSize64(length) - 1, 0);
  CodedOutputStream::WriteVarint64ToArray(length, &output[offset - 1]);
}

bool ReadTaggedField(ByteView& input, TaggedField& field) {
  field.number = 0;
  if (input.empty()) return true;
  CodedInputStream stream(input.data(), static_cast<int>(input.size()));
  const uint32_t tag = stream.ReadTagNoLastTag();
  const WireFormatLite::WireType type = WireFormatLite::GetTagWireType(tag);
  field.number = WireFormatLite::GetTagFieldNumber(tag);
  field.is_length_delimited = type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED;
  const bool is_valid = type == WireFormatLite::WIRETYPE_FIXED64
                            ? stream.ReadLittleEndian64(&field.integer)
                            : (type == WireFormatLite::WIRETYPE_VARINT || field.is_length_delimited) &&
                                  stream.ReadVarint64(&field.integer);
  input = input.subspan(stream.CurrentPosition());
  if (!is_valid || field.number == 0) return false;
  if (!field.is_length_delimited) return true;
  if (field.integer > input.size()) return false;
  field.bytes = input.first(field.integer);
  input = input.subspan(field.integer);
  return true;
}

}  // namespace ronde
