#pragma once

// mediasoup calls the API of libsrtp 3, which has no release. This header provides those calls with
// libsrtp 2, at the cost of one more copy of each sent packet.

#define srtp_policy_t LegacyPolicy
#include_next <srtp.h>
#undef srtp_policy_t

#include <algorithm>
#include <vector>

#define srtp_err_status_buffer_small srtp_err_status_t(srtp_err_status_pkt_idx_adv + 1)
#define srtp_err_status_cryptex_err srtp_err_status_t(srtp_err_status_pkt_idx_adv + 2)

struct OwningPolicy : LegacyPolicy {
  std::vector<uint8_t> key_material;
};
using srtp_policy_t = OwningPolicy*;

#define ASSIGN_AND_SUCCEED(field, value) ((field) = (value), srtp_err_status_ok)
#define srtp_policy_create(output) ASSIGN_AND_SUCCEED(*(output), new OwningPolicy())
#define srtp_policy_destroy(policy) delete (policy)
#define srtp_policy_set_ssrc(policy, value) ASSIGN_AND_SUCCEED((policy)->ssrc, value)
#define srtp_policy_set_allow_repeat_tx(policy, value) ASSIGN_AND_SUCCEED((policy)->allow_repeat_tx, value)
#define srtp_policy_set_window_size(policy, value) ASSIGN_AND_SUCCEED((policy)->window_size, value)
#define srtp_get_protect_trailer_length(session, mki_index, output) \
  ASSIGN_AND_SUCCEED(*(output), SRTP_MAX_TAG_LEN)
#define srtp_stream_remove srtp_remove_stream

inline srtp_err_status_t srtp_policy_set_profile(OwningPolicy* policy, srtp_profile_t profile) {
  return std::max(srtp_crypto_policy_set_from_profile_for_rtp(&policy->rtp, profile),
                  srtp_crypto_policy_set_from_profile_for_rtcp(&policy->rtcp, profile));
}

// mediasoup passes no master key identifier.
inline srtp_err_status_t srtp_policy_add_key(OwningPolicy* policy, const uint8_t* key, size_t key_size,
                                             const uint8_t* salt, size_t salt_size, std::nullptr_t, size_t) {
  policy->key_material.assign(key, key + key_size);
  policy->key_material.insert(policy->key_material.end(), salt, salt + salt_size);
  return ASSIGN_AND_SUCCEED(policy->key, policy->key_material.data());
}

#define DEFINE_OUT_OF_PLACE_OVERLOAD(function)                                               \
  inline srtp_err_status_t function(srtp_t session, const uint8_t* input, size_t input_size, \
                                    uint8_t* output, size_t* output_size, size_t = 0) {      \
    if (output != input) std::copy_n(input, input_size, output);                             \
    int size = static_cast<int>(input_size);                                                 \
    const srtp_err_status_t status = function(session, output, &size);                       \
    *output_size = size;                                                                     \
    return status;                                                                           \
  }
DEFINE_OUT_OF_PLACE_OVERLOAD(srtp_protect)
DEFINE_OUT_OF_PLACE_OVERLOAD(srtp_unprotect)
DEFINE_OUT_OF_PLACE_OVERLOAD(srtp_protect_rtcp)
DEFINE_OUT_OF_PLACE_OVERLOAD(srtp_unprotect_rtcp)
