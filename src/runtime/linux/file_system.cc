#include "runtime/linux/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "runtime/disk.h"

namespace dodeca {
namespace {

// In Linux 6.1, a sync of an inode that is not dirty sends no cache flush. Until a fix of 2026, a
// sync could also leave the inode unwritten. These are the releases that are known to have neither
// fault: each range ends before its second element.
constexpr std::array<std::pair<const char*, const char*>, 3> kReliableReleases = {
    {{"6.12.124", "6.13"}, {"6.18.21", "6.19"}, {"7.1", "999"}}};

}  // namespace

std::optional<FileSystemInfo> find_file_system(const std::filesystem::path& path) {
  struct stat attributes{};
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  if (error || space.capacity == 0 || stat(path.c_str(), &attributes) != 0) return std::nullopt;
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  // Virtual machines that were restored from one snapshot have the same boot_id.
  utsname kernel{};
  uname(&kernel);
  const std::uint64_t id = std::hash<std::string>()(fmt::format(
      "{}/{}/{}", static_cast<const char*>(kernel.nodename), boot_id, attributes.st_dev));
  return FileSystemInfo{boot_id.empty() ? 0 : id, space.capacity};
}

std::size_t get_direct_io_alignment(int file_descriptor) {
  struct statx attributes{};  // The fields stay 0 if the kernel reports no alignment.
  statx(file_descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes);
  return std::max<std::size_t>(
      {kPageSize, attributes.stx_dio_offset_align, attributes.stx_dio_mem_align});
}

bool is_ext4_without_journal(dev_t device) {
  std::error_code error;
  const std::filesystem::path device_path = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), error);
  std::string journal_task;
  std::ifstream("/sys/fs/ext4" / device_path.filename() / "journal_task") >> journal_task;
  return journal_task == "<none>";
}

bool can_sync_without_journal(const char* kernel_release) {
  return std::ranges::any_of(kReliableReleases, [&](const auto& range) {
    return strverscmp(kernel_release, range.first) >= 0 &&
           strverscmp(kernel_release, range.second) < 0;
  });
}

Status check_sync_durability(const std::filesystem::path& directory) {
  struct stat attributes{};
  utsname kernel{};
  if (stat(directory.c_str(), &attributes) != 0 || !is_ext4_without_journal(attributes.st_dev) ||
      (uname(&kernel) == 0 && can_sync_without_journal(kernel.release))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "path={} is on ext4 without a journal, where kernel_release={} can lose synced "
                    "data in a power loss; use Linux 7.1 or later, or unmount the device and run: "
                    "tune2fs -O has_journal DEVICE",
                    directory.native(), static_cast<const char*>(kernel.release));
}

}  // namespace dodeca
