#pragma once

#include <vector>

#include "media/h264/change_detector.h"
#include "media/h264/motion_search.h"
#include "media/h264/reference_picture.h"
#include "media/h264/slice_writer.h"

namespace ronde::h264 {

// How much work and how many bits a macroblock gets.
enum class Effort : uint8_t {
  kFull,
  kStatic,   // It equals the reference picture closely enough.
  kDcOnly,   // The frame has too few bits for the coarsest quantizer.
  kMinimal,  // The frame has no bits left.
};

struct MacroblockTask {
  int column = 0;
  int row = 0;
  PlanePointers source;
  int qp = 0;
  Effort effort = Effort::kFull;
  bool is_keyframe = false;
  // The index of the slice's first macroblock.
  int slice_start = 0;
};

// Chooses the mode of each macroblock of a picture, writes it, and keeps what a decoder makes of it.
class MacroblockEncoder {
 public:
  MacroblockEncoder(int column_count, int row_count, SliceWriter& writer, ChangeDetector& change_detector);

  const PlanePointers& GetReference() const { return reference_.GetPlanes(); }
  // Takes the macroblocks in order. Once the writer has been restored, the last one can be encoded again.
  void EncodeMacroblock(const MacroblockTask& task);
  // The fast path for a static macroblock, which reads only the position and the slice of `task`. Returns
  // false, and does nothing, if skipping would move it.
  bool SkipStaticMacroblock(const MacroblockTask& task);
  // Call after the last macroblock of each row.
  void FinishRow(int row);

 private:
  // A row enters the reference picture once no vector can reach it.
  static constexpr int kPendingRowCount = ReferencePicture::kBorderCount + 1;

  // The indexes of the neighbours in the slice, or -1.
  struct Neighbours {
    int left = -1;
    int top = -1;
    int top_left = -1;
    int top_right = -1;
  };

  Neighbours FindNeighbours() const;
  MotionVector PredictMotion() const;
  MotionVector PredictSkipMotion() const;
  IntraNeighbours GetIntraNeighbours();
  MacroblockSamples& GetSamples(int column, int row) {
    return samples_[row % kPendingRowCount * column_count_ + column];
  }
  MacroblockSamples& GetSamples() { return GetSamples(task_->column, task_->row); }

  void EncodeKeyframeMacroblock();
  void EncodeInterMacroblock();
  void EncodeIntraResidual(IntraModes modes, const IntraNeighbours& neighbours);
  void SkipMacroblock(MotionVector motion);
  void WriteMacroblock(MotionVector motion);

  const int column_count_;
  const int row_count_;
  SliceWriter& writer_;
  ChangeDetector& change_detector_;
  ReferencePicture reference_;
  // Those from the current macroblock on are still of the previous picture.
  std::vector<MacroblockInfo> infos_;
  std::vector<LevelCounts> level_counts_;
  // The unfiltered samples of the pending rows. Only those of changed macroblocks are valid.
  std::vector<MacroblockSamples> samples_;

  // Of the current macroblock.
  const MacroblockTask* task_ = nullptr;
  int index_ = 0;
  Neighbours neighbours_;
  MacroblockSamples source_{};
  CodedMacroblock coded_;
};

}  // namespace ronde::h264
