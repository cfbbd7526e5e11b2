#include "runtime/linux/server_certificate.h"

#include <openssl/ssl.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/check.h"
#include "common/log.h"
#include "runtime/linux/certificate_renewal.h"
#include "runtime/linux/pem_file.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 1s;

// Returns a text that changes with the content, the mode or the target of `path`.
std::string get_file_version(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return "absent;";
  return fmt::format("{},{},{}.{};", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

// A certificate may be valid until the year 9999, which WallTime cannot represent.
WallTime convert_time(const ASN1_TIME* time) {
  constexpr std::time_t kMaxSeconds = 7'000'000'000;
  std::tm fields{};
  if (ASN1_TIME_to_tm(time, &fields) != 1) return {};
  return WallTime(std::chrono::seconds(std::clamp<std::time_t>(timegm(&fields), 0, kMaxSeconds)));
}

Result<ServerCertificate::Context> create_context(const std::filesystem::path& chain_path,
                                                  const std::filesystem::path& key_path,
                                                  TlsVersion min_version) {
  ServerCertificate::Context context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* const handle = context.get();
  const int version = min_version == TlsVersion::k12 ? TLS1_2_VERSION : TLS1_3_VERSION;
  DODECA_CHECK(handle != nullptr && SSL_CTX_set_min_proto_version(handle, version) == 1 &&
               SSL_CTX_set_cipher_list(handle, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS);

  DODECA_RETURN_IF_ERROR(load_certificate_chain(*handle, chain_path));
  DODECA_RETURN_IF_ERROR(load_private_key(*handle, key_path));
  if (struct stat status{};
      stat(key_path.c_str(), &status) == 0 && (status.st_mode & S_IRWXO) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tls_key={0} is accessible to all users; run: chmod o= {0}",
                      key_path.native());
  }
  return context;
}

std::pair<WallTime, WallTime> compute_validity(const ServerCertificate::Context& context) {
  std::pair validity(WallTime(), WallTime::max());
  for (const X509* certificate : list_required_certificates(*context)) {
    validity.first = std::max(validity.first, convert_time(X509_get0_notBefore(certificate)));
    validity.second = std::min(validity.second, convert_time(X509_get0_notAfter(certificate)));
  }
  return validity;
}

bool is_valid_now(std::pair<WallTime, WallTime> validity) {
  const WallTime now = std::chrono::system_clock::now();
  return validity.first <= now && now < validity.second;
}

}  // namespace

Result<std::shared_ptr<ServerCertificate>> ServerCertificate::load(
    std::filesystem::path chain_path, std::filesystem::path key_path, TlsVersion min_version,
    std::vector<std::string> domains) {
  auto certificate = std::make_shared<ServerCertificate>();
  certificate->chain_path_ = std::move(chain_path);
  certificate->key_path_ = std::move(key_path);
  certificate->min_version_ = min_version;
  certificate->domains_ = std::move(domains);
  DODECA_RETURN_IF_ERROR(certificate->reload_if_changed());
  return certificate;
}

ServerCertificate::Context ServerCertificate::get_context(TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    // A failure can be temporary, such as a lack of descriptors, so the next check repeats the
    // load.
    const Status status = reload_if_changed();
    const std::string error = status ? "" : status.error().message;
    if (std::exchange(last_error_, error) != error && !status) {
      log_warning("the previous certificate stays in use: {}", error);
    }
  }
  return context_;
}

std::pair<WallTime, WallTime> ServerCertificate::get_validity(TimePoint now) {
  get_context(now);
  const std::lock_guard lock(mutex_);
  return validity_;
}

std::string ServerCertificate::get_reload_error() {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

Status ServerCertificate::reload_if_changed() {
  const std::string versions = get_file_version(chain_path_) + get_file_version(key_path_);
  if (versions == file_versions_) return {};
  Result<Context> context = create_context(chain_path_, key_path_, min_version_);
  DODECA_RETURN_IF_ERROR(context);
  // The trust store takes about 20 ms to read, and a refused chain is checked every second.
  if (std::exchange(checked_versions_, versions) != versions)
    checked_validity_ = compute_validity(*context);
  if (is_valid_now(validity_) && !is_valid_now(checked_validity_)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tls_certificate={} has a certificate that has expired or is not valid yet; "
                      "remove it if it is a cross-signature",
                      chain_path_.native());
  }
  // A certificate that has expired serves no client, so any other is at least as good.
  if (const Status status =
          is_valid_now(validity_) ? check_renewal(*context_, **context, domains_) : Status();
      !status) {
    return make_error(ErrorCode::kInvalidArgument,
                      "tls_certificate={} {}; to use it anyway, restart the process",
                      chain_path_.native(), status.error().message);
  }
  context_ = std::move(*context);
  file_versions_ = versions;
  validity_ = checked_validity_;
  log_info("loaded tls_certificate={}", chain_path_.native());
  return {};
}

}  // namespace dodeca
