#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "common/check.h"

namespace dodeca {

// A fixture with a new directory, which it removes at the end.
class ScratchDirectoryTest : public testing::Test {
 protected:
  ScratchDirectoryTest() {
    std::string pattern = testing::TempDir() + "dodeca-cli-XXXXXX";
    DODECA_CHECK(mkdtemp(pattern.data()) != nullptr);
    directory_ = std::filesystem::canonical(pattern);
  }
  ~ScratchDirectoryTest() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path write_file(const std::string& name, std::string_view content) {
    std::ofstream(directory_ / name, std::ios::binary) << content;
    return directory_ / name;
  }

  std::filesystem::path directory_;
};

}  // namespace dodeca
