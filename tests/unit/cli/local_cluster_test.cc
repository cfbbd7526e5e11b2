// Runs the dodeca executable, which the build puts beside this test.

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <future>
#include <set>

#include "local/process_control.h"
#include "scratch_directory.h"

namespace dodeca {
namespace {

using testing::HasSubstr;

struct Outcome {
  int exit_status = 0;
  Json json;
};

// Returns only after every process has closed the pipe, so a daemon that keeps it fails the test.
Outcome run_dodeca(const std::string& arguments) {
  const std::filesystem::path executable =
      std::filesystem::read_symlink("/proc/self/exe").parent_path() / "dodeca";
  FILE* pipe = popen(fmt::format("'{}' {} --json", executable.native(), arguments).c_str(), "re");
  DODECA_CHECK(pipe != nullptr);
  Json json = Json::parse(pipe, nullptr, /*allow_exceptions=*/false);
  return {WEXITSTATUS(pclose(pipe)), std::move(json)};
}

class LocalClusterTest : public ScratchDirectoryTest {
 protected:
  ~LocalClusterTest() override {
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      run_local("down", "", entry.path().filename());
    }
  }

  Outcome run_local(const std::string& command, const std::string& flags = "",
                    const std::string& cluster = "a") {
    return run_dodeca(
        fmt::format("local {} --dir '{}' {}", command, (directory_ / cluster).native(), flags));
  }

  int create_cluster(const std::string& cluster = "a") {
    return run_local("up", "--racks 6 --nodes-per-rack 2 --monitors 3 --groups 16", cluster)
        .exit_status;
  }

  Manifest get_manifest(const std::string& cluster = "a") {
    return load_manifest(directory_ / cluster).value();
  }

  void expect_one_process_group_per_rack() {
    std::set<std::string> racks;
    std::set<pid_t> groups;
    std::set<std::pair<std::string, pid_t>> pairs;
    for (const LocalProcess& process : get_manifest().processes) {
      ASSERT_TRUE(process.identity) << process.name;
      racks.insert(process.rack);
      groups.insert(getpgid(process.identity->pid));
      pairs.emplace(process.rack, getpgid(process.identity->pid));
    }
    EXPECT_EQ(pairs.size(), racks.size());
    EXPECT_EQ(groups.size(), racks.size());
  }
};

TEST_F(LocalClusterTest, RackKeepsOneProcessGroupAcrossCommands) {
  ASSERT_EQ(create_cluster(), 0);
  expect_one_process_group_per_rack();
  ASSERT_EQ(run_local("pause", "--rack r01 --node r02n01").exit_status, 0);
  ASSERT_EQ(run_local("stop", "--rack r01 --node r02n01").exit_status, 0);
  ASSERT_EQ(run_local("kill", "--monitor mon2").exit_status, 0);
  EXPECT_EQ(filter_running(get_manifest().processes).size(), 16 - 5);

  std::vector<std::future<Outcome>> starts;
  for (const char* flags : {"--node r01n02", "--rack r01", "--rack r02", "--rack r02"}) {
    starts.push_back(
        std::async(std::launch::async, [=, this] { return run_local("start", flags); }));
  }
  std::size_t started_count = 0;
  for (std::future<Outcome>& start : starts) started_count += start.get().json.at("changed").size();
  EXPECT_EQ(started_count, 5);
  EXPECT_EQ(run_local("add-rack").json["nodes"], Json({"r07n01", "r07n02"}));
  expect_one_process_group_per_rack();
}

TEST_F(LocalClusterTest, ReopensBesideAnotherCluster) {
  std::future<int> other = std::async(std::launch::async, [&] { return create_cluster("b"); });
  ASSERT_EQ(create_cluster(), 0);
  ASSERT_EQ(other.get(), 0);
  const Manifest manifest = get_manifest();
  EXPECT_NE(manifest.address_block, get_manifest("b").address_block);
  ASSERT_EQ(run_local("down").exit_status, 0);
  for (const LocalProcess& process : manifest.processes) {
    EXPECT_EQ(get_process_state(process.identity.value()), ProcessState::kExited) << process.name;
  }

  EXPECT_EQ(run_local("up", "--racks 7").exit_status, 2);
  const Outcome reopened = run_local("up", "--racks 6 --set down_out_timeout=2h");
  ASSERT_EQ(reopened.exit_status, 0);
  EXPECT_EQ(reopened.json["access_key"], manifest.access_key);
  EXPECT_THAT(reopened.json.dump(), testing::Not(HasSubstr(manifest.secret_key)));
  EXPECT_EQ(run_dodeca("config get down_out_timeout --config " + reopened.json["config"].dump())
                .json["value"],
            "2h");
}

TEST_F(LocalClusterTest, FailedUpReportsTheLogAndLeavesNoProcess) {
  ASSERT_EQ(create_cluster(), 0);
  EXPECT_EQ(run_local("replace-disk", "--node r04n01").exit_status, 1);
  ASSERT_EQ(run_local("down").exit_status, 0);
  std::filesystem::remove_all(directory_ / "a/r04n01");
  std::filesystem::create_directory(directory_ / "a/r04n01");

  const Outcome failed = run_local("up");
  EXPECT_EQ(failed.exit_status, 1);
  EXPECT_THAT(failed.json.dump(), HasSubstr("node r04n01: cannot start on data_directory="));
  EXPECT_TRUE(filter_running(get_manifest().processes).empty());
  EXPECT_TRUE(std::filesystem::is_empty(directory_ / "a/r04n01"));

  ASSERT_EQ(run_local("replace-disk", "--node r04n01").exit_status, 0);
  EXPECT_EQ(run_local("up").exit_status, 0);
}

TEST_F(LocalClusterTest, UpRefusesForeignDirectoryAndImpossibleShape) {
  std::filesystem::create_directory(directory_ / "a");
  write_file("a/notes.txt", "text");
  EXPECT_EQ(create_cluster(), 1);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_ / "a"), {}), 1);
  EXPECT_EQ(run_local("up", "--racks 11", "b").exit_status, 2);
  EXPECT_EQ(run_local("up", "--racks 4 --nodes-per-rack 3", "b").exit_status, 2);
  EXPECT_FALSE(std::filesystem::exists(directory_ / "b"));
}

}  // namespace
}  // namespace dodeca
