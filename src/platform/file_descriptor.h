#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

#include "base/result.h"

namespace ronde {

// Owns a file descriptor. A negative value is the empty state.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsValid()) close(value_);
  }

  int GetValue() const { return value_; }
  bool IsValid() const { return value_ >= 0; }

 private:
  int value_;
};

// Converts `errno` to an error with the message "cannot OPERATION SUBJECT: description".
Error MakeSystemError(std::string_view operation, std::string_view subject);

}  // namespace ronde
