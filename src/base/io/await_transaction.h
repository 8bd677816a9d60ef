#pragma once

// The operations of a MetadataStore as coroutines.

#include "base/io/metadata_store.h"
#include "base/io/task.h"

namespace ronde {

// `Store` has the `ExecuteTransaction` of MetadataStore.
template <typename Store>
Task<Result<MetadataResponse>> AwaitTransaction(Store& store, MetadataTransaction transaction) {
  Channel<Result<MetadataResponse>> responses;
  store.ExecuteTransaction(std::move(transaction), responses.CreateCallback());
  co_return co_await responses.Receive();
}

template <typename Store>
Task<Result<MetadataResponse>> ReadKey(Store& store, const std::string& key) {
  return AwaitTransaction(store, {.reads = {{.key = key}}});
}

// Reads in pages, so the result is not a snapshot. It has each key that exists throughout.
template <typename Store>
Task<Result<std::vector<MetadataEntry>>> ReadPrefix(Store& store, std::string prefix) {
  constexpr int kPageSize = 1000;
  std::vector<MetadataEntry> entries;
  for (MetadataTransaction read{.reads = {{prefix, true, "", kPageSize}}};;
       read.reads[0].start_after = entries.back().key) {
    Result<MetadataResponse> response = co_await AwaitTransaction(store, read);
    if (!response) co_return response.GetError();
    std::vector<MetadataEntry>& page = response->reads.at(0);
    std::ranges::move(page, std::back_inserter(entries));
    if (std::ssize(page) < kPageSize) co_return entries;
  }
}

// Returns whether the conditions held.
template <typename Store>
Task<Result<bool>> CommitTransaction(Store& store, MetadataTransaction transaction) {
  const Result<MetadataResponse> response = co_await AwaitTransaction(store, transaction);
  if (!response) co_return response.GetError();
  co_return response->conditions_held;
}

}  // namespace ronde
