#include "simulator/media_sample.h"

#include "loadgen/media_selection.h"

namespace ronde {

MediaSample SelectMediaSample(double media_share, RunHistory& history) {
  MediaSample sample;
  for (const size_t call_index : RemoveMediaOutsideSample(media_share, history))
    sample.calls_without_media.insert(history.plan.calls[call_index].call_id);
  return sample;
}

}  // namespace ronde
