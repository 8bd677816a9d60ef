#include "platform/etcd_messages.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/auth/base64.h"

namespace ronde {
namespace {

namespace json = boost::json;

// The functions below throw on a response of the wrong shape; the public ones turn that into an Error.

const json::value& GetField(const json::value& object, std::string_view name) {
  static const json::value kNull;
  const json::value* field = object.as_object().if_contains(name);
  return field ? *field : kNull;
}

const json::array& GetArray(const json::value& object, std::string_view name) {
  static const json::array kEmptyArray;
  const json::value& field = GetField(object, name);
  return field.is_null() ? kEmptyArray : field.as_array();
}

std::string GetBytes(const json::value& object, std::string_view name) {
  const json::value& field = GetField(object, name);
  return field.is_null() ? "" : DecodeBase64(field.as_string()).value();
}

Revision GetRevision(const json::value& object, std::string_view name) {
  return std::stoll(object.at(name).as_string().c_str());
}

MetadataEntry ParseEntry(const json::value& entry) {
  return {GetBytes(entry, "key"), GetBytes(entry, "value"), GetRevision(entry, "mod_revision")};
}

Error MakeResponseError(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 200;
  return Error{ErrorCode::kUnavailable, fmt::format("etcd answered {:?}", text.substr(0, kMaxQuotedSize))};
}

// "\0" means the smallest key as `key`, and no upper bound as `range_end`.
json::object EncodePrefixRange(const std::string& prefix, const std::string& start_after) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  end.empty() ? end.push_back('\0') : static_cast<void>(++end.back());
  return {{"key", EncodeBase64(std::max(prefix, start_after + '\0'))}, {"range_end", EncodeBase64(end)}};
}

json::object EncodeRead(const MetadataRange& range) {
  json::object request = range.is_prefix ? EncodePrefixRange(range.key, range.start_after)
                                         : json::object{{"key", EncodeBase64(range.key)}};
  request["limit"] = range.limit;
  return {{"request_range", std::move(request)}};
}

json::object EncodeWrite(const MetadataWrite& write) {
  json::object request = {{"key", EncodeBase64(write.key)}};
  if (write.value) request["value"] = EncodeBase64(*write.value);
  return {{write.value ? "request_put" : "request_delete_range", std::move(request)}};
}

json::object EncodeTransaction(const MetadataTransaction& transaction) {
  json::array comparisons;
  for (const MetadataCondition& condition : transaction.conditions) {
    const bool is_equal = condition.comparison == MetadataCondition::Comparison::kEqual;
    comparisons.push_back(json::object{{"key", EncodeBase64(condition.key)},
                                       {"target", "MOD"},
                                       {"result", is_equal ? "EQUAL" : "NOT_EQUAL"},
                                       {"mod_revision", std::to_string(condition.revision)}});
  }
  json::array success;
  json::array failure;
  for (const MetadataWrite& write : transaction.writes) success.push_back(EncodeWrite(write));
  for (const MetadataRange& range : transaction.reads) failure.push_back(EncodeRead(range));
  success.insert(success.end(), failure.begin(), failure.end());
  return {
      {"compare", std::move(comparisons)}, {"success", std::move(success)}, {"failure", std::move(failure)}};
}

HttpRequest MakeRequest(const json::object& transaction) {
  return {.method = "POST", .target = "/v3/kv/txn", .body = json::serialize(transaction)};
}

// A nested transaction has no revision in its own header.
MetadataResponse ParseTransaction(const json::value& transaction, const json::value& header) {
  MetadataResponse result{.conditions_held = GetField(transaction, "succeeded") == true,
                          .revision = GetRevision(header, "revision")};
  for (const json::value& operation : GetArray(transaction, "responses")) {
    const json::value& range = GetField(operation, "response_range");
    if (range.is_null()) continue;
    std::vector<MetadataEntry>& entries = result.reads.emplace_back();
    for (const json::value& entry : GetArray(range, "kvs")) entries.push_back(ParseEntry(entry));
  }
  return result;
}

Error MakeStatusError(const HttpResponse& response) {
  if (!IsQuotaResponse(response)) return MakeResponseError(response.body);
  return {ErrorCode::kResourceExhausted,
          "etcd is out of space: its database has reached quota-backend-bytes"};
}

}  // namespace

