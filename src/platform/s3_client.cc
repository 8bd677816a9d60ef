#include "platform/s3_client.h"

#include <curl/curl.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <sstream>

#include "base/auth/base64.h"
#include "base/crypto/sha256.h"
#include "platform/aws_signature.h"

namespace ronde {
namespace {

using Xml = boost::property_tree::ptree;

// Two uploads, and the reads of viewers.
constexpr int kThreadCount = 12;
constexpr int kNiceness = 19;
constexpr size_t kMaxPendingCount = 256;
// Above the size of any object that is read in one request.
constexpr size_t kMaxResponseSize = 256 << 20;
// NOLINTBEGIN(google-runtime-int): libcurl's options are of type long.
using CurlLong = long;
// NOLINTEND(google-runtime-int)
constexpr CurlLong kConnectTimeoutSeconds = 5;
// See S3Config::stall_timeout.
constexpr CurlLong kMinBytesPerSecond = 4096;
constexpr CurlLong kSlowRequestTimeoutSeconds = 900;
// Ends a slow request whose connection is dead.
constexpr CurlLong kKeepaliveIntervalSeconds = 10;
// A refusal with a larger difference of the clocks is attributed to it. Amazon S3 allows 15 minutes.
constexpr std::chrono::seconds kMaxClockError = 1min;
constexpr int kOkStatus = 200;
constexpr int kNotFoundStatus = 404;
constexpr int kRangeNotSatisfiable = 416;
// The region of a bucket that names none.
constexpr const char* kDefaultRegion = "us-east-1";
constexpr size_t kMaxRegionSize = 256;

// A region becomes part of a request header.
bool IsValidRegion(std::string_view region) {
  return !region.empty() && region.size() <= kMaxRegionSize &&
         std::ranges::all_of(region, boost::urls::unreserved_chars);
}

size_t AppendToBody(char* data, size_t size, size_t count, void* body) {
  Bytes& bytes = *static_cast<Bytes*>(body);
  if (bytes.size() + size * count > kMaxResponseSize) return 0;
  AppendBytes(bytes, AsBytes(std::string_view(data, size * count)));
  return size * count;
}

int CheckStopFlag(void* is_stopping, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *static_cast<std::atomic<bool>*>(is_stopping) ? 1 : 0;
}

// Returns an empty tree for anything but XML.
Xml ParseXml(ByteView text) try {
  std::istringstream stream{std::string(AsText(text))};
  Xml tree;
  boost::property_tree::read_xml(stream, tree);
  return tree;
} catch (const boost::property_tree::ptree_error&) {
  return {};
}

std::string ComputeContentMd5(ByteView data) {
  std::array<uint8_t, 16> digest{};
  RONDE_CHECK(EVP_Digest(data.data(), data.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1);
  return EncodeBase64(AsText(digest));
}

// Returns the canonical form of a signature.
std::string FormatQuery(const std::map<std::string, std::string>& query) {
  std::string text;
  for (const auto& [name, value] : query)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name,
                        boost::urls::encode(value, boost::urls::unreserved_chars));
  return text;
}

template <typename T>
Status ToStatus(const Result<T>& result) {
  return result ? Status(kOk) : result.GetError();
}

template <typename T>
Status IgnoreAbsence(const Result<T>& result) {
  return result || result.GetError().code == ErrorCode::kNotFound ? Status(kOk) : result.GetError();
}

}  // namespace

S3Client::S3Client(EventLoop& loop, S3Config config)
    : loop_(loop), config_(std::move(config)), threads_(kThreadCount, "ronde-s3", kNiceness) {
  RONDE_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

template <typename T, typename Operation>
void S3Client::RunOperation(Callback<T> callback, Operation operation) {
  if (pending_count_ >= kMaxPendingCount) {
    return loop_.PostTask(guard_.Bind([callback = std::move(callback)] {
      callback(Error{ErrorCode::kUnavailable,
                     fmt::format("{} requests are waiting for the object store", kMaxPendingCount)});
    }));
  }
  ++pending_count_;
  Callback<T> finish = guard_.Bind([this, callback = std::move(callback)](Result<T> result) {
    --pending_count_;
    callback(std::move(result));
  });
  threads_.PostTask([this, operation = std::move(operation), finish = std::move(finish)]() mutable {
    // The callback moves to the loop's thread, so that its captures are destroyed there.
    loop_.PostTask([finish = std::move(finish), result = Result<T>(operation())]() mutable {
      finish(std::move(result));
    });
  });
}

Result<S3Client::Response> S3Client::SendRequest(const Request& request) {
  // One for the region, and one for the clock.
  constexpr int kMaxCorrectionCount = 2;
  std::unique_lock lock(signing_mutex_);
  SigningState used = signing_;
  lock.unlock();
  SigningState corrected = used;
  Result<Response> response = SendSignedRequest(request, corrected);
  for (int count = 0; count < kMaxCorrectionCount && corrected != used; ++count) {
    used = corrected;
    // Unlike the region, the store's time is no guess.
    lock.lock();
    signing_.clock_offset = used.clock_offset;
    lock.unlock();
    Result<Response> repetition = SendSignedRequest(request, corrected);
    if (!repetition && repetition.GetError().code != ErrorCode::kNotFound) continue;
    lock.lock();
    signing_ = used;
    return repetition;
  }
  return response;
}

std::map<std::string, std::string> S3Client::CreateHeaders(const Request& request,
                                                           const SigningState& signing) const {
  const std::string location = GetLocation(request.key);
  const std::string query = FormatQuery(request.query);
  const boost::urls::url_view url = boost::urls::parse_uri(location).value();
  std::map<std::string, std::string> headers = request.headers;
  headers["host"] = url.encoded_host_and_port();
  headers["x-amz-date"] =
      fmt::format("{:%Y%m%dT%H%M%SZ}", fmt::gmtime(std::time(nullptr) + signing.clock_offset.count()));
  // The store rejects a body that does not have the signed hash.
  headers["x-amz-content-sha256"] = ComputeSha256(request.body);
  // A bucket with Object Lock refuses data without it.
  if (request.method == std::string_view("PUT")) headers["content-md5"] = ComputeContentMd5(request.body);
  // A proxy may remove or change Range.
  std::map<std::string, std::string> signed_headers = headers;
  signed_headers.erase("range");
  headers["authorization"] =
      SignS3Request({request.method, url.encoded_path(), query, std::move(signed_headers), signing.region,
                     config_.access_key_id, config_.secret_access_key});
  return headers;
}

Result<S3Client::Response> S3Client::SendSignedRequest(const Request& request, SigningState& signing) {
  const std::string url =
      GetLocation(request.key) + (request.query.empty() ? "" : "?") + FormatQuery(request.query);
  const auto make_error = [&](ErrorCode code, std::string_view cause) {
    return Error{code, fmt::format("{} {}: {}", request.method, GetLocation(request.key), cause)};
  };
  if (is_stopping_) return make_error(ErrorCode::kUnavailable, "the node is stopping");
  if (!boost::urls::parse_uri(url)) return make_error(ErrorCode::kUnavailable, "the URL is invalid");
  thread_local const std::unique_ptr<CURL, void (*)(CURL*)> connection(curl_easy_init(), curl_easy_cleanup);
  CURL* handle = connection.get();
  RONDE_CHECK(handle != nullptr);
  curl_easy_reset(handle);
  curl_slist* headers = nullptr;
  for (const auto& [name, value] : CreateHeaders(request, signing))
    headers = curl_slist_append(headers, fmt::format("{}: {}", name, value).c_str());
  Response response;
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  if (request.method[0] == 'P') {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : AsText(request.body).data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  }
  if (!config_.authority_file.empty())
    curl_easy_setopt(handle, CURLOPT_CAINFO, config_.authority_file.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "ronde");
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  if (request.is_slow) {
    curl_easy_setopt(handle, CURLOPT_TIMEOUT, kSlowRequestTimeoutSeconds);
  } else {
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, static_cast<CurlLong>(config_.stall_timeout.count()));
  }
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPALIVE, 1L);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  curl_easy_setopt(handle, CURLOPT_TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendToBody);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, CheckStopFlag);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &is_stopping_);
  const CURLcode result = curl_easy_perform(handle);
  curl_slist_free_all(headers);
  if (result != CURLE_OK) return make_error(ErrorCode::kUnavailable, curl_easy_strerror(result));

  CurlLong status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  response.status = static_cast<int>(status);
  const auto get_header = [&](const char* name) -> std::string {
    curl_header* header = nullptr;
    return curl_easy_header(handle, name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK ? header->value : "";
  };
  response.entity_tag = get_header("ETag");
  response.content_range = get_header("Content-Range");
  for (const std::string& value : {get_header("x-amz-delete-marker"), get_header("x-amz-version-id")})
    response.is_versioned |= !value.empty() && value != "false" && value != "null";
  // The completion of an upload can fail with status 200.
  const Xml error =
      status / 100 == 2 && request.method != std::string_view("POST") ? Xml() : ParseXml(response.body);
  const std::string code = error.get("Error.Code", "");
  if ((status / 100 == 2 && code.empty()) || status == kRangeNotSatisfiable) return response;
  if (code == "AuthorizationHeaderMalformed" || code == "InvalidRegion") {
    std::string expected_region = get_header("x-amz-bucket-region");
    if (expected_region.empty()) expected_region = error.get("Error.Region", kDefaultRegion);
    if (IsValidRegion(expected_region)) signing.region = std::move(expected_region);
  }
  // The stores use different codes for an expired signature.
  if (const std::time_t store_time = curl_getdate(get_header("Date").c_str(), nullptr);
      status / 100 == 4 && status != kNotFoundStatus && store_time > 0) {
    const std::chrono::seconds offset(store_time - std::time(nullptr));
    if (std::chrono::abs(offset - signing.clock_offset) > kMaxClockError) signing.clock_offset = offset;
  }
  return make_error(
      code == "NoSuchKey" || code == "NoSuchUpload" ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
      fmt::format("status={} code={:?} message={:?}", status, code, error.get("Error.Message", "")));
}

