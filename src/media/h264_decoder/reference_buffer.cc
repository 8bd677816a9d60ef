#include "media/h264_decoder/reference_buffer.h"

#include <fmt/format.h>

#include <algorithm>

namespace ronde::h264 {
namespace {

// Table 7-7.
enum ListModification { kSubtract, kAdd, kLongTerm };

int WrapFrameNum(const SliceHeader& header, int value) {
  return value & ((1 << header.sequence.frame_num_bit_count) - 1);
}

}  // namespace

void ReferenceBuffer::SlideWindow(const SliceHeader& header) {
  if (std::ssize(entries_) < header.sequence.max_reference_count) return;
  const auto oldest = std::ranges::find(entries_, false, &Entry::is_long_term);
  if (oldest != entries_.end()) entries_.erase(oldest);
}

void ReferenceBuffer::StartPicture(const SliceHeader& header) {
  if (header.is_idr) entries_.clear();
  if (entries_.empty() || header.frame_num == previous_frame_num_) return;
  const int missing_count = WrapFrameNum(header, header.frame_num - previous_frame_num_ - 1);
  const PaddedPicture newest = entries_.back().picture;
  for (int age = std::min(missing_count, header.sequence.max_reference_count); age > 0; --age) {
    SlideWindow(header);
    previous_frame_num_ = WrapFrameNum(header, header.frame_num - age);
    if (std::ssize(entries_) < header.sequence.max_reference_count)
      entries_.push_back({newest, false, previous_frame_num_});
  }
}

Result<ReferenceList> ReferenceBuffer::CreateList(const SliceHeader& header) const {
  std::vector<const Entry*> list;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) list.push_back(&*entry);
  std::ranges::stable_sort(list, {},
                           [](const Entry* entry) { return entry->is_long_term ? entry->number : -1; });
  list.resize(std::min<size_t>(list.size(), header.reference_count));
  int frame_num = header.frame_num;
  ptrdiff_t index = 0;
  for (const ReferenceOperation& operation : header.list_modifications) {
    const bool is_long_term = operation.kind == kLongTerm;
    if (!is_long_term)
      frame_num = WrapFrameNum(header, frame_num + (operation.kind == kAdd ? 1 : -1) * (operation.value + 1));
    const int number = is_long_term ? operation.value : frame_num;
    const auto entry = std::ranges::find_if(
        entries_, [&](const Entry& other) { return other.HasNumber(is_long_term, number); });
    if (entry == entries_.end()) {
      return Error{ErrorCode::kDataCorrupted,
                   fmt::format("the H.264 reference picture with number={} is_long_term={} is missing",
                               number, is_long_term)};
    }
    list.erase(std::remove(list.begin() + index, list.end(), &*entry), list.end());
    list.insert(list.begin() + index++, &*entry);
    list.resize(std::min<size_t>(list.size(), header.reference_count));
  }
  ReferenceList references;
  for (const Entry* entry : list) {
    references.pictures[references.count] = entry->picture.planes;
    const auto first = std::ranges::find(entries_, entry->picture.storage,
                                         [](const Entry& other) { return other.picture.storage; });
    references.ids[references.count++] = static_cast<uint8_t>(1 + (first - entries_.begin()));
  }
  return references;
}

void ReferenceBuffer::ApplyOperation(const SliceHeader& header, const ReferenceOperation& operation,
                                     Entry& current) {
  const int kind = operation.kind;
  const int frame_num = WrapFrameNum(header, header.frame_num - operation.value - 1);
  std::erase_if(entries_, [&](const Entry& entry) {
    return kind == kRemoveAll || (kind == kRemoveShortTerm && entry.HasNumber(false, frame_num)) ||
           (kind == kRemoveLongTerm && entry.HasNumber(true, operation.value)) ||
           (kind == kLimitLongTerm && entry.is_long_term && entry.number >= operation.value) ||
           ((kind == kConvert || kind == kMarkCurrent) && entry.HasNumber(true, operation.long_term_index));
  });
  if (kind == kRemoveAll) previous_frame_num_ = current.number = 0;
  if (kind == kMarkCurrent) current = {current.picture, true, operation.long_term_index};
  for (Entry& entry : entries_) {
    if (kind == kConvert && entry.HasNumber(false, frame_num))
      entry = {entry.picture, true, operation.long_term_index};
  }
}

void ReferenceBuffer::FinishPicture(const SliceHeader& header, PaddedPicture picture) {
  if (!header.is_reference) return;
  previous_frame_num_ = header.frame_num;
  Entry current{std::move(picture), header.is_long_term_idr, header.is_long_term_idr ? 0 : header.frame_num};
  if (header.marking_operations) {
    for (const ReferenceOperation& operation : *header.marking_operations)
      ApplyOperation(header, operation, current);
  }
  // After marking operations, only an invalid stream lacks room. libavcodec then also removes a picture.
  SlideWindow(header);
  if (std::ssize(entries_) >= header.sequence.max_reference_count)
    entries_.erase(std::ranges::min_element(entries_, {}, &Entry::number));
  entries_.push_back(std::move(current));
}

}  // namespace ronde::h264
