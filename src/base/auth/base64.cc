#include "base/auth/base64.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/bytes.h"

namespace ronde {

std::string EncodeBase64(std::string_view data) {
  std::string text((data.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), AsBytes(data).data(),
                              static_cast<int>(data.size())));
  return text;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  std::string data(text.size(), '\0');
  const int padded_size = EVP_DecodeBlock(reinterpret_cast<uint8_t*>(data.data()), AsBytes(text).data(),
                                          static_cast<int>(text.size()));
  const int padding_size = text.ends_with("==") ? 2 : static_cast<int>(text.ends_with('='));
  if (padded_size < padding_size) return std::nullopt;
  data.resize(padded_size - padding_size);
  return data;
}

std::string EncodeBase64Url(std::string_view data) {
  std::string text = EncodeBase64(data);
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  std::erase(text, '=');
  return text;
}

std::optional<std::string> DecodeBase64Url(std::string_view text) {
  std::string padded_text(text);
  std::ranges::replace(padded_text, '-', '+');
  std::ranges::replace(padded_text, '_', '/');
  padded_text.resize((text.size() + 3) / 4 * 4, '=');
  return DecodeBase64(padded_text);
}

}  // namespace ronde
