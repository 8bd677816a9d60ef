#include "platform/etcd_grpc_messages.h"

#include <fmt/format.h>

#include "base/tagged_fields.h"

namespace ronde {
namespace {

// The field numbers of etcd's rpc.proto and kv.proto.
struct RangeRequest {
  // WatchCreateRequest and DeleteRangeRequest have the first two as well.
  enum : uint8_t { kKey = 1, kRangeEnd = 2, kLimit = 3, kRevision = 4 };
};
struct PutRequest {
  enum : uint8_t { kKey = 1, kValue = 2 };
};
// Both RequestOp and ResponseOp.
struct Operation {
  enum : uint8_t { kRange = 1, kPut = 2, kDeleteRange = 3, kTransaction = 4 };
};
struct Compare {
  enum : uint8_t { kResult = 1, kTarget = 2, kKey = 3, kModRevision = 6 };
  enum : uint8_t { kEqualResult = 0, kNotEqualResult = 3, kModTarget = 2 };
};
struct TxnRequest {
  enum : uint8_t { kCompare = 1, kSuccess = 2, kFailure = 3 };
};
struct TxnResponse {
  enum : uint8_t { kHeader = 1, kSucceeded = 2, kResponses = 3 };
};
struct KeyValue {
  enum : uint8_t { kKey = 1, kModRevision = 3, kValue = 5 };
};
struct WatchResponse {
  enum : uint8_t { kCanceled = 4, kCompactRevision = 5, kCancelReason = 6, kEvents = 11 };
};
struct Event {
  enum : uint8_t { kType = 1, kKeyValue = 2 };
  enum : uint8_t { kDeleteType = 1 };
};
constexpr uint32_t kHeaderRevisionField = 3;
constexpr uint32_t kRangeKeyValuesField = 2;
constexpr uint32_t kWatchCreateField = 1;
constexpr uint32_t kWatchStartRevisionField = 3;

template <typename Writer>
void AppendMessage(Bytes& output, uint32_t number, const Writer& write_fields) {
  const size_t offset = BeginMessageField(output, number);
  write_fields();
  EndMessageField(output, offset);
}

template <typename Writer>
void AppendOperation(Bytes& output, uint32_t list_number, uint32_t kind, const Writer& write_fields) {
  AppendMessage(output, list_number, [&] { AppendMessage(output, kind, write_fields); });
}

// "\0" means the smallest key as `key`, and no upper bound as `range_end`.
void AppendPrefixRange(Bytes& output, const std::string& prefix, const std::string& start_after) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  end.empty() ? end.push_back('\0') : static_cast<void>(++end.back());
  AppendBytesField(output, RangeRequest::kKey, AsBytes(std::max(prefix, start_after + '\0')));
  AppendBytesField(output, RangeRequest::kRangeEnd, AsBytes(end));
}

void AppendRead(Bytes& output, uint32_t list_number, const MetadataRange& range, Revision revision = 0) {
  AppendOperation(output, list_number, Operation::kRange, [&] {
    range.is_prefix ? AppendPrefixRange(output, range.key, range.start_after)
                    : AppendBytesField(output, RangeRequest::kKey, AsBytes(range.key));
    AppendVarintField(output, RangeRequest::kLimit, range.limit);
    AppendVarintField(output, RangeRequest::kRevision, revision);
  });
}

void AppendTransaction(Bytes& output, const MetadataTransaction& transaction) {
  for (const MetadataCondition& condition : transaction.conditions) {
    AppendMessage(output, TxnRequest::kCompare, [&] {
      const bool is_equal = condition.comparison == MetadataCondition::Comparison::kEqual;
      AppendVarintField(output, Compare::kResult,
                        is_equal ? Compare::kEqualResult : Compare::kNotEqualResult);
      AppendVarintField(output, Compare::kTarget, Compare::kModTarget);
      AppendBytesField(output, Compare::kKey, AsBytes(condition.key));
      AppendVarintField(output, Compare::kModRevision, condition.revision);
    });
  }
  for (const MetadataWrite& write : transaction.writes) {
    AppendOperation(output, TxnRequest::kSuccess, write.value ? Operation::kPut : Operation::kDeleteRange,
                    [&] {
                      AppendBytesField(output, PutRequest::kKey, AsBytes(write.key));
                      if (write.value) AppendBytesField(output, PutRequest::kValue, AsBytes(*write.value));
                    });
  }
  for (const uint32_t list_number : {TxnRequest::kSuccess, TxnRequest::kFailure}) {
    for (const MetadataRange& range : transaction.reads) AppendRead(output, list_number, range);
  }
}

HttpRequest MakeRequest(const Bytes& message, std::string path = "/etcdserverpb.KV/Txn") {
  return {.method = "POST", .target = std::move(path), .body = std::string(AsText(message))};
}

// The functions below throw on a malformed response; the public ones turn that into an Error.

template <typename Visitor>
void VisitFields(ByteView message, uint32_t number, const Visitor& visit) {
  for (TaggedField field; !message.empty();) {
    if (!ReadTaggedField(message, field) || field.number == 0) throw std::invalid_argument("malformed field");
    if (field.number == number) visit(field);
  }
}

// A field with its default value is absent, and then has the number zero.
TaggedField FindField(ByteView message, uint32_t number) {
  TaggedField result;
  VisitFields(message, number, [&](const TaggedField& field) { result = field; });
  return result;
}

Revision GetRevision(ByteView message, uint32_t number) {
  const auto revision = static_cast<Revision>(FindField(message, number).integer);
  if (revision <= 0) throw std::invalid_argument("no revision");
  return revision;
}

Revision GetHeaderRevision(ByteView transaction) {
  return GetRevision(FindField(transaction, TxnResponse::kHeader).bytes, kHeaderRevisionField);
}

MetadataEntry ParseEntry(ByteView entry) {
  return {std::string(AsText(FindField(entry, KeyValue::kKey).bytes)),
          std::string(AsText(FindField(entry, KeyValue::kValue).bytes)),
          GetRevision(entry, KeyValue::kModRevision)};
}

template <typename Visitor>
void VisitOperations(ByteView transaction, uint32_t kind, const Visitor& visit) {
  VisitFields(transaction, TxnResponse::kResponses,
              [&](const TaggedField& operation) { VisitFields(operation.bytes, kind, visit); });
}

// A nested transaction has no revision in its own header.
MetadataResponse ParseTransaction(ByteView transaction, Revision revision) {
  MetadataResponse result{.conditions_held = FindField(transaction, TxnResponse::kSucceeded).integer != 0,
                          .revision = revision};
  VisitOperations(transaction, Operation::kRange, [&](const TaggedField& range) {
    std::vector<MetadataEntry>& entries = result.reads.emplace_back();
    VisitFields(range.bytes, kRangeKeyValuesField,
                [&](const TaggedField& entry) { entries.push_back(ParseEntry(entry.bytes)); });
  });
  return result;
}

Error MakeResponseError(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 200;
  return Error{ErrorCode::kUnavailable, fmt::format("etcd answered {:?}", text.substr(0, kMaxQuotedSize))};
}

Error MakeStatusError(const HttpResponse& response) {
  if (!IsQuotaResponse(response)) return MakeResponseError(response.body);
  return {ErrorCode::kResourceExhausted,
          "etcd is out of space: its database has reached quota-backend-bytes"};
}

}  // namespace

