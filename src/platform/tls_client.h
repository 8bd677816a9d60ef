#pragma once

#include <optional>
#include <string>

#include "platform/tls_context.h"

namespace ronde {

// A client's TLS settings. Copies share them.
struct TlsClient {
  // Trusts the authorities in the PEM file `authority_file`, or the system's if it is empty. `own_files` is
  // the certificate that the client presents.
  static Result<TlsClient> Load(const std::filesystem::path& authority_file,
                                const std::optional<TlsFiles>& own_files = {});

  std::shared_ptr<boost::asio::ssl::context> context;
  // What the server's certificate must name. If it is empty, that is the server's IP address.
  std::string host_name;
};

}  // namespace ronde
