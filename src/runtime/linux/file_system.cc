#include "runtime/linux/file_system.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <fstream>
#include <iterator>
#include <set>

#include "runtime/disk.h"
#include "runtime/linux/file_descriptor.h"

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

std::filesystem::path get_device_link(std::uint32_t major, std::uint32_t minor) {
  return fmt::format("/sys/dev/block/{}:{}", major, minor);
}

// Returns the empty path if the file is on no block device.
std::filesystem::path find_device_name(const struct statx& attributes) {
  std::error_code error;
  return std::filesystem::read_symlink(
             get_device_link(attributes.stx_dev_major, attributes.stx_dev_minor), error)
      .filename();
}

// Btrfs gives its files an anonymous device, and lists its own ones under its UUID.
std::filesystem::path find_btrfs_devices(const std::filesystem::path& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args info{};
  if (ioctl(descriptor.get(), BTRFS_IOC_FS_INFO, &info) != 0) return {};
  boost::uuids::uuid id{};
  std::ranges::copy(info.fsid, id.begin());
  return std::filesystem::path("/sys/fs/btrfs") / to_string(id) / "devices";
}

std::optional<std::string> find_memory_storage(const std::filesystem::path& path, int max_depth);

// Like find_memory_storage, for `device`, a directory of sysfs.
std::optional<std::string> find_memory_device(const std::filesystem::path& device, int max_depth);

std::optional<std::string> search_devices(const std::filesystem::path& directory, int max_depth) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (auto storage = find_memory_device(entry.path(), max_depth)) return storage;
  }
  return std::nullopt;
}

std::optional<std::string> find_memory_device(const std::filesystem::path& device, int max_depth) {
  std::error_code error;
  std::filesystem::path disk = std::filesystem::canonical(device, error);
  if (error) return std::nullopt;
  const std::string name = disk.filename();
  // The name of a partition begins with that of its disk.
  if (name.starts_with("ram") || name.starts_with("zram")) return "the RAM disk " + name;
  if (std::filesystem::exists(disk / "partition", error)) disk = disk.parent_path();
  std::ifstream loop_attribute(disk / "loop/backing_file");
  // A later mount can make the file's path lead back to this device, hence `max_depth`.
  if (std::string file; max_depth > 0 && std::getline(loop_attribute, file)) {
    if (const auto storage = find_memory_storage(file, max_depth - 1))
      return fmt::format("the loop device {} on {}", name, *storage);
  }
  return search_devices(disk / "slaves", max_depth);
}

// Describes the storage in memory that holds `path`, or a part of its file system. It follows at
// most `max_depth` loop devices.
std::optional<std::string> find_memory_storage(const std::filesystem::path& path, int max_depth) {
  struct statfs file_system{};
  struct statx attributes{};
  if (statfs(path.c_str(), &file_system) != 0 ||
      statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE, &attributes) != 0) {
    return std::nullopt;
  }
  // The file of a loop device can be another device, whose node is on a tmpfs.
  if (S_ISBLK(attributes.stx_mode)) {
    return find_memory_device(get_device_link(attributes.stx_rdev_major, attributes.stx_rdev_minor),
                              max_depth);
  }
  if (file_system.f_type == TMPFS_MAGIC) return "tmpfs";
  if (file_system.f_type == RAMFS_MAGIC) return "ramfs";
  if (file_system.f_type == BTRFS_SUPER_MAGIC)
    return search_devices(find_btrfs_devices(path), max_depth);
  return find_memory_device(get_device_link(attributes.stx_dev_major, attributes.stx_dev_minor),
                            max_depth);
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
  constexpr int kMaxLoopDepth = 4;
  if (const std::optional<std::string> storage = find_memory_storage(directory, kMaxLoopDepth))
    return refuse_directory(*storage, "use a directory on a disk");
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
