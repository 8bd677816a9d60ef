#pragma once

#include "base/io/metadata_store.h"
#include "cluster/membership/message.h"

namespace ronde {

// Asks a monitor whether it passes transactions on to the directory.
struct DirectoryProbe {
  static constexpr MessageType kType{"directory.probe", Lane::kControl};
  using Response = std::monostate;
};

struct DirectoryRequest {
  static constexpr MessageType kType{"directory.transaction", Lane::kControl};
  using Response = MetadataResponse;

  MetadataTransaction transaction;

  RONDE_SERIALIZE(transaction)
};

}  // namespace ronde
