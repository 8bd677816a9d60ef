#pragma once

#include <array>

#include "media/h264_decoder/headers.h"
#include "media/simd/padded_picture.h"

namespace ronde::h264 {

// The pictures that the reference indexes of a slice name. `ids` are equal for the same picture, and not
// zero.
struct ReferenceList {
  int count = 0;
  std::array<PlanePointers, kMaxReferenceCount> pictures;
  alignas(16) std::array<uint8_t, kMaxReferenceCount> ids{};
};

// Sections 8.2.4 and 8.2.5.
class ReferenceBuffer {
 public:
  // Call with the first slice of each picture. The frames of a gap in frame_num repeat the newest reference.
  void StartPicture(const SliceHeader& header);
  Result<ReferenceList> CreateList(const SliceHeader& header) const;
  void FinishPicture(const SliceHeader& header, PaddedPicture picture);

 private:
  struct Entry {
    PaddedPicture picture;
    bool is_long_term = false;
    // The frame_num, or the long-term index.
    int number = 0;

    bool HasNumber(bool is_long, int other_number) const {
      return is_long_term == is_long && number == other_number;
    }
  };

  // Makes room for one entry.
  void SlideWindow(const SliceHeader& header);
  void ApplyOperation(const SliceHeader& header, const ReferenceOperation& operation, Entry& current);

  // The short-term ones are in the order of decoding.
  std::vector<Entry> entries_;
  int previous_frame_num_ = 0;
};

}  // namespace ronde::h264