void S3Client::PutObject(std::string key, std::string content_type, Bytes data,
                         Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this, data = std::move(data)] {
    return ToStatus(SendRequest({"PUT", key, {}, {{"content-type", content_type}}, data}));
  });
}

void S3Client::ReadObject(std::string key, uint64_t offset, size_t size, Callback<Bytes> callback) {
  RunOperation(std::move(callback), [=, this]() -> Result<Bytes> {
    Result<Response> response =
        SendRequest({"GET", key, {}, {{"range", fmt::format("bytes={}-{}", offset, offset + size - 1)}}});
    if (!response) return response.GetError();
    Bytes& body = response->body;
    if (response->status == kRangeNotSatisfiable) return Bytes();
    // A server or proxy may ignore the range, and send the whole object (RFC 9110, section 14.2).
    if (response->status == kOkStatus && response->content_range.empty()) {
      const ByteView rest = ByteView(body).subspan(std::min<uint64_t>(offset, body.size()));
      return Bytes(rest.begin(), rest.begin() + std::min(size, rest.size()));
    }
    // A part may be shorter than the request only at the end of the object.
    const uint64_t end = offset + body.size();
    const std::string range = fmt::format("bytes {}-{}/", offset, end - 1);
    if (body.size() == size
            ? boost::istarts_with(response->content_range, range)
            : body.size() < size && boost::iequals(response->content_range, range + std::to_string(end)))
      return std::move(body);
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("GET {}: offset={} size={} was answered with status={} Content-Range={:?} and {} bytes",
                    GetLocation(key), offset, size, response->status, response->content_range, body.size())};
  });
}

