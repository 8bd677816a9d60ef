#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "base/units.h"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming)
}

namespace ronde {

struct TlsFiles {
  std::filesystem::path certificate_file;  // PEM: the certificate, then its intermediates.
  std::filesystem::path key_file;          // PEM, not encrypted.
};

struct TlsFileContents {
  std::string certificate;
  std::string key;

  bool operator==(const TlsFileContents&) const = default;
};

Result<TlsFileContents> ReadTlsFiles(const TlsFiles& files);
// Makes `context` present the certificate. `files` appear in the error.
Status UseCertificate(boost::asio::ssl::context& context, const TlsFiles& files,
                      const TlsFileContents& contents);

// A server's TLS settings. It picks up a renewed certificate without a restart. Used by one thread at a time.
class TlsContext {
 public:
  static constexpr TimeDelta kReloadInterval = 1s;

  static Result<TlsContext> Load(TlsFiles files);

  // Returns the settings for a new connection. Keeps the previous certificate while the files are invalid,
  // as they are between the replacement of the first and of the second.
  boost::asio::ssl::context& GetCurrentContext();

 private:
  explicit TlsContext(TlsFiles files) : files_(std::move(files)) {}

  Status ReloadIfChanged();

  TlsFiles files_;
  TlsFileContents file_contents_;
  std::shared_ptr<boost::asio::ssl::context> context_;
  Timestamp next_reload_time_;
};

}  // namespace ronde
