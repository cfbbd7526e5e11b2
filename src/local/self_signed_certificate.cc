#include "local/self_signed_certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "config/files.h"
#include "config/secure_random.h"

namespace dodeca {
namespace {

constexpr int kLifetimeDays = 3650;

void add_extension(X509* certificate, int id, const std::string& value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str());
  DODECA_CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

void sign_certificate(X509* certificate, EVP_PKEY* key, const std::string& alternative_names) {
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_secure_integer());
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kLifetimeDays, 0, nullptr);
  X509_NAME* name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>("Dodeca local cluster"), -1, -1,
                             0);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, key);
  // A client that trusts it trusts these addresses only: it cannot sign other certificates.
  add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE");
  add_extension(certificate, NID_ext_key_usage, "serverAuth");
  add_extension(certificate, NID_subject_alt_name, alternative_names);
  DODECA_CHECK(X509_sign(certificate, key, EVP_sha256()) > 0);
}

std::string take_text(BIO* bio) {
  std::string text(BIO_ctrl_pending(bio), '\0');
  BIO_read(bio, text.data(), static_cast<int>(text.size()));
  return text;
}

}  // namespace

Status create_gateway_certificate(const Manifest& manifest) {
  std::vector<std::string> names;
  for (const LocalProcess& process : manifest.processes) {
    if (process.role == Role::kGateway) names.push_back("IP:" + format_host(process.address));
  }
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  const std::shared_ptr<BIO> bio(BIO_new(BIO_s_mem()), BIO_free);
  DODECA_CHECK(key && certificate && bio);
  sign_certificate(certificate.get(), key.get(), fmt::to_string(fmt::join(names, ",")));

  DODECA_CHECK(
      PEM_write_bio_PrivateKey(bio.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  DODECA_RETURN_IF_ERROR(create_text_file(manifest.directory / kPrivateKeyFileName,
                                          take_text(bio.get()), kPrivateFileMode));
  DODECA_CHECK(PEM_write_bio_X509(bio.get(), certificate.get()) == 1);
  return create_text_file(manifest.directory / kCertificateFileName, take_text(bio.get()),
                          kPublicFileMode);
}

}  // namespace dodeca