HttpRequest MakeTransactionRequest(const MetadataTransaction& transaction) {
  return MakeRequest(EncodeTransaction(transaction));
}

HttpRequest MakeRangeRequest(const MetadataRange& range, Revision revision) {
  json::object read = EncodeRead(range);
  read.at("request_range").as_object()["revision"] = std::to_string(revision);
  json::array reads;
  reads.push_back(std::move(read));
  return MakeRequest({{"success", std::move(reads)}});
}

Result<MetadataResponse> ParseTransactionResponse(const HttpResponse& response) try {
  if (response.status != 200) return MakeStatusError(response);
  const json::value body = json::parse(response.body);
  return ParseTransaction(body, body.at("header"));
} catch (const std::exception&) {
  return MakeResponseError(response.body);
}

HttpRequest MakeBatchRequest(const std::vector<MetadataTransaction>& transactions) {
  json::array operations;
  for (const MetadataTransaction& transaction : transactions)
    operations.push_back(json::object{{"request_txn", EncodeTransaction(transaction)}});
  return MakeRequest({{"success", std::move(operations)}});
}

Result<std::vector<MetadataResponse>> ParseBatchResponse(const HttpResponse& response) try {
  if (response.status != 200) return MakeStatusError(response);
  const json::value body = json::parse(response.body);
  std::vector<MetadataResponse> results;
  for (const json::value& operation : GetArray(body, "responses"))
    results.push_back(ParseTransaction(operation.at("response_txn"), body.at("header")));
  return results;
} catch (const std::exception&) {
  return MakeResponseError(response.body);
}

bool IsQuotaResponse(const HttpResponse& response) {
  return response.status != 200 && response.body.find("database space exceeded") != std::string::npos;
}

bool IsNoLeaderResponse(const HttpResponse& response) {
  return response.status == 503 && response.body.find("\"etcdserver: no leader\"") != std::string::npos;
}

HttpRequest MakeWatchRequest(const std::string& prefix, Revision start_revision) {
  json::object request = EncodePrefixRange(prefix, "");
  request["start_revision"] = std::to_string(start_revision);
  return {.method = "POST",
          .target = "/v3/watch",
          .body = json::serialize(json::object{{"create_request", std::move(request)}})};
}

Result<std::vector<MetadataChanges>> ParseWatchResponse(std::string_view line) try {
  const json::value body = json::parse(line);
  const json::value& result = body.at("result");
  if (GetField(result, "canceled") == true) {
    const bool is_compacted = !GetField(result, "compact_revision").is_null();
    return Error{is_compacted ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                 MakeResponseError(line).message};
  }
  std::vector<MetadataChanges> changes;
  for (const json::value& event : GetArray(result, "events")) {
    MetadataEntry entry = ParseEntry(event.at("kv"));
    if (changes.empty() || changes.back().revision != entry.revision)
      changes.push_back({.revision = entry.revision});
    if (GetField(event, "type") == "DELETE") {
      changes.back().deleted_keys.push_back(std::move(entry.key));
    } else {
      changes.back().updated.push_back(std::move(entry));
    }
  }
  return changes;
} catch (const std::exception&) {
  return MakeResponseError(line);
}

HttpRequest MakeStatusRequest() {
  return {.method = "POST", .target = "/v3/maintenance/status", .body = "{}"};
}

std::optional<HttpRequest> MakeMemberUpdateRequest(const HttpResponse& status,
                                                   const std::string& peer_url) try {
  const json::object update = {{"ID", json::parse(status.body).at("header").at("member_id")},
                               {"peerURLs", json::array{peer_url.c_str()}}};
  return HttpRequest{
      .method = "POST", .target = "/v3/cluster/member/update", .body = json::serialize(update)};
} catch (const std::exception&) {
  return std::nullopt;
}

bool IsLeaderStatus(const HttpResponse& response) try {
  const json::value body = json::parse(response.body);
  return body.at("leader") == body.at("header").at("member_id");
} catch (const std::exception&) {
  return false;
}

}  // namespace ronde
