#pragma once

// Lists the fields of a struct for base/serialization.h. A field's number is its position in the list, so
// append new fields, with a default that means "as before", and never reorder or remove one.
#define RONDE_SERIALIZE(...)                \
  template <typename Visitor>               \
  void VisitFields(Visitor&& visit) {       \
    visit(__VA_ARGS__);                     \
  }                                         \
  template <typename Visitor>               \
  void VisitFields(Visitor&& visit) const { \
    visit(__VA_ARGS__);                     \
  }
