#include "runtime/linux/file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <fstream>
#include <iterator>
#include <set>

#include "runtime/disk.h"

namespace dodeca {
namespace {

// With these, a sync does not flush the disk's cache. The kernel reports barrier=0 as nobarrier.
// The third is an option of F2FS, and the last two are spellings of one of overlayfs.
constexpr std::array kUnsafeMountOptions{"nobarrier", "barrier=0", "fsync_mode=nobarrier",
                                         "volatile", "fsync=volatile"};

std::set<std::string> read_words(const std::filesystem::path& path) {
  std::ifstream file(path);
  return {std::istream_iterator<std::string>(file), {}};
}

std::filesystem::path get_device_link(const struct statx& attributes) {
  return fmt::format("/sys/dev/block/{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor);
}

// Returns the empty path if the file is on no block device.
std::filesystem::path find_device_name(const struct statx& attributes) {
  std::error_code error;
  return std::filesystem::read_symlink(get_device_link(attributes), error).filename();
}

// Returns the name of a RAM disk that holds `device`, a directory of sysfs, or a part of it.
std::optional<std::string> find_ram_disk(const std::filesystem::path& device) {
  std::error_code error;
  // The name of a partition begins with that of its disk.
  std::string name = std::filesystem::canonical(device, error).filename();
  if (name.starts_with("ram") || name.starts_with("zram")) return name;
  for (const auto& entry : std::filesystem::directory_iterator(device / "slaves", error)) {
    if (auto lower_name = find_ram_disk(entry.path())) return lower_name;
  }
  return std::nullopt;
}

bool is_ext4_without_journal(const struct statx& attributes) {
  return read_words("/sys/fs/ext4" / find_device_name(attributes) / "journal_task")
      .contains("<none>");
}

// Returns the options of the file system, which are the last field of a line of mountinfo.
std::set<std::string> read_mount_options(std::uint64_t mount_id) {
  std::ifstream file("/proc/self/mountinfo");
  std::set<std::string> options;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(fmt::format("{} ", mount_id)))
      boost::split(options, line.substr(line.rfind(' ') + 1), boost::is_any_of(","));
  }
  return options;
}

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

bool syncs_modification_time(int file_descriptor) {
  struct statx attributes{};
  return statx(file_descriptor, "", AT_EMPTY_PATH, 0, &attributes) == 0 &&
         is_ext4_without_journal(attributes);
}

Status check_sync_durability(const std::filesystem::path& directory) {
  const auto refuse_directory = [&](std::string_view defect, std::string_view remedy) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "path={} is on {}, which can lose synced data in a power loss; {}",
                      directory.native(), defect, remedy);
  };
  struct statfs file_system{};
  struct statx attributes{};
  // The caller's open reports these errors.
  if (statfs(directory.c_str(), &file_system) != 0 ||
      statx(AT_FDCWD, directory.c_str(), 0, STATX_MNT_ID, &attributes) != 0) {
    return {};
  }
  if (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC) {
    return refuse_directory(file_system.f_type == TMPFS_MAGIC ? "tmpfs" : "ramfs",
                            "use a directory on a disk");
  }
  if (const std::optional<std::string> name = find_ram_disk(get_device_link(attributes)))
    return refuse_directory(fmt::format("the RAM disk {}", *name), "use a directory on a disk");
  const bool is_ext4 = file_system.f_type == EXT4_SUPER_MAGIC;
  const std::filesystem::path device_name = find_device_name(attributes);
  // The inode of a removed file can still claim the blocks of a synced one, which e2fsck destroys.
  if (is_ext4 && is_ext4_without_journal(attributes)) {
    return refuse_directory("ext4 without a journal",
                            "unmount the device and run: tune2fs -O has_journal DEVICE");
  }
  // The mount table omits the options that the superblock of ext4 sets.
  const std::set<std::string> options = is_ext4
                                            ? read_words("/proc/fs/ext4" / device_name / "options")
                                            : read_mount_options(attributes.stx_mnt_id);
  for (const char* option : kUnsafeMountOptions) {
    if (!options.contains(option)) continue;
    return refuse_directory(fmt::format("a file system with the option {}", option),
                            is_ext4 ? "mount it with barrier=1" : "mount it without that option");
  }
  return {};
}

}  // namespace dodeca
