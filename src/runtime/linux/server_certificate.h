#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace dodeca {

enum class TlsVersion { k12, k13 };

// A certificate chain and its private key, from PEM files that may be replaced. Thread-safe.
class ServerCertificate {
 public:
  using Context = std::shared_ptr<SSL_CTX>;

  // A renewal must keep covering those of `domains` and of their subdomains that are covered.
  static Result<std::shared_ptr<ServerCertificate>> load(std::filesystem::path chain_path,
                                                         std::filesystem::path key_path,
                                                         TlsVersion min_version = TlsVersion::k12,
                                                         std::vector<std::string> domains = {});

  // Returns the context for a new connection. At most once per second, it first reloads the files
  // if they have changed. While they are invalid, the previous certificate stays in use.
  Context get_context(TimePoint now);
  // Returns the start and the end of the period in which clients accept the chain of get_context.
  std::pair<WallTime, WallTime> get_validity(TimePoint now);
  // Returns why the last check kept the previous certificate, or the empty string.
  std::string get_reload_error();

 private:
  Status reload_if_changed();

  std::filesystem::path chain_path_;
  std::filesystem::path key_path_;
  TlsVersion min_version_ = TlsVersion::k12;
  std::vector<std::string> domains_;
  std::mutex mutex_;
  Context context_;
  std::string file_versions_;               // Of `context_`.
  std::pair<WallTime, WallTime> validity_;  // Of `context_`.
  std::string checked_versions_;            // Of the last files that could be parsed.
  std::pair<WallTime, WallTime> checked_validity_;
  std::string last_error_;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace dodeca
