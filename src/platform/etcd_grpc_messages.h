#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/io/http.h"
#include "base/io/metadata_store.h"

// The requests and responses of etcd's v3 gRPC API, for an HttpClient with `Protocol::kGrpc`.
namespace ronde {

HttpRequest MakeTransactionRequest(const MetadataTransaction& transaction);
// A transaction that reads `range` as it was at `revision`, or now if that is zero.
HttpRequest MakeRangeRequest(const MetadataRange& range, Revision revision);
Result<MetadataResponse> ParseTransactionResponse(const HttpResponse& response);

// A transaction with one nested transaction for each of `transactions`.
HttpRequest MakeBatchRequest(const std::vector<MetadataTransaction>& transactions);
Result<std::vector<MetadataResponse>> ParseBatchResponse(const HttpResponse& response);

bool IsQuotaResponse(const HttpResponse& response);

// True if the member refused the request before proposing it, because it knows no leader.
bool IsNoLeaderResponse(const HttpResponse& response);

HttpRequest MakeWatchRequest(const std::string& prefix, Revision start_revision);
// Parses one message of the response into one element per revision. Fails if the watch has ended, with
// kNotFound if its start revision has been compacted.
Result<std::vector<MetadataChanges>> ParseWatchResponse(std::string_view message);

}  // namespace ronde
