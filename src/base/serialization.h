#pragma once

// Compact little-endian encoding of structs that declare RONDE_SERIALIZE, as cereal archives over memory.
// The encoding has no field tags: a stored or transmitted format carries its own version number.

#include <bit>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>

#include "base/bytes.h"
#include "base/result.h"
#include "base/serializable.h"

namespace ronde {

static_assert(std::endian::native == std::endian::little);

class ByteOutputArchive : public cereal::OutputArchive<ByteOutputArchive, cereal::AllowEmptyClassElision> {
 public:
  explicit ByteOutputArchive(Bytes& output) : OutputArchive(this), output_(output) {}
  void Transfer(const void* data, size_t size) {
    AppendBytes(output_, {static_cast<const uint8_t*>(data), size});
  }

 private:
  Bytes& output_;
};

class ByteInputArchive : public cereal::InputArchive<ByteInputArchive, cereal::AllowEmptyClassElision> {
 public:
  explicit ByteInputArchive(ByteView input) : InputArchive(this), reader_(input) {}
  void Transfer(void* data, size_t size) {
    RequireBytes(size);
    if (size > 0) std::memcpy(data, reader_.ReadBytes(size).data(), size);
  }
  void RequireBytes(size_t size) const {
    if (size > reader_.GetRemaining().size()) throw cereal::Exception("input is truncated");
  }

 private:
  ByteReader reader_;
};

template <typename T>
concept ByteArchive = std::same_as<T, ByteOutputArchive> || std::same_as<T, ByteInputArchive>;

template <typename T>
  requires std::is_arithmetic_v<T>
void save(ByteOutputArchive& archive, const T& value) {
  archive.Transfer(&value, sizeof(value));
}
template <typename T>
  requires std::is_arithmetic_v<T>
void load(ByteInputArchive& archive, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, uint8_t, T> raw_value{};
  archive.Transfer(&raw_value, sizeof(raw_value));
  value = static_cast<T>(raw_value);
}
template <typename T>
void save(ByteOutputArchive& archive, const cereal::SizeTag<T>& tag) {
  archive(static_cast<uint32_t>(tag.size));
}
// Each element takes at least one byte, which bounds the allocation that a corrupt size can cause.
template <typename T>
void load(ByteInputArchive& archive, cereal::SizeTag<T>& tag) {
  uint32_t element_count = 0;
  archive(element_count);
  archive.RequireBytes(element_count);
  tag.size = element_count;
}
template <ByteArchive Archive, typename T>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) {
  archive(pair.value);
}
template <typename T>
void save(ByteOutputArchive& archive, const cereal::BinaryData<T>& block) {
  archive.Transfer(block.data, block.size);
}
template <typename T>
void load(ByteInputArchive& archive, cereal::BinaryData<T>& block) {
  archive.Transfer(block.data, block.size);
}

template <typename Archive>
void serialize(Archive& archive, Error& error) {
  archive(error.code, error.message);
}

}  // namespace ronde

CEREAL_SETUP_ARCHIVE_TRAITS(ronde::ByteInputArchive, ronde::ByteOutputArchive)

namespace ronde {

template <typename T>
void AppendSerialized(Bytes& output, const T& value) {
  ByteOutputArchive archive(output);
  archive(value);
}

template <typename T>
Bytes Serialize(const T& value) {
  Bytes output;
  AppendSerialized(output, value);
  return output;
}

// Ignores bytes after the value, so a later version can append fields. Enum values are not validated.
template <typename T>
Result<T> Deserialize(ByteView input) {
  T value{};
  try {
    ByteInputArchive archive(input);
    archive(value);
  } catch (const cereal::Exception& exception) {
    return Error{ErrorCode::kDataCorrupted, std::string("deserialization failed: ") + exception.what()};
  }
  return value;
}

}  // namespace ronde
