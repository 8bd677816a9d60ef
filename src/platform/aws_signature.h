#pragma once

#include <map>
#include <string>
#include <string_view>

namespace ronde {

struct S3SignatureInput {
  std::string_view method;
  std::string_view path;   // Percent-encoded.
  std::string_view query;  // Canonical: sorted, percent-encoded, and with '=' after each name.
  // By lowercase name. It has "host", "x-amz-content-sha256" and "x-amz-date".
  std::map<std::string, std::string> headers;
  std::string_view region;
  std::string_view access_key_id;
  std::string_view secret_access_key;
};

// Returns the value of the Authorization header (AWS Signature Version 4). libcurl 7 can sign only for the
// local clock's time: it sends a given X-Amz-Date header twice.
std::string SignS3Request(const S3SignatureInput& input);

}  // namespace ronde