HttpRequest MakeTransactionRequest(const MetadataTransaction& transaction) {
  Bytes message;
  AppendTransaction(message, transaction);
  return MakeRequest(message);
}

HttpRequest MakeRangeRequest(const MetadataRange& range, Revision revision) {
  Bytes message;
  AppendRead(message, TxnRequest::kSuccess, range, revision);
  return MakeRequest(message);
}

Result<MetadataResponse> ParseTransactionResponse(const HttpResponse& response) try {
  if (response.status != 200) return MakeStatusError(response);
  return ParseTransaction(AsBytes(response.body), GetHeaderRevision(AsBytes(response.body)));
} catch (const std::invalid_argument&) {
  return MakeResponseError(response.body);
}

HttpRequest MakeBatchRequest(const std::vector<MetadataTransaction>& transactions) {
  Bytes message;
  for (const MetadataTransaction& transaction : transactions) {
    AppendOperation(message, TxnRequest::kSuccess, Operation::kTransaction,
                    [&] { AppendTransaction(message, transaction); });
  }
  // etcd applies its quota and its space alarm only to a request with a put that is not nested. A batch has
  // no condition, so this one never runs.
  for (const MetadataTransaction& transaction : transactions) {
    const auto put = std::ranges::find_if(transaction.writes,
                                          [](const MetadataWrite& write) { return write.value.has_value(); });
    if (put == transaction.writes.end()) continue;
    AppendOperation(message, TxnRequest::kFailure, Operation::kPut,
                    [&] { AppendBytesField(message, PutRequest::kKey, AsBytes(put->key)); });
    break;
  }
  return MakeRequest(message);
}

Result<std::vector<MetadataResponse>> ParseBatchResponse(const HttpResponse& response) try {
  if (response.status != 200) return MakeStatusError(response);
  const Revision revision = GetHeaderRevision(AsBytes(response.body));
  std::vector<MetadataResponse> results;
  VisitOperations(AsBytes(response.body), Operation::kTransaction, [&](const TaggedField& transaction) {
    results.push_back(ParseTransaction(transaction.bytes, revision));
  });
  return results;
} catch (const std::invalid_argument&) {
  return MakeResponseError(response.body);
}

bool IsQuotaResponse(const HttpResponse& response) {
  return response.status != 200 && response.body.find("database space exceeded") != std::string::npos;
}

bool IsNoLeaderResponse(const HttpResponse& response) {
  return response.status == 503 && response.body == "etcdserver: no leader";
}

HttpRequest MakeWatchRequest(const std::string& prefix, Revision start_revision) {
  Bytes message;
  AppendMessage(message, kWatchCreateField, [&] {
    AppendPrefixRange(message, prefix, "");
    AppendVarintField(message, kWatchStartRevisionField, start_revision);
  });
  return MakeRequest(message, "/etcdserverpb.Watch/Watch");
}

Result<std::vector<MetadataChanges>> ParseWatchResponse(std::string_view message) try {
  const ByteView bytes = AsBytes(message);
  if (FindField(bytes, WatchResponse::kCanceled).integer != 0) {
    const uint64_t compact_revision = FindField(bytes, WatchResponse::kCompactRevision).integer;
    return Error{compact_revision != 0 ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                 fmt::format("etcd cancelled the watch: compact_revision={} reason={:?}", compact_revision,
                             AsText(FindField(bytes, WatchResponse::kCancelReason).bytes))};
  }
  std::vector<MetadataChanges> changes;
  VisitFields(bytes, WatchResponse::kEvents, [&](const TaggedField& event) {
    MetadataEntry entry = ParseEntry(FindField(event.bytes, Event::kKeyValue).bytes);
    if (changes.empty() || changes.back().revision != entry.revision)
      changes.push_back({.revision = entry.revision});
    if (FindField(event.bytes, Event::kType).integer == Event::kDeleteType) {
      changes.back().deleted_keys.push_back(std::move(entry.key));
    } else {
      changes.back().updated.push_back(std::move(entry));
    }
  });
  return changes;
} catch (const std::invalid_argument&) {
  return MakeResponseError(message);
}

}  // namespace ronde
