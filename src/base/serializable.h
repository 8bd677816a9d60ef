#pragma once

// Lists the fields of a struct, in wire order, for base/serialization.h.
#define RONDE_SERIALIZE(...)         \
  template <typename Archive>        \
  void serialize(Archive& archive) { \
    archive(__VA_ARGS__);            \
  }
