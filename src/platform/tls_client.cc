#include "platform/tls_client.h"

#include <fmt/format.h>

#include <boost/asio/ssl/context.hpp>

namespace ronde {

Result<TlsClient> TlsClient::Load(const std::filesystem::path& authority_file,
                                  const std::optional<TlsFiles>& own_files) {
  namespace ssl = boost::asio::ssl;
  const TlsClient client{std::make_shared<ssl::context>(ssl::context::tls_client)};
  SSL_CTX* context = client.context->native_handle();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if ((authority_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                              : SSL_CTX_load_verify_file(context, authority_file.c_str())) != 1) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} is not a readable PEM file of certificates", authority_file.native())};
  }
  if (!own_files) return client;
  const Result<TlsFileContents> contents = ReadTlsFiles(*own_files);
  const Status status =
      contents ? UseCertificate(*client.context, *own_files, *contents) : contents.GetError();
  if (!status) return status.GetError();
  return client;
}

}  // namespace ronde
