#pragma once

#include "base/io/worker_pool.h"
#include "recording/catalog/pacer.h"
#include "recording/model/upload_config.h"
#include "recording/reader/recording_reader.h"

namespace ronde {

// What the uploads of one node share. It outlives them.
struct UploadContext {
  RecordingContext& recording;
  RecordingReader& reader;
  ObjectStore& store;
  WorkerPool& worker_pool;
  const UploadConfig config;
  Pacer write_pacer{recording.scheduler};
  Pacer read_pacer{recording.scheduler};

  // Awaits an operation of `store`, whose callback follows `arguments`.
  template <typename T, typename Method, typename... Arguments>
  Task<Result<T>> CallStore(Method method, Arguments... arguments) {
    Channel<Result<T>> results;
    (store.*method)(std::move(arguments)..., results.CreateCallback());
    co_return co_await results.Receive();
  }
};

}  // namespace ronde
