#pragma once

#include <functional>

#include "base/io/task.h"
#include "recording/catalog/catalog_format.h"

namespace ronde {

// The recordings from a cursor to `end_key`, inclusive, which all belong to one page.
struct CatalogRange {
  PageReference page_reference;
  std::string end_key;
  bool is_last = false;
  // After an error, `recordings` is empty.
  Result<std::shared_ptr<const ArchivePage>> page = std::shared_ptr<const ArchivePage>();
  std::vector<StoredRecording> recordings;
};

// The recordings' records: their keys in the metadata store, and else their entries in the archive. A failed
// transaction is retried for about 2 s, which covers the election of an etcd leader.
class RecordingCatalog {
 public:
  enum class Change : uint8_t { kNone, kWrite };
  // Edits the current record. It runs again after each conflict or unknown outcome, and must then
  // recognise its own earlier edit.
  using Mutation = std::function<Result<Change>(RecordingRecord&)>;

  // Reads the first segment of a ledger from one of the nodes.
  using PageFetcher = std::function<Task<Result<Segment>>(const LedgerId&, const std::vector<NodeId>&)>;

  RecordingCatalog(Scheduler& scheduler, MetadataStore& store, PageFetcher fetch_page)
      : scheduler_(scheduler), store_(store), fetch_page_(std::move(fetch_page)) {}

  // Returns the call's active recording, which it creates if there is none.
  Task<Result<StoredRecording>> CreateRecording(CallId call_id);
  Task<Result<std::optional<RecordingId>>> FindActiveRecording(CallId call_id);
  // Also returns the tombstone of a deleted recording.
  Task<Result<StoredRecording>> ReadRecording(RecordingId recording_id);
  // Applies `mutation` by compare-and-swap. Setting `stop_time` also ends the recording's being active.
  Task<Result<StoredRecording>> UpdateRecording(RecordingId recording_id, Mutation mutation);
  // Includes tombstones.
  Task<Result<std::vector<StoredRecording>>> ListRecordings(std::optional<CallId> call_id,
                                                            std::optional<RecordingId> start_after,
                                                            int limit);
  // Reads at most `limit` keys of the metadata store. Includes tombstones and the records of pages.
  Task<Result<CatalogRange>> ReadRange(std::string prefix, std::string start_after, int limit);
  Task<Result<MetadataResponse>> ExecuteTransaction(MetadataTransaction transaction);

 private:
  using PagePointer = std::shared_ptr<const ArchivePage>;

  Task<Result<PagePointer>> LoadPage(PageReference reference);

  Scheduler& scheduler_;
  MetadataStore& store_;
  const PageFetcher fetch_page_;
  std::map<RecordingId, PagePointer> cached_pages_;  // A page never changes.
};

Error CreateNotFoundError(const RecordingId& recording_id);

}  // namespace ronde
