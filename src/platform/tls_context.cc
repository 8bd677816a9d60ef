#include "platform/tls_context.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>

#include "platform/event_loop.h"
#include "platform/files.h"

namespace ronde {

namespace ssl = boost::asio::ssl;

Result<TlsFileContents> ReadTlsFiles(const TlsFiles& files) {
  const Result<std::string> certificate = ReadWholeFile(files.certificate_file);
  if (!certificate) return certificate.GetError();
  const Result<std::string> key = ReadWholeFile(files.key_file);
  if (!key) return key.GetError();
  return TlsFileContents{*certificate, *key};
}

Status UseCertificate(ssl::context& context, const TlsFiles& files, const TlsFileContents& contents) {
  // The default callback asks the terminal for the password of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.native_handle(), [](char*, int, int, void*) { return 0; });
  boost::system::error_code error;
  if (context.use_certificate_chain(boost::asio::buffer(contents.certificate), error)) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("{} is not a PEM certificate chain: {}",
                                                          files.certificate_file.native(), error.message())};
  }
  if (context.use_private_key(boost::asio::buffer(contents.key), ssl::context::pem, error) ||
      SSL_CTX_check_private_key(context.native_handle()) != 1) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} is not the unencrypted PEM key of the certificate in {}",
                             files.key_file.native(), files.certificate_file.native())};
  }
  return kOk;
}

Result<TlsContext> TlsContext::Load(TlsFiles files) {
  TlsContext context(std::move(files));
  if (const Status status = context.ReloadIfChanged(); !status) return status.GetError();
  if (!context.context_)
    return Error{ErrorCode::kInvalidArgument, "the TLS certificate and key files are empty"};
  return context;
}

ssl::context& TlsContext::GetCurrentContext() {
  if (const Timestamp now = ReadMonotonicClock(); now >= next_reload_time_) {
    next_reload_time_ = now + kReloadInterval;
    if (const Status status = ReloadIfChanged(); !status)
      spdlog::warn("keeping the previous TLS certificate: {}", status.GetError().message);
  }
  return *context_;
}

Status TlsContext::ReloadIfChanged() {
  const Result<TlsFileContents> contents = ReadTlsFiles(files_);
  if (!contents) return contents.GetError();
  if (file_contents_ == *contents) return kOk;
  file_contents_ = *contents;

  auto context = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context->native_handle(), "ECDHE+AESGCM:ECDHE+CHACHA20");
  if (Status status = UseCertificate(*context, files_, *contents); !status) return status;
  // OpenSSL counts the references of open connections to the previous context.
  context_ = std::move(context);
  return kOk;
}

}  // namespace ronde
