#include "platform/curl_webhook_transport.h"

#include <curl/curl.h>
#include <fmt/format.h>

namespace ronde {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl's options are of type long.
constexpr long kTimeoutMilliseconds = 10'000;
constexpr long kMaxIdleConnectionCount = 256;
using ResponseCode = long;
// NOLINTEND(google-runtime-int)
constexpr int kMaxPollMilliseconds = 10'000;
// A body is read only so that its connection can be reused.
constexpr std::chrono::milliseconds kBodyTimeout = 100ms;

size_t DiscardBody(char*, size_t size, size_t count, void*) { return size * count; }

// Returns zero until the response's final status has arrived.
ResponseCode GetFinalStatus(CURL* handle) {
  ResponseCode status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return status >= 200 ? status : 0;
}

// The status decides, whatever happens to the body.
Status GetOutcome(CURL* handle, CURLcode result) {
  const ResponseCode status = GetFinalStatus(handle);
  if (status == 0 && result != CURLE_OK) return Error{ErrorCode::kUnavailable, curl_easy_strerror(result)};
  if (status / 100 == 2) return kOk;
  return Error{ErrorCode::kUnavailable, fmt::format("the receiver answered with HTTP status {}", status)};
}

}  // namespace

struct CurlWebhookTransport::Transfer {
  CURL* CreateHandle();

  uint64_t number = 0;
  WebhookRequest request;
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, void (*)(CURL*)> handle{nullptr, curl_easy_cleanup};
  std::optional<std::chrono::steady_clock::time_point> body_deadline;
};

CURL* CurlWebhookTransport::Transfer::CreateHandle() {
  handle.reset(curl_easy_init());
  RONDE_CHECK(handle != nullptr);
  // An empty "Expect" keeps libcurl from waiting for "100 Continue".
  for (const std::string& header : {"Ronde-Signature: " + request.signature,
                                    std::string("Content-Type: application/json"), std::string("Expect:")})
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  curl_easy_setopt(handle.get(), CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_USERAGENT, "ronde");
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, request.body.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, kTimeoutMilliseconds);
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  // Otherwise a request that times out blocks this thread until its name resolution has ended.
  curl_easy_setopt(handle.get(), CURLOPT_QUICK_EXIT, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, DiscardBody);
  return handle.get();
}

CurlWebhookTransport::CurlWebhookTransport(EventLoop& loop)
    : loop_(loop), finish_transfer_(guard_.Bind([this](uint64_t number, const Status& status) {
        callbacks_.extract(number).mapped()(status);
      })) {}

CurlWebhookTransport::~CurlWebhookTransport() {
  if (!thread_) return;
  is_stopping_ = true;
  curl_multi_wakeup(multi_handle_);
  thread_.reset();
  curl_multi_cleanup(multi_handle_);
}

void CurlWebhookTransport::PostJson(WebhookRequest request, std::function<void(Status)> callback) {
  if (!thread_) {
    RONDE_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
    multi_handle_ = curl_multi_init();
    RONDE_CHECK(multi_handle_ != nullptr);
    curl_multi_setopt(multi_handle_, CURLMOPT_MAXCONNECTS, kMaxIdleConnectionCount);
    // Two tenants' receivers can share a host, and then must not share a connection.
    curl_multi_setopt(multi_handle_, CURLMOPT_PIPELINING, CURLPIPE_NOTHING);
    thread_.emplace(1, "webhook").PostTask([this] { RunTransfers(); });
  }
  const uint64_t number = next_transfer_number_++;
  callbacks_.emplace(number, std::move(callback));
  {
    const std::lock_guard lock(mutex_);
    new_transfers_.push_back(std::make_shared<Transfer>(Transfer{number, std::move(request)}));
  }
  curl_multi_wakeup(multi_handle_);
}

void CurlWebhookTransport::RunTransfers() {
  std::map<CURL*, std::shared_ptr<Transfer>> transfers;
  const auto end_transfer = [&](CURL* handle, CURLcode result) {
    loop_.PostTask(
        std::bind_front(finish_transfer_, transfers.at(handle)->number, GetOutcome(handle, result)));
    curl_multi_remove_handle(multi_handle_, handle);
    transfers.erase(handle);
  };
  while (!is_stopping_) {
    std::vector<std::shared_ptr<Transfer>> new_transfers;
    {
      const std::lock_guard lock(mutex_);
      new_transfers.swap(new_transfers_);
    }
    for (std::shared_ptr<Transfer>& transfer : new_transfers) {
      CURL* handle = transfer->CreateHandle();
      RONDE_CHECK(curl_multi_add_handle(multi_handle_, handle) == CURLM_OK);
      transfers.emplace(handle, std::move(transfer));
    }
    int count = 0;
    curl_multi_perform(multi_handle_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_handle_, &count))
      end_transfer(message->easy_handle, message->data.result);
    int timeout_ms = kMaxPollMilliseconds;
    const auto now = std::chrono::steady_clock::now();
    for (auto entry = transfers.begin(); entry != transfers.end();) {
      const auto& [handle, transfer] = *entry++;
      if (GetFinalStatus(handle) == 0) continue;
      if (!transfer->body_deadline) transfer->body_deadline = now + kBodyTimeout;
      timeout_ms = kBodyTimeout.count();
      if (now >= *transfer->body_deadline) end_transfer(handle, CURLE_OPERATION_TIMEDOUT);
    }
    curl_multi_poll(multi_handle_, nullptr, 0, timeout_ms, nullptr);
  }
  for (const auto& [handle, transfer] : transfers) curl_multi_remove_handle(multi_handle_, handle);
}

}  // namespace ronde
