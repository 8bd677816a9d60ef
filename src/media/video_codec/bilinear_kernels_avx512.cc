#include <immintrin.h>

#include "media/video_codec/bilinear_kernels.h"

namespace ronde {
namespace {

// Returns the rounded, weighted mean of each pair of bytes.
__m512i BlendPairs(__m512i pairs, __m512i weights) {
  return _mm512_mulhrs_epi16(_mm512_maddubs_epi16(pairs, weights), _mm512_set1_epi16(32768 / kBilinearScale));
}

}  // namespace

void BlendRowsAndColumns(const uint8_t* top, const uint8_t* bottom, int bottom_weight,
                         const WideColumnGroup* groups, size_t group_count, uint8_t* output) {
  const __m512i weights =
      _mm512_set1_epi16(static_cast<int16_t>(bottom_weight * 256 + kBilinearScale - bottom_weight));
  for (const WideColumnGroup* group = groups; group != groups + group_count; ++group) {
    const __m512i first = _mm512_maskz_loadu_epi8(group->window_mask, top + group->window_offset);
    const __m512i second = _mm512_maskz_loadu_epi8(group->window_mask, bottom + group->window_offset);
    const __m512i window = _mm512_packus_epi16(BlendPairs(_mm512_unpacklo_epi8(first, second), weights),
                                               BlendPairs(_mm512_unpackhi_epi8(first, second), weights));
    // The unmasked forms read an uninitialized value, of which GCC 12 warns.
    const __m512i pairs =
        _mm512_maskz_permutexvar_epi8(~__mmask64{}, _mm512_load_si512(group->positions), window);
    _mm256_storeu_si256(
        reinterpret_cast<__m256i*>(output + group->output_offset),
        _mm512_maskz_cvtepi16_epi8(~__mmask32{}, BlendPairs(pairs, _mm512_load_si512(group->weights))));
  }
}

}  // namespace ronde
