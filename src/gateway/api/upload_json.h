#pragma once

#include "gateway/api/json_conversion.h"
#include "recording/model/recording_types.h"

namespace ronde {

// The field "upload" of a recording, and of the webhook "recording.uploaded".
inline boost::json::value ToUploadJson(const std::optional<UploadedCopy>& copy) {
  if (!copy) return nullptr;
  return {{"location", copy->location + std::string(UploadedCopy::kVideoName)},
          {"manifest_location", copy->location + std::string(UploadedCopy::kManifestName)},
          {"uploaded_at_us", ToMicroseconds(copy->time)},
          {"byte_count", copy->byte_count},
          {"sha256", copy->sha256},
          {"duration_us", copy->duration.count()},
          {"lost_us", copy->lost_duration.count()},
          {"lost_segment_count", copy->lost_segment_count}};
}

}  // namespace ronde
