#include "base/auth/base64.h"
#include "base/auth/tokens.h"
#include "base/crypto/hmac.h"
#include "fuzz_input.h"

namespace ronde {

void RunFuzzInput(ByteView input) {
  constexpr std::string_view kTokenKey = "key";
  RONDE_CHECK(!VerifyJoinToken(AsText(input), kTokenKey, {}) &&
              !VerifyResumeToken(AsText(input), kTokenKey, {}));

  // The same bytes as the claims of a token with a valid signature.
  std::string token = EncodeBase64Url(R"({"alg":"HS256"})") + "." + EncodeBase64Url(AsText(input));
  token += "." + EncodeBase64Url(AsText(ComputeHmacSha256(AsBytes(kTokenKey), AsBytes(token))));
  if (const Result<JoinClaims> claims = VerifyJoinToken(token, kTokenKey, {}))
    RONDE_CHECK(ValidateJoinClaims(*claims));
}

}  // namespace ronde