void S3Client::DeleteObject(std::string key, Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    // With versioning, this request only adds a delete marker.
    const Result<Response> response = SendRequest({"DELETE", key});
    if (!response || !response->is_versioned) return IgnoreAbsence(response);
    return DeleteVersions(key);
  });
}

Status S3Client::DeleteVersions(const std::string& key) {
  const Result<Response> listing = SendRequest({"GET", "", {{"prefix", key}, {"versions", ""}}});
  if (!listing) return listing.GetError();
  const Xml versions = ParseXml(listing->body).get_child("ListVersionsResult", Xml());
  // The markers hide the versions until those are gone.
  for (const char* element : {"Version", "DeleteMarker"}) {
    for (const auto& [name, version] : versions) {
      if (name != element || version.get("Key", "") != key) continue;
      Status status =
          IgnoreAbsence(SendRequest({"DELETE", key, {{"versionId", version.get("VersionId", "")}}}));
      if (!status) return status;
    }
  }
  if (versions.get("IsTruncated", "") == "false") return kOk;
  return Error{ErrorCode::kUnavailable,
               fmt::format("the listing of the versions of {} is incomplete", GetLocation(key))};
}

ObjectStore& S3Client::OpenBucket(const std::string& url) {
  if (url == config_.url || config_.former_urls.contains(url)) return *this;
  std::unique_ptr<S3Client>& client = other_buckets_[url];
  if (!client) {
    S3Config config = config_;
    config.url = url;
    client = std::make_unique<S3Client>(loop_, std::move(config));
  }
  return *client;
}

