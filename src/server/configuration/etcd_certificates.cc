#include "server/configuration/etcd_certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ssl/context.hpp>

#include "base/crypto/secure_random.h"
#include "platform/files.h"

namespace ronde {
namespace {

using Path = std::filesystem::path;

constexpr std::string_view kAuthorityFileName = "ca.pem";
constexpr std::string_view kMemberCommonName = "ronde-etcd-member";
constexpr int kValidDayCount = 3650;

struct CertificateProfile {
  std::string common_name;
  std::vector<std::pair<int, std::string>> extensions;  // In the syntax of x509v3_config(5).
};

TlsFiles GetTlsFiles(const Path& directory) { return {directory / "certificate.pem", directory / "key.pem"}; }

template <typename Writer>
std::string FormatPem(const Writer& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  RONDE_CHECK(write(buffer.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(buffer.get(), &data));
  return {data, size};
}

// `issuer` holds the authority's certificate and key. It is null for the authority itself.
Status IssueCertificate(const Path& directory, const CertificateProfile& profile, SSL_CTX* issuer) {
  const TlsFiles files = GetTlsFiles(directory);
  if (std::filesystem::exists(files.certificate_file)) return kOk;
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> owned_certificate(X509_new(), X509_free);
  X509* certificate = owned_certificate.get();
  X509* issuer_certificate = issuer != nullptr ? SSL_CTX_get0_certificate(issuer) : certificate;
  RONDE_CHECK(key && X509_set_version(certificate, X509_VERSION_3) &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateSecureInteger() | 1) &&
              // From yesterday, for machines whose clock is behind.
              X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
              X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDayCount, 0, nullptr) &&
              X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                         AsBytes(profile.common_name).data(),
                                         static_cast<int>(profile.common_name.size()), -1, 0) &&
              X509_set_issuer_name(certificate, X509_get_subject_name(issuer_certificate)) &&
              X509_set_pubkey(certificate, key.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer_certificate, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : profile.extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str());
    RONDE_CHECK(extension && X509_add_ext(certificate, extension, -1));
    X509_EXTENSION_free(extension);
  }
  RONDE_CHECK(X509_sign(certificate, issuer ? SSL_CTX_get0_privatekey(issuer) : key.get(), EVP_sha256()) > 0);

  const auto format_certificate = [](X509* source) {
    return FormatPem([&](BIO* output) { return PEM_write_bio_X509(output, source); });
  };
  const std::string key_text = FormatPem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  Status status = CreateDirectories(directory);
  if (status) status = WriteWholeFile(files.key_file, key_text, 0600);
  if (status) status = WriteWholeFile(directory / kAuthorityFileName, format_certificate(issuer_certificate));
  // Last, because it marks the directory as complete.
  return status ? WriteWholeFile(files.certificate_file, format_certificate(certificate)) : status;
}

}  // namespace

Status GenerateEtcdCertificates(const Path& directory, const std::vector<HostAddress>& member_addresses) {
  const Path authority_directory = directory / "authority";
  if (std::filesystem::exists(directory / kEtcdClientDirectoryName) &&
      !std::filesystem::exists(authority_directory)) {
    return Error{ErrorCode::kNotFound,
                 fmt::format("{} is missing, and a new authority would not match the existing certificates",
                             authority_directory.native())};
  }
  Status status = IssueCertificate(authority_directory,
                                   {"ronde-etcd-authority",
                                    {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                     {NID_key_usage, "critical,keyCertSign"},
                                     {NID_subject_key_identifier, "hash"}}},
                                   nullptr);
  if (!status) return status;
  const Result<std::optional<TlsClient>> authority = LoadEtcdTls(authority_directory);
  if (!authority) return authority.GetError();
  SSL_CTX* issuer = (*authority)->context->native_handle();
  status = IssueCertificate(directory / kEtcdClientDirectoryName,
                            {"ronde-etcd-client", {{NID_ext_key_usage, "clientAuth"}}}, issuer);
  for (const HostAddress& address : member_addresses) {
    // A member is also a client: of the other members, and of itself in the JSON gateway.
    const CertificateProfile profile{
        std::string(kMemberCommonName),
        {{NID_ext_key_usage, "serverAuth,clientAuth"},
         {NID_subject_alt_name, (address.ToSocketAddress() ? "IP:" : "DNS:") + address.host}}};
    if (status) status = IssueCertificate(directory / address.host, profile, issuer);
  }
  return status;
}

Result<std::optional<TlsClient>> LoadEtcdTls(const Path& client_directory) {
  if (client_directory.empty()) return std::optional<TlsClient>();
  Result<TlsClient> tls =
      TlsClient::Load(client_directory / kAuthorityFileName, GetTlsFiles(client_directory));
  if (!tls) return tls.GetError();
  return std::optional(*std::move(tls));
}

std::vector<std::string> ListEtcdTlsOptions(const Path& member_directory) {
  const TlsFiles files = GetTlsFiles(member_directory);
  std::vector<std::string> options = {fmt::format("--peer-cert-allowed-cn={}", kMemberCommonName)};
  for (const std::string prefix : {"--", "--peer-"}) {
    options.insert(options.end(),
                   {prefix + "client-cert-auth",
                    prefix + "trusted-ca-file=" + (member_directory / kAuthorityFileName).native(),
                    prefix + "cert-file=" + files.certificate_file.native(),
                    prefix + "key-file=" + files.key_file.native()});
  }
  return options;
}

}  // namespace ronde
