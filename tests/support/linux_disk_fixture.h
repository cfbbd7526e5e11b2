#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>

#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/linux_runtime.h"

namespace dodeca {

// A temporary directory of the real file system.
class LinuxDiskTest : public testing::Test {
 protected:
  LinuxDiskTest() {
    std::filesystem::create_directory(path_);
    reopen_directory();
  }
  ~LinuxDiskTest() override {
    directory_.reset();
    std::filesystem::remove_all(path_);
  }

  template <class T>
  T run_task(Task<T> task) {
    return runtime_->run_task(std::move(task));
  }
  template <class T>
  static void start_and_cancel(Task<T> task) {
    TaskScope().spawn([](Task<T> started) -> Task<> { (void)co_await started; }(std::move(task)));
  }
  void reopen_directory() {
    directory_.reset();
    directory_ = runtime_->open_directory(path_).value();
  }
  std::shared_ptr<File> create_file(const std::string& name) {
    return run_task(directory_->open_file(name, OpenMode::kCreateNew)).value();
  }
  void evict_from_page_cache(const std::string& name, off_t offset) {
    const FileDescriptor file(open((path_ / name).c_str(), O_RDONLY));
    ASSERT_EQ(posix_fadvise(file.get(), offset, 0, POSIX_FADV_DONTNEED), 0);
  }

  std::unique_ptr<LinuxRuntime> runtime_ = LinuxRuntime::create();
  std::filesystem::path path_ = std::filesystem::temp_directory_path() /
                                fmt::format("dodeca-disk-{:x}", runtime_->generate_random());
  std::unique_ptr<Directory> directory_;
};

}  // namespace dodeca