void S3Client::CreateUpload(std::string key, std::string content_type, Callback<std::string> callback) {
  RunOperation(std::move(callback), [=, this]() -> Result<std::string> {
    const Result<Response> response =
        SendRequest({"POST", key, {{"uploads", ""}}, {{"content-type", content_type}}});
    if (!response) return response.GetError();
    std::string upload_id = ParseXml(response->body).get("InitiateMultipartUploadResult.UploadId", "");
    if (!upload_id.empty()) return upload_id;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("POST {}: the response has no UploadId", GetLocation(key))};
  });
}

void S3Client::UploadPart(std::string key, std::string upload_id, size_t part_number,
                          std::shared_ptr<const Bytes> data, Callback<std::string> callback) {
  RunOperation(std::move(callback), [=, this, data = std::move(data)]() -> Result<std::string> {
    Result<Response> response =
        SendRequest({"PUT",
                     key,
                     {{"partNumber", std::to_string(part_number)}, {"uploadId", upload_id}},
                     {{"content-type", "application/octet-stream"}},
                     *data});
    if (!response) return response.GetError();
    return std::move(response->entity_tag);
  });
}

void S3Client::CompleteUpload(std::string key, std::string upload_id, std::vector<std::string> entity_tags,
                              Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this] {
    Xml document;
    for (size_t index = 0; index < entity_tags.size(); ++index) {
      Xml& part = document.add("CompleteMultipartUpload.Part", "");
      part.put("PartNumber", index + 1);
      part.put("ETag", entity_tags[index]);
    }
    std::ostringstream body;
    boost::property_tree::write_xml(body, document);
    return ToStatus(SendRequest({"POST",
                                 key,
                                 {{"uploadId", upload_id}},
                                 {{"content-type", "application/xml"}},
                                 AsBytes(body.view()),
                                 /*is_slow=*/true}));
  });
}

void S3Client::AbortUploads(std::string key, std::string upload_id, Callback<std::monostate> callback) {
  RunOperation(std::move(callback), [=, this]() -> Status {
    const auto abort_upload = [&](const std::string& id) {
      return IgnoreAbsence(SendRequest({"DELETE", key, {{"uploadId", id}}}));
    };
    if (!upload_id.empty()) return abort_upload(upload_id);
    const Result<Response> listing = SendRequest({"GET", "", {{"prefix", key}, {"uploads", ""}}});
    if (!listing) return IgnoreAbsence(listing);
    const Xml uploads = ParseXml(listing->body).get_child("ListMultipartUploadsResult", Xml());
    for (const auto& [name, upload] : uploads) {
      if (name != "Upload" || upload.get("Key", "") != key) continue;
      if (Status status = abort_upload(upload.get("UploadId", "")); !status) return status;
    }
    return kOk;
  });
}

}  // namespace ronde
