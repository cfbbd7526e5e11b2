#pragma once

// cluster.secret: the secret, and during a rotation a second line "next SECRET" or "previous
// SECRET".

#include <filesystem>

#include "common/result.h"

namespace dodeca {

enum class RotationState : std::uint8_t { kNone, kHasNext, kHasPrevious };

struct SecretFile {
  std::string secret;
  RotationState rotation_state = RotationState::kNone;
  std::string alternate_secret;

  bool operator==(const SecretFile&) const = default;
};

std::string generate_cluster_secret();
std::string format_secret_file(const SecretFile& file);
Result<SecretFile> parse_secret_file(std::string_view text);
// Refuses a file that other users can access.
Result<SecretFile> load_secret_file(const std::filesystem::path& path);

}  // namespace dodeca
