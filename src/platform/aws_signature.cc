#include "platform/aws_signature.h"

#include <fmt/format.h>

#include <ranges>

#include "base/crypto/hmac.h"
#include "base/crypto/sha256.h"

namespace ronde {

std::string SignS3Request(const S3SignatureInput& input) {
  constexpr size_t kDateSize = 8;
  const std::string_view time = input.headers.at("x-amz-date");
  std::string header_lines;
  for (const auto& [name, value] : input.headers) header_lines += fmt::format("{}:{}\n", name, value);
  const std::string header_names = fmt::to_string(fmt::join(std::views::keys(input.headers), ";"));
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", input.method, input.path, input.query, header_lines, header_names,
                  input.headers.at("x-amz-content-sha256"));

  const std::array<std::string_view, 4> scope_fields = {time.substr(0, kDateSize), input.region, "s3",
                                                        "aws4_request"};
  std::string key = fmt::format("AWS4{}", input.secret_access_key);
  for (const std::string_view field : scope_fields)
    key = std::string(AsText(ComputeHmacSha256(AsBytes(key), AsBytes(field))));
  const std::string scope = fmt::to_string(fmt::join(scope_fields, "/"));
  const std::string signed_text =
      fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope, ComputeSha256(AsBytes(canonical_request)));
  return fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={:02x}",
                     input.access_key_id, scope, header_names,
                     fmt::join(ComputeHmacSha256(AsBytes(key), AsBytes(signed_text)), ""));
}

}  // namespace ronde
