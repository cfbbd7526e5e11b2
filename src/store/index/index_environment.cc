#include "store/index/index_environment.h"

namespace dodeca {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

constexpr std::uint64_t kMinFreeBytes = 128 << 10;

class TableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TableFile(std::unique_ptr<FSWritableFile> file, rocksdb::FileSystem& file_system,
            std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)),
        file_system_(file_system),
        path_(std::move(path)) {}

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    const IOStatus status = check_free_space(data.size());
    return status.ok() ? target()->Append(data, options, context) : status;
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo& /*info*/, IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  IOStatus check_free_space(std::uint64_t size) {
    std::uint64_t free_bytes = 0;
    // A flush has a higher priority.
    if (GetIOPriority() != rocksdb::Env::IO_LOW ||
        !file_system_.GetFreeSpace(path_, IOOptions(), &free_bytes, nullptr).ok() ||
        free_bytes >= size + kMinFreeBytes) {
      return IOStatus::OK();
    }
    return IOStatus::NoSpace("the compaction would fill the file system", path_);
  }

  rocksdb::FileSystem& file_system_;
  const std::string path_;
};

class IndexFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "IndexFileSystem"; }
  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok() && path.ends_with(".sst"))
      *file = std::make_unique<TableFile>(std::move(*file), *target(), path);
    return status;
  }
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_index_environment(
    const std::shared_ptr<rocksdb::FileSystem>& target) {
  return rocksdb::NewCompositeEnv(std::make_shared<IndexFileSystem>(target));
}

}  // namespace dodeca
