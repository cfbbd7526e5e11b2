#include "monitor/directory_marker.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

namespace dodeca {
namespace {

// File systems reuse inode numbers, and some have no birth times. Returns the empty string after an
// error.
std::string describe_inode(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return "";
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("inode={} birth_time={}.{:09}", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

bool is_copied_directory(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kDirectoryMarkerName;
  std::string description;
  std::getline(std::ifstream(path), description);
  return description.starts_with("inode=") && description != describe_inode(path);
}

Status write_directory_marker(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kDirectoryMarkerName;
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  const int descriptor =
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor >= 0) {
    const std::string content = describe_inode(temporary_path) + '\n';
    const bool is_written =
        write(descriptor, content.data(), content.size()) == std::ssize(content) &&
        fsync(descriptor) == 0;
    close(descriptor);
    if (is_written && rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  }
  return make_error(ErrorCode::kIoError, "cannot write file={}", path.native());
}

}  // namespace dodeca
