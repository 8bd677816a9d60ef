#include "platform/curl_webhook_transport.h"

#include <curl/curl.h>
#include <fmt/format.h>

namespace ronde {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl's options are of type long.
constexpr long kTimeoutMilliseconds = 10'000;
using ResponseCode = long;
// NOLINTEND(google-runtime-int)

size_t DiscardBody(char*, size_t size, size_t count, void*) { return size * count; }

int CheckStopFlag(void* is_stopping, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
  return *static_cast<std::atomic<bool>*>(is_stopping) ? 1 : 0;
}

}  // namespace

CurlWebhookTransport::CurlWebhookTransport(EventLoop& loop, std::string url)
    : loop_(loop), url_(std::move(url)), threads_(kMaxConcurrentRequests, "webhook") {
  RONDE_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

void CurlWebhookTransport::PostJson(std::string body, std::string signature,
                                    std::function<void(Status)> callback) {
  threads_.PostTask([this, body = std::move(body), signature = std::move(signature),
                     callback = guard_.Bind(std::move(callback))]() mutable {
    // The callback moves to the loop's thread, so that its captures are destroyed there.
    loop_.PostTask([callback = std::move(callback), status = PerformRequest(body, signature)]() mutable {
      callback(status);
    });
  });
}

Status CurlWebhookTransport::PerformRequest(const std::string& body, const std::string& signature) {
  thread_local const std::unique_ptr<CURL, void (*)(CURL*)> connection(curl_easy_init(), curl_easy_cleanup);
  CURL* handle = connection.get();
  RONDE_CHECK(handle != nullptr);
  curl_slist* headers = nullptr;
  // An empty "Expect" keeps libcurl from waiting for "100 Continue".
  for (const std::string& header : {"Ronde-Signature: " + signature,
                                    std::string("Content-Type: application/json"), std::string("Expect:")})
    headers = curl_slist_append(headers, header.c_str());
  curl_easy_setopt(handle, CURLOPT_URL, url_.c_str());
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "ronde");
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, kTimeoutMilliseconds);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, DiscardBody);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, CheckStopFlag);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &is_stopping_);
  const CURLcode result = curl_easy_perform(handle);
  curl_slist_free_all(headers);
  if (result != CURLE_OK) return Error{ErrorCode::kUnavailable, curl_easy_strerror(result)};
  ResponseCode status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status / 100 == 2) return kOk;
  return Error{ErrorCode::kUnavailable, fmt::format("the receiver answered with HTTP status {}", status)};
}

}  // namespace ronde
