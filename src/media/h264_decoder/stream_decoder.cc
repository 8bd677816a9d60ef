#include "media/h264_decoder/stream_decoder.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::h264 {
namespace {

// Returns the offset of the first `value` that follows two zeros, or the size of `bytes`.
size_t FindMarker(ByteView bytes, uint8_t value) {
  for (size_t offset = 2; offset < bytes.size(); ++offset) {
    const void* match = std::memchr(&bytes[offset], value, bytes.size() - offset);
    if (match == nullptr) break;
    offset = static_cast<const uint8_t*>(match) - bytes.data();
    if (bytes[offset - 1] == 0 && bytes[offset - 2] == 0) return offset;
  }
  return bytes.size();
}

Error CreateError(std::string message) { return {ErrorCode::kDataCorrupted, std::move(message)}; }

// Such a picture follows all earlier ones, and the order of later ones counts from zero (section 8.2.1).
bool ResetsReferences(const SliceHeader& header) {
  return header.marking_operations &&
         std::ranges::count(*header.marking_operations, kRemoveAll, &ReferenceOperation::kind) > 0;
}

bool HasSameBuffers(const SequenceParameters& first, const SequenceParameters& second) {
  return first.column_count == second.column_count && first.row_count == second.row_count &&
         first.max_reference_count == second.max_reference_count;
}

}  // namespace

ByteView TakeNalUnit(ByteView& stream) {
  stream = stream.subspan(std::min(FindMarker(stream, 1) + 1, stream.size()));
  const size_t marker_offset = FindMarker(stream, 1);
  ByteView unit = stream.first(marker_offset < stream.size() ? marker_offset - 2 : stream.size());
  stream = stream.subspan(unit.size());
  while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);
  return unit;
}

// Section 7.4.1. Leaves out the header.
BitReader StreamDecoder::UnescapeUnit(ByteView unit) {
  unescaped_unit_.resize(std::max(unescaped_unit_.size(), unit.size() + BitReader::kPaddingSize));
  uint8_t* const data = unescaped_unit_.data();
  uint8_t* end = data;
  for (unit = unit.subspan(1); !unit.empty();) {
    const size_t size = FindMarker(unit, 3);
    end = std::copy_n(unit.data(), size, end);
    unit = unit.subspan(std::min(size + 1, unit.size()));
  }
  while (end > data && end[-1] == 0) --end;
  return {data, end > data ? static_cast<size_t>(8 * (end - data) - std::countr_zero(end[-1]) - 1) : 0};
}

Status StreamDecoder::StartPicture(const SliceHeader& header) {
  if (!header.is_idr) {
    if (!first_slice_ || !HasSameBuffers(header.sequence, first_slice_->sequence))
      return CreateError("the H.264 stream has no IDR picture of this size");
    const int bit_count = header.sequence.order_bit_count;
    if (bit_count > 0 && !ResetsReferences(header) &&
        ((header.order_count - first_slice_->order_count) >> (bit_count - 1) & 1) != 0) {
      return CreateError(fmt::format("H.264 pic_order_cnt_lsb={} precedes that of the previous picture, {}",
                                     header.order_count, first_slice_->order_count));
    }
  }
  references_.StartPicture(header);
  Result<PaddedPicture> picture = allocate_picture_(header.sequence);
  if (!picture) return picture.GetError();
  picture_ = *std::move(picture);
  first_slice_ = header;
  if (ResetsReferences(header)) first_slice_->order_count = 0;
  slice_decoder_.StartPicture(header.sequence, picture_.planes);
  return kOk;
}

Status StreamDecoder::DecodeSlice(ByteView unit, Output& output) {
  // A few bytes can repeat a whole picture, so more of them would leave a frame's time without a bound.
  if (output.picture.storage) return CreateError("the H.264 frame has more than one picture");
  BitReader reader = UnescapeUnit(unit);
  const Result<SliceHeader> header = ParseSliceHeader(reader, GetNalUnitType(unit) == NalUnitType::kIdrSlice,
                                                      (unit[0] & 0x60) != 0, parameter_sets_);
  if (!header) return header.GetError();
  const int expected_index = picture_.storage ? slice_decoder_.GetNextIndex() : 0;
  if (header->first_macroblock != expected_index)
    return CreateError(
        fmt::format("H.264 first_mb_in_slice={} is not {}", header->first_macroblock, expected_index));
  if (Status status = picture_.storage ? kOk : StartPicture(*header); !status) return status;
  const Result<ReferenceList> list = references_.CreateList(*header);
  if (!list) return list.GetError();
  if (!slice_decoder_.DecodeSlice(*header, *list, reader))
    return CreateError(
        fmt::format("the H.264 macroblock with index={} is invalid", slice_decoder_.GetNextIndex()));
  const SequenceParameters& sequence = first_slice_->sequence;
  if (slice_decoder_.GetNextIndex() < sequence.column_count * sequence.row_count) return kOk;
  output = {std::exchange(picture_, {}), sequence};
  references_.FinishPicture(*first_slice_, output.picture);
  return kOk;
}

Status StreamDecoder::DecodeUnit(ByteView unit, Output& output) {
  switch (GetNalUnitType(unit)) {
    case NalUnitType::kSequenceParameters:
      return ParseSequenceParameters(UnescapeUnit(unit), parameter_sets_);
    case NalUnitType::kPictureParameters:
      return ParsePictureParameters(UnescapeUnit(unit), parameter_sets_);
    case NalUnitType::kSlice:
    case NalUnitType::kIdrSlice:
      return DecodeSlice(unit, output);
  }
  return kOk;
}

Result<StreamDecoder::Output> StreamDecoder::DecodeAccessUnit(ByteView payload) {
  Output output;
  Status status = FindMarker(payload, 1) < payload.size() ? Status(kOk)
                                                          : CreateError("the H.264 frame has no start code");
  while (status && !payload.empty()) status = DecodeUnit(TakeNalUnit(payload), output);
  if (status && picture_.storage)
    status = CreateError(
        fmt::format("the H.264 frame ends at macroblock index={}", slice_decoder_.GetNextIndex()));
  if (status) return output;
  picture_ = {};
  first_slice_.reset();
  return status.GetError();
}

}  // namespace ronde::h264
