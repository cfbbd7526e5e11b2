#include "config/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

namespace dodeca {
namespace {

constexpr std::size_t kMaxTextFileSize = 16 << 20;

Result<FileDescriptor> open_path(const std::filesystem::path& path, int flags, mode_t mode = 0) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_valid()) return make_errno_error("open", path.native());
  return file;
}

}  // namespace

Failure make_errno_error(std::string_view action, std::string_view object) {
  const int number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (number == ENOENT) code = ErrorCode::kNotFound;
  if (number == EEXIST || number == EADDRINUSE) code = ErrorCode::kAlreadyExists;
  if (number == EPERM || number == EACCES) code = ErrorCode::kPermissionDenied;
  return make_error(code, "cannot {} {}: {}", action, object,
                    std::generic_category().message(number));
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size) {
  const Result<FileDescriptor> file = open_path(path, O_RDONLY);
  DODECA_RETURN_IF_ERROR(file);
  std::string content;
  std::array<char, 4096> chunk;
  while (content.size() <= max_size) {
    const ssize_t size = read(file->get(), chunk.data(), chunk.size());
    if (size < 0) return make_errno_error("read", path.native());
    if (size == 0) return content;
    content.append(chunk.data(), size);
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} bytes", path.native(),
                    max_size);
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  Result<std::string> text = read_file(path, kMaxTextFileSize);
  if (!text || text->find('\0') == text->npos) return text;
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has null bytes, as UTF-16 does; save it as UTF-8", path.native());
}

Status create_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const Result<FileDescriptor> file = open_path(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  DODECA_RETURN_IF_ERROR(file);
  while (!content.empty()) {
    const ssize_t size = write(file->get(), content.data(), content.size());
    if (size < 0) break;
    content.remove_prefix(size);
  }
  if (content.empty() && fchmod(file->get(), mode) == 0 && fsync(file->get()) == 0) return {};
  Failure failure = make_errno_error("write", path.native());
  unlink(path.c_str());
  return failure;
}

Status replace_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const std::string temporary_path = path.native() + ".tmp";
  unlink(temporary_path.c_str());
  DODECA_RETURN_IF_ERROR(create_text_file(temporary_path, content, mode));
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("replace", path.native());
  }
  return sync_directory(path.parent_path());
}

Status sync_directory(const std::filesystem::path& path) {
  const Result<FileDescriptor> directory = open_path(path, O_RDONLY | O_DIRECTORY);
  DODECA_RETURN_IF_ERROR(directory);
  if (fsync(directory->get()) != 0) return make_errno_error("sync", path.native());
  return {};
}

Status create_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.has_filename() ? path : path.parent_path();
  std::error_code error;  // mkdir reports a missing parent.
  std::filesystem::create_directories(directory.parent_path(), error);
  if (mkdir(directory.c_str(), 0700) == 0 || errno == EEXIST) return {};
  return make_errno_error("create directory", directory.native());
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& path) {
  Result<FileDescriptor> directory = open_path(path, O_RDONLY | O_DIRECTORY);
  DODECA_RETURN_IF_ERROR(directory);
  if (flock(directory->get(), LOCK_EX) != 0) {
    return make_errno_error("lock", path.native());
  }
  return directory;
}

}  // namespace dodeca
