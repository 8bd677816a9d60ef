#pragma once

// The fields of a message in the wire format of Protocol Buffers (protobuf.dev/programming-guides/encoding).

#include "base/bytes.h"

namespace ronde {

void AppendVarintField(Bytes& output, uint32_t number, uint64_t value);
void AppendFixed64Field(Bytes& output, uint32_t number, uint64_t value);
void AppendBytesField(Bytes& output, uint32_t number, ByteView value);
// Starts a field that holds what is appended until `EndMessageField`, which takes the returned offset.
size_t BeginMessageField(Bytes& output, uint32_t number);
void EndMessageField(Bytes& output, size_t offset);

struct TaggedField {
  uint32_t number = 0;  // Zero at the end of the message.
  bool is_length_delimited = false;
  uint64_t integer = 0;
  ByteView bytes;
};

// Moves the first field of `input` to `field`. Returns false if it is malformed.
bool ReadTaggedField(ByteView& input, TaggedField& field);

}  // namespace ronde
