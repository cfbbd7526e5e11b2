#include "local/address_block.h"

#include <sys/stat.h>

#include "config/files.h"
#include "config/secure_random.h"
#include "local/manifest.h"

namespace dodeca {
namespace {

constexpr std::uint32_t kBlockCount = 254;  // X is in [1, 254].

// /var/tmp, unlike /tmp, survives a reboot, as a stopped cluster does.
std::filesystem::path get_registry_path() {
  return fmt::format("/var/tmp/dodeca-local-{}", geteuid());
}

Result<FileDescriptor> lock_registry() {
  const std::filesystem::path path = get_registry_path();
  DODECA_RETURN_IF_ERROR(create_private_directory(path));
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "{} must be a directory of uid={}",
                      path.native(), geteuid());
  }
  return lock_directory(path);
}

bool is_registered(std::uint32_t address_block) {
  const Result<Manifest> manifest =
      load_manifest(get_registry_path() / std::to_string(address_block));
  return manifest && manifest->address_block == address_block;
}

void write_registry_entry(const std::filesystem::path& directory, std::uint32_t address_block) {
  const std::filesystem::path path = get_registry_path() / std::to_string(address_block);
  std::filesystem::remove(path);
  std::filesystem::create_directory_symlink(directory, path);
}

}  // namespace

Result<AddressBlockClaim> claim_address_block(const std::filesystem::path& directory) {
  const Result<FileDescriptor> lock = lock_registry();
  DODECA_RETURN_IF_ERROR(lock);
  const std::uint32_t first_index = generate_secure_integer() % kBlockCount;
  for (std::uint32_t offset = 0; offset < kBlockCount; ++offset) {
    const std::uint32_t address_block = 1 + (first_index + offset) % kBlockCount;
    if (is_registered(address_block)) continue;
    Result<LauncherConnection> launcher = LauncherConnection::create(directory, address_block);
    if (has_error_code(launcher, ErrorCode::kAlreadyExists)) continue;
    DODECA_RETURN_IF_ERROR(launcher);
    write_registry_entry(directory, address_block);
    return AddressBlockClaim{address_block, std::move(*launcher)};
  }
  return make_error(ErrorCode::kNoSpace,
                    "all {} address blocks belong to local clusters; delete one of the directories "
                    "that the links in {} point to",
                    kBlockCount, get_registry_path().native());
}

Status register_address_block(const std::filesystem::path& directory, std::uint32_t address_block) {
  const Result<FileDescriptor> lock = lock_registry();
  DODECA_RETURN_IF_ERROR(lock);
  if (!is_registered(address_block)) write_registry_entry(directory, address_block);
  return {};
}

}  // namespace dodeca
