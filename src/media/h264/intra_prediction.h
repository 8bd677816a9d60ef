#pragma once

#include "media/h264/macroblock.h"

namespace ronde::h264 {

// The unfiltered macroblocks next to one. `luma` is null for those that are not in its slice.
struct IntraNeighbours {
  PlanePointers left;
  PlanePointers top;
  PlanePointers top_left;
};

// The values of Intra16x16PredMode and intra_chroma_pred_mode.
struct IntraModes {
  int luma = 0;
  int chroma = 0;
};

// Both write the best prediction of `source` (sections 8.3.3 and 8.3.4) and set its mode. The first returns
// the SATD.
int PredictIntraLuma(const MacroblockSamples& source, const IntraNeighbours& neighbours, IntraModes& modes,
                     MacroblockSamples& prediction);
void PredictIntraChroma(const MacroblockSamples& source, const IntraNeighbours& neighbours, IntraModes& modes,
                        MacroblockSamples& prediction);
// The DC prediction of all planes, which needs no residual to be plausible and has the shortest codes.
IntraModes PredictIntraDc(const IntraNeighbours& neighbours, MacroblockSamples& prediction);

}  // namespace ronde::h264
