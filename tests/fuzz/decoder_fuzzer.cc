// Streams for Ronde's own video decoders: VP8 in an IVF file, or H.264 in Annex B format with access unit
// delimiters. Two decoders, with different instruction sets and different bytes in their uninitialized
// memory, must give the same images. Otherwise an image depends on padding, or on another stream's samples.

#include <cstring>

#include "fuzz_input.h"
#include "media/h264_decoder/stream_decoder.h"
#include "media/video_codec/decoded_picture.h"
#include "media/video_codec/image_decoder.h"

namespace ronde {
namespace {

// These bound the time of one input.
constexpr int kMaxMacroblockCount = 600;
constexpr size_t kMaxFrameCount = 40;

// While it is set, each allocation of this thread is filled with it.
thread_local std::optional<uint8_t> poison_byte;

// Gives each picture a new allocation, so that no sample has a value from an earlier picture.
class SmallH264Decoder : public ImageDecoder {
 public:
  explicit SmallH264Decoder(InstructionSet instruction_set)
      : decoder_(instruction_set, [this](const h264::SequenceParameters& sequence) -> Result<PaddedPicture> {
          if (sequence.column_count * sequence.row_count > kMaxMacroblockCount)
            return Error{ErrorCode::kResourceExhausted, "the picture exceeds kMaxMacroblockCount"};
          ImagePool pool;
          return AcquirePicture(pool, GetBudget(), sequence.column_count, sequence.row_count);
        }) {}

 protected:
  Result<ImagePointer> DecodePayload(ByteView payload) override {
    const Result<h264::StreamDecoder::Output> output = decoder_.DecodeAccessUnit(payload);
    if (!output) return output.GetError();
    return output->picture.storage ? CreateImage(output->picture, output->sequence.visible_area) : nullptr;
  }

 private:
  h264::StreamDecoder decoder_;
};

bool IsLargeVp8Keyframe(ByteView frame) {
  if (frame.size() < 10 || (frame[0] & 1) != 0) return false;
  const auto count_macroblocks = [&](size_t offset) {
    return ((boost::endian::load_little_u16(&frame[offset]) & 0x3fff) + 15) / 16;
  };
  return count_macroblocks(6) * count_macroblocks(8) > kMaxMacroblockCount;
}

// IVF has a header of 32 bytes, and one of 12 bytes per frame that starts with the frame's size. Each frame
// gets its own allocation, so that the sanitizer detects a read past it.
std::vector<Bytes> SplitVp8Frames(ByteView input) {
  std::vector<Bytes> frames;
  for (size_t offset = 32; offset + 12 <= input.size() && frames.size() < kMaxFrameCount;) {
    const size_t size =
        std::min<size_t>(boost::endian::load_little_u16(&input[offset]), input.size() - offset - 12);
    const ByteView frame = input.subspan(offset + 12, size);
    if (!IsLargeVp8Keyframe(frame)) frames.emplace_back(frame.begin(), frame.end());
    offset += 12 + size;
  }
  return frames;
}

std::vector<Bytes> SplitH264Frames(ByteView input) {
  constexpr std::string_view kDelimiter("\0\0\1\x09", 4);
  std::vector<Bytes> frames;
  while (!input.empty() && frames.size() < kMaxFrameCount) {
    const ByteView frame = input.first(std::min(AsText(input).find(kDelimiter, 2), input.size()));
    frames.emplace_back(frame.begin(), frame.end());
    input = input.subspan(frame.size());
  }
  return frames;
}

Result<ImagePointer> DecodeWithPoison(ImageDecoder& decoder, ByteView frame, uint8_t value) {
  poison_byte = value;
  Result<ImagePointer> image = decoder.DecodeFrame(frame);
  poison_byte.reset();
  return image;
}

void CheckEquality(const ImageView& first, const ImageView& second) {
  RONDE_CHECK(first.width == second.width && first.height == second.height);
  for (const int plane : {0, 1, 2}) {
    const int shift = plane == 0 ? 0 : 1;
    for (int y = 0; y < (first.height + shift) >> shift; ++y) {
      RONDE_CHECK(std::memcmp(first.planes[plane] + y * first.strides[plane],
                              second.planes[plane] + y * second.strides[plane],
                              (first.width + shift) >> shift) == 0);
    }
  }
}

}  // namespace

void RunFuzzInput(ByteView input) {
  if (DetectInstructionSet() == InstructionSet::kBaseline) return;
  const bool is_vp8 = AsText(input).starts_with("DKIF");
  const auto create_decoder = [is_vp8](InstructionSet instruction_set) -> std::unique_ptr<ImageDecoder> {
    return is_vp8 ? CreateVp8Decoder(instruction_set) : std::make_unique<SmallH264Decoder>(instruction_set);
  };
  const std::array decoders = {create_decoder(InstructionSet::kAvx2), create_decoder(DetectInstructionSet())};
  for (const Bytes& frame : is_vp8 ? SplitVp8Frames(input) : SplitH264Frames(input)) {
    const Result<ImagePointer> first = DecodeWithPoison(*decoders[0], frame, 0x35);
    const Result<ImagePointer> second = DecodeWithPoison(*decoders[1], frame, 0xca);
    RONDE_CHECK(!first == !second);
    if (!first) continue;
    RONDE_CHECK(!*first == !*second);
    if (*first) CheckEquality((*first)->GetView(), (*second)->GetView());
  }
}

}  // namespace ronde

// AddressSanitizer calls it after each allocation.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" void __sanitizer_malloc_hook(const volatile void* address, size_t size) {
  if (ronde::poison_byte) std::memset(const_cast<void*>(address), *ronde::poison_byte, size);
}
