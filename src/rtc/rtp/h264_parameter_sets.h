#pragma once

#include <map>
#include <optional>

#include "rtc/rtp/h264_syntax.h"

namespace ronde {

// The parameter sets of one stream by ID, however they arrived: with a picture, on their own, or out of band.
class H264ParameterSets {
 public:
  // Stores an SPS or PPS. Returns false if it is malformed or too large.
  bool AddUnit(ByteView unit);
  // Returns `picture_set_id` if that PPS is known, and else the newest one's. The header of a slice that its
  // sender has encrypted names none.
  int ResolvePictureSet(int picture_set_id) const {
    return picture_sets_.contains(picture_set_id) ? picture_set_id : newest_picture_set_id_;
  }
  // Returns null if the PPS or its SPS is unknown.
  const H264SequenceParameters* FindSequence(int picture_set_id) const;
  // `FindSequence` must have found the PPS.
  const H264PictureParameters& GetPictureParameters(int picture_set_id) const {
    return picture_sets_.at(picture_set_id).parameters;
  }
  // Returns, in Annex B format, the sets that a picture with this PPS must be preceded by, if any of them is
  // not among the sets that were added since the last call. A keyframe needs its SPS and all PPSs of that;
  // another picture needs those that no picture has carried yet. `FindSequence` must have found the PPS.
  Bytes TakeMissingSets(int picture_set_id, bool is_keyframe);
  // For an access unit without a picture, which is not passed on.
  void DeferAddedSets();

 private:
  enum class Delivery : uint8_t { kDeferred, kInCurrentPicture, kDelivered };
  template <typename Parameters>
  struct Entry {
    Parameters parameters;
    Bytes unit;
    Delivery delivery = Delivery::kInCurrentPicture;
  };

  std::map<int, Entry<H264SequenceParameters>> sequence_sets_;
  std::map<int, Entry<H264PictureParameters>> picture_sets_;
  int newest_picture_set_id_ = 0;
  bool has_undelivered_sets_ = false;
};

}  // namespace ronde
