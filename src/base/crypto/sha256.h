#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"

struct evp_md_ctx_st;

namespace ronde {

class Sha256 {
 public:
  Sha256();

  void AddData(ByteView data);
  // Returns the digest in lowercase hexadecimal. Call it once.
  std::string Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

std::string ComputeSha256(ByteView data);

}  // namespace ronde
