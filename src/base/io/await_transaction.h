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
Task<Result<MetadataResponse>> ReadKey(Store& store, std::string key) {
  return AwaitTransaction(store, {.reads = {{.key = std::move(key)}}});
}

// Returns whether the conditions held.
template <typename Store>
Task<Result<bool>> CommitTransaction(Store& store, MetadataTransaction transaction) {
  const Result<MetadataResponse> response = co_await AwaitTransaction(store, transaction);
  if (!response) co_return response.GetError();
  co_return response->conditions_held;
}

}  // namespace ronde
