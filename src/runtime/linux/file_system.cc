#include "runtime/linux/file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>

#include "runtime/disk.h"

namespace dodeca {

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

Status check_sync_durability(const std::filesystem::path& directory) {
  struct stat attributes{};
  if (stat(directory.c_str(), &attributes) != 0 || !is_ext4_without_journal(attributes.st_dev))
    return {};
  // The inode of a removed file can still claim the blocks of a synced one, which e2fsck destroys.
  return make_error(ErrorCode::kFailedPrecondition,
                    "path={} is on ext4 without a journal, which can lose synced data in a power "
                    "loss; unmount the device and run: tune2fs -O has_journal DEVICE",
                    directory.native());
}

}  // namespace dodeca
